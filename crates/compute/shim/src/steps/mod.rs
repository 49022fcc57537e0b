//! Keeps the records of a job's steps on this node.
//!
//! `srun` tells of each step's start and end, with what the kernel says of its tasks. The kernel's peak is that of a task's
//! largest process, so while a step runs we also survey the sum of each task's processes. A job without steps gets no survey.

mod book;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread::Thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_pager::JobMemory;
use sk_protocol::job::{StepNote, StepRecords, TaskUsage, Timestamp};
use sk_supervisor::Supervisor;

use self::book::{Book, Survey};
use crate::bounds::process_table::processes;

const SHORTEST_INTERVAL: Duration = Duration::from_millis(500);
const LONGEST_INTERVAL: Duration = Duration::from_secs(30);
/// Surveys take one part in this many of a CPU, until the interval is at its longest.
const TIME_SHARE: u32 = 500;
/// A request that is given up stays in the supervisor's short queue, so this outlasts whatever else the supervisor does.
const SUPERVISOR_TIMEOUT: Duration = Duration::from_secs(3600);

pub struct Steps {
    book: Arc<Mutex<Book>>,
    memory: JobMemory,
    surveyor: Option<Thread>,
}

impl Steps {
    pub fn new(recorded: u32, earlier: Option<Box<StepRecords>>, memory: JobMemory) -> Self {
        Self { book: Arc::new(Mutex::new(Book::new(recorded, earlier))), memory, surveyor: None }
    }

    pub fn note(&self, note: StepNote) {
        self.book.lock().note(note, Timestamp::now(), self.memory.report().peak_memory_bytes);
    }

    pub fn records(&self, job_peak_bytes: u64) -> Option<Box<StepRecords>> {
        self.book.lock().records(self.memory.used_bytes(), job_peak_bytes)
    }

    /// Starts the surveys if a step runs. Call it now and then, once the job is traced.
    pub fn keep_surveying(&mut self, supervisor: &Arc<Supervisor>) {
        if self.book.lock().running().is_empty() {
            return;
        }
        if let Some(surveyor) = &self.surveyor {
            return surveyor.unpark();
        }
        let (book, memory, supervisor) = (self.book.clone(), self.memory.clone(), supervisor.clone());
        let run = move || {
            loop {
                let (began, date) = (Instant::now(), Timestamp::now());
                if let Some(survey) = survey(&supervisor) {
                    book.lock().add(survey, date, memory.report().peak_memory_bytes);
                }
                std::thread::sleep((began.elapsed() * TIME_SHARE).clamp(SHORTEST_INTERVAL, LONGEST_INTERVAL));
                std::thread::park();
            }
        };
        let started = std::thread::Builder::new().name("step-surveyor".into()).spawn(run);
        self.surveyor = started.ok().map(|it| it.thread().clone());
    }
}

fn survey(supervisor: &Supervisor) -> Option<Survey> {
    let sizes = supervisor.sizes(SUPERVISOR_TIMEOUT)?;
    let sizes: BTreeMap<_, _> = sizes.into_iter().map(|(process, bytes)| (process.0, bytes)).collect();
    let processes = processes();
    let by_pid: BTreeMap<_, _> = processes.iter().map(|it| (it.pid, it)).collect();
    let sruns: BTreeMap<_, _> = processes.iter().filter_map(|it| Some((it.pid, it.step()?))).collect();
    let (mut tasks, mut script_bytes) = (BTreeMap::<_, TaskUsage>::new(), 0);
    for process in processes.iter().filter(|it| !it.is_agent()) {
        let bytes = sizes.get(&process.pid).copied().unwrap_or(0);
        // The list was not read at one moment, so it may show a cycle.
        let line = std::iter::successors(Some(process), |it| by_pid.get(&it.parent).copied());
        let task = line.take(processes.len()).find(|it| sruns.contains_key(&it.parent));
        let Some(task) = task.filter(|task| !task.is_relay()) else {
            script_bytes += bytes;
            continue;
        };
        let (usage, [user_ms, system_ms]) =
            (tasks.entry((sruns[&task.parent], task.pid)).or_default(), process.cpu_ms());
        *usage = usage.plus(TaskUsage { user_ms, system_ms, largest_bytes: 0, total_bytes: bytes });
    }
    let mut steps: BTreeMap<_, _> =
        sruns.into_values().map(|number| (number, TaskUsage::default())).collect();
    for ((number, _), task) in tasks {
        let step = steps.entry(number).or_default();
        *step = step.plus(TaskUsage { largest_bytes: task.total_bytes, ..task });
    }
    Some(Survey { steps, script_bytes })
}
