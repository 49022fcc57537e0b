//! The rules by which notes and surveys make up the records of a job's steps on this node.

use std::collections::{BTreeMap, BTreeSet};

use sk_protocol::job::{StepNote, StepRecord, StepRecords, StepStart, TaskUsage, Timestamp};

/// An `srun` shows its number only once it has started its tasks. One that takes longer counts as killed until it ends.
const START_MS: u64 = 3000;

/// What was running at one moment.
#[derive(Default)]
pub struct Survey {
    /// By their numbers, the steps whose `srun` was there.
    pub steps: BTreeMap<u32, TaskUsage>,
    /// The memory of all other processes.
    pub script_bytes: u64,
}

pub struct Book {
    /// Steps with lower numbers than this get a record.
    recorded: u32,
    /// Absent until the first step.
    records: Option<Box<StepRecords>>,
    /// The job's peak when we last heard of it. If it rises while no step runs, the new peak is the script's.
    job_peak_bytes: u64,
    /// How many steps without a record are running.
    unrecorded: u32,
}

impl Book {
    pub fn new(recorded: u32, earlier: Option<Box<StepRecords>>) -> Self {
        Self { recorded, records: earlier, job_peak_bytes: 0, unrecorded: 0 }
    }

    pub fn running(&self) -> BTreeSet<u32> {
        let all = self.records.iter().flat_map(|records| &records.list);
        all.filter(|step| step.ended.is_none()).map(|step| step.start.number).collect()
    }

    pub fn note(&mut self, note: StepNote, now: Timestamp, job_peak_bytes: u64) {
        if self.recorded == 0 {
            return;
        }
        self.records.get_or_insert_default();
        self.follow_peak(job_peak_bytes);
        let records = self.records.get_or_insert_default();
        let (StepNote::Start(StepStart { number, .. }) | StepNote::End { number, .. }) = note;
        match (note, records.list.binary_search_by_key(&number, |step| step.start.number)) {
            (StepNote::Start(start), _) if number >= self.recorded => {
                records.left_out = records.left_out.saturating_add(start.is_origin.into());
                self.unrecorded = self.unrecorded.saturating_add(1);
            }
            (StepNote::Start(mut start), Err(place)) => {
                start.name.truncate(start.name.floor_char_boundary(StepStart::NAME_BYTES_MAX));
                let (ended, exit, is_overdue, usage) = Default::default();
                records
                    .list
                    .insert(place, StepRecord { start, started: now, ended, exit, is_overdue, usage });
            }
            (StepNote::Start(_), Ok(_)) => {}
            (StepNote::End { exit, is_overdue, usage, .. }, Ok(place)) => {
                let step = &mut records.list[place];
                (step.ended, step.exit, step.is_overdue) = (Some(now), Some(exit), is_overdue);
                step.usage = step.usage.or_more(usage);
            }
            (StepNote::End { .. }, Err(_)) => self.unrecorded = self.unrecorded.saturating_sub(1),
        }
    }

    /// A step that the survey should have found, and has not, has been killed.
    pub fn add(&mut self, survey: Survey, began: Timestamp, job_peak_bytes: u64) {
        self.follow_peak(job_peak_bytes);
        let Some(records) = &mut self.records else { return };
        records.script_peak_bytes = records.script_peak_bytes.max(survey.script_bytes.min(job_peak_bytes));
        for step in &mut records.list {
            match survey.steps.get(&step.start.number) {
                Some(&usage) => step.usage = step.usage.or_more(within(usage, job_peak_bytes)),
                None if step.started.0 + START_MS < began.0 => _ = step.ended.get_or_insert(began),
                None => {}
            }
        }
    }

    /// `job_bytes` is what the job holds now.
    pub fn records(&mut self, job_bytes: u64, job_peak_bytes: u64) -> Option<Box<StepRecords>> {
        self.records.as_ref()?;
        self.follow_peak(job_peak_bytes);
        self.credit_script_if_alone(job_bytes.min(job_peak_bytes));
        self.records.clone()
    }

    fn follow_peak(&mut self, job_peak_bytes: u64) {
        if job_peak_bytes > std::mem::replace(&mut self.job_peak_bytes, job_peak_bytes) {
            self.credit_script_if_alone(job_peak_bytes);
        }
    }

    fn credit_script_if_alone(&mut self, bytes: u64) {
        let is_alone = self.unrecorded == 0 && self.running().is_empty();
        if let Some(records) = self.records.as_mut().filter(|_| is_alone) {
            records.script_peak_bytes = records.script_peak_bytes.max(bytes);
        }
    }
}

/// In a survey, pages that forked processes share count for each of them. In the job's peak they count once.
fn within(usage: TaskUsage, job_peak_bytes: u64) -> TaskUsage {
    TaskUsage {
        largest_bytes: usage.largest_bytes.min(job_peak_bytes),
        total_bytes: usage.total_bytes.min(job_peak_bytes),
        ..usage
    }
}

#[cfg(test)]
mod tests {
    use sk_protocol::job::{Exit, Tasks};

    use super::*;

    const NOW: Timestamp = Timestamp(7);

    fn start(number: u32) -> StepNote {
        let (name, tasks) = ("€".repeat(40), Tasks::one(1));
        StepNote::Start(StepStart { number, name, tasks, tasks_here: 1, is_origin: true })
    }

    fn end(number: u32, bytes: u64) -> StepNote {
        StepNote::End { number, exit: Exit::Code(0), is_overdue: false, usage: of_size(bytes) }
    }

    fn of_size(bytes: u64) -> TaskUsage {
        TaskUsage { largest_bytes: bytes, total_bytes: bytes, ..TaskUsage::default() }
    }

    #[test]
    fn the_script_has_the_peaks_that_the_job_reaches_between_its_steps() {
        let mut book = Book::new(9, None);
        assert_eq!(book.records(5, 10), None);
        book.note(start(0), NOW, 10);
        book.note(end(0, 70), NOW, 80);
        assert_eq!(book.records(5, 80).unwrap().script_peak_bytes, 10);
        let records = book.records(5, 90).unwrap();
        assert_eq!((records.script_peak_bytes, records.list[0].usage), (90, of_size(70)));
    }

    #[test]
    fn a_survey_ends_only_the_steps_that_it_should_have_found() {
        let mut book = Book::new(9, None);
        [0, 1].into_iter().for_each(|number| book.note(start(number), NOW, 0));
        let later = Timestamp(NOW.0 + 2 * START_MS);
        book.note(start(2), later, 0);
        book.add(Survey { steps: [(1, of_size(500))].into(), script_bytes: 3 }, later, 100);
        assert_eq!(book.running(), [1, 2].into());
        book.note(end(1, 40), NOW, 100);
        assert_eq!(book.records(0, 100).unwrap().list[1].usage, of_size(100));
    }

    #[test]
    fn no_notes_make_the_records_outgrow_their_bounds() {
        let mut book = Book::new(2, None);
        (0..10).chain(0..2).for_each(|number| book.note(start(number), NOW, 0));
        let records = book.records(0, 0).unwrap();
        assert_eq!((records.list.len(), records.left_out), (2, 8));
        assert_eq!(records.list[0].start.name.len(), StepStart::NAME_BYTES_MAX);

        let mut of_an_old_rack = Book::new(0, None);
        of_an_old_rack.note(start(0), NOW, 0);
        assert_eq!(of_an_old_rack.records(0, 0), None);
    }
}
