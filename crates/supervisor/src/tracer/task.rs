//! What the tracer knows of one thread.

use sk_shared_memory::Pinned;
use sk_sys::ptrace::{Registers, Tracee};

use super::opens::Detour;
use super::space::SpaceKey;
use crate::futex_words::FutexWords;
use crate::remote_write::RemoteWrite;
use crate::restart::Restart;

pub struct Task {
    /// Its process's leader.
    pub process: Tracee,
    pub space: SpaceKey,
    /// The word that the kernel clears when it exits.
    pub tid_address: u64,
    pub restart: Restart,
    pub sequel: Option<Sequel>,
    /// A long `process_vm_writev` that it is making piece by piece.
    pub remote_write: Option<Box<RemoteWrite>>,
    /// It must reach a [`Stop::Paused`] before it runs its own code again.
    pub must_pause: bool,
    /// Present once it is exiting.
    pub exit_words: Option<FutexWords>,
}

/// What is left to do at the exit from a call, other than a layout call.
pub enum Sequel {
    /// Put back the registers as the program set them.
    Restore(Box<Registers>),
    /// Look at the file that it has opened.
    Open { flags: i32 },
    /// Follow a call that we have sent it to make after an open.
    Detour(Box<Detour>),
    /// Let shared pages be evicted again, after a `process_vm_writev`.
    Unpin { _pinned: Pinned },
    /// Let a futex word be evicted again.
    ReleaseWord(FutexWords),
}

impl Task {
    pub fn new(process: Tracee, space: SpaceKey) -> Self {
        Self {
            process,
            space,
            tid_address: 0,
            restart: Restart::default(),
            sequel: None,
            remote_write: None,
            must_pause: false,
            exit_words: None,
        }
    }

    /// Those that the kernel may be about to store to.
    pub fn futex_words(&mut self) -> Option<&mut FutexWords> {
        match &mut self.sequel {
            Some(Sequel::ReleaseWord(words)) => Some(words),
            _ => self.exit_words.as_mut(),
        }
    }

    /// Asks the thread to stop. If it stops for something else first the kernel forgets that we asked, so we remember.
    pub fn pause(&mut self, tracee: Tracee) {
        self.must_pause = true;
        let _ = tracee.interrupt();
    }
}
