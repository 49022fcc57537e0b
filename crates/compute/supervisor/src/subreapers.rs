//! Hides agents from subreapers (`PR_SET_CHILD_SUBREAPER`).
//!
//! An agent is made an orphan, so it goes to the nearest subreaper above its program. When it has died, that one's `wait`
//! finds it. The call is then undone and made again.

use std::collections::HashSet;
use std::io;

use sk_sys::ptrace::{Registers, Tracee};

use crate::opens::InjectedCall;
use crate::procfs;
use crate::registers::postponed;
use crate::thread_memory::ThreadMemory;

const SI_PID_OFFSET: u64 = 16;

#[derive(Default)]
pub struct Subreapers {
    /// Once the job has had one: the agents that have been made since, by their pids in the job's namespace.
    agents: Option<HashSet<i32>>,
}

/// A `wait4` or `waitid` for any child.
pub struct Wait {
    entry: Registers,
    /// What was in the places for its results, which a `wait4` that finds nothing leaves alone.
    saved: Vec<(u64, Vec<u8>)>,
}

impl Subreapers {
    pub fn note_one(&mut self) {
        self.agents.get_or_insert_default();
    }

    pub fn note_agent(&mut self, own_pid: i32) {
        self.agents.iter_mut().for_each(|agents| _ = agents.insert(own_pid));
    }

    /// It may have the pid of an agent that pid 1 has reaped.
    pub fn note_child(&mut self, child: Tracee) {
        if let Some(agents) = self.agents.as_mut().filter(|agents| !agents.is_empty())
            && let Some(own_pid) = procfs::own_pid(child.0)
        {
            agents.remove(&own_pid);
        }
    }

    /// Gives nothing if the call need not be followed.
    pub fn begin_wait(&self, thread: &ThreadMemory, entry: &Registers) -> Option<Box<Wait>> {
        self.agents.as_ref()?;
        let places = [(entry.rsi, size_of::<i32>()), (entry.r10, size_of::<libc::rusage>())];
        let save = |(address, bytes): (u64, usize)| {
            let mut contents = vec![0; bytes];
            (is_wait4(entry) && address != 0 && thread.read(address, &mut contents).is_ok())
                .then_some((address, contents))
        };
        Some(Box::new(Wait { entry: *entry, saved: places.into_iter().filter_map(save).collect() }))
    }

    /// Returns the call that the thread is to make before it waits again, if there is one.
    pub fn end_wait(
        &mut self,
        thread: &ThreadMemory,
        Wait { entry, saved }: Wait,
        result: i64,
    ) -> io::Result<Option<Box<InjectedCall>>> {
        let found = waited_for(thread, &entry, result);
        let agents = self.agents.get_or_insert_default();
        let Some(agent) = found.filter(|pid| agents.contains(pid)) else { return Ok(None) };
        saved.iter().for_each(|(address, contents)| _ = thread.write(*address, contents));
        let again = postponed(&entry);
        if is_wait4(&entry) || entry.r10 as i32 & libc::WNOWAIT == 0 {
            agents.remove(&agent);
            return thread.tracee.set_registers(&again).map(|()| None);
        }
        let reaping = [agent as u64, 0, libc::WNOHANG as u64, 0];
        InjectedCall::begin(thread.tracee, libc::SYS_wait4, &reaping, again).map(Some)
    }
}

/// The child that a `wait4` or `waitid` has found, by its pid in the job's namespace.
pub fn waited_for(thread: &ThreadMemory, call: &Registers, result: i64) -> Option<i32> {
    match result {
        1.. => Some(result as i32),
        0 if !is_wait4(call) && call.rdx != 0 => {
            thread.read_words(call.rdx + SI_PID_OFFSET).ok().map(|[word]| word as i32)
        }
        _ => None,
    }
}

fn is_wait4(entry: &Registers) -> bool {
    i64::from(entry.orig_rax as i32) == libc::SYS_wait4
}
