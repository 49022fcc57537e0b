//! What the tracer knows of one thread.

use std::time::Instant;

use sk_manifest::Noted;
use sk_sys::ptrace::{Registers, Tracee};

use super::space::SpaceKey;
use crate::futex_words::FutexWords;
use crate::loader::Rseq;
use crate::opens::InjectedCall;
use crate::punch::Punch;
use crate::remote_write::RemoteWrite;
use crate::restart::{Restart, Shield};
use crate::shared_futex::SharedFutex;
use crate::subreapers::Wait;
use crate::timers::Timers;

const MOST_OWN_TIMERS: usize = 64;
use crate::working_folder::Repeats;

pub struct Task {
    /// Its process's leader.
    pub process: Tracee,
    pub space: SpaceKey,
    pub traps: Traps,
    /// The thread that made it.
    pub creator: Option<Tracee>,
    /// The word that the kernel clears when it exits.
    pub tid_address: u64,
    pub restart: Restart,
    pub shared_futex: SharedFutex,
    /// The latest timers that it has made for its own CPU time. The kernel does not show whose time such a timer counts.
    pub own_timers: Vec<i32>,
    /// In a leader, for its process.
    pub noted: Noted,
    pub exit_action: Option<ExitAction>,
    /// A `process_vm_writev` that it is making piece by piece.
    pub remote_write: Option<Box<RemoteWrite>>,
    /// It must reach a [`Stop::Paused`] before it runs its own code again.
    pub must_pause: bool,
    /// It is a debugger, and must stop at every call so that `debuggers` sees its waits.
    pub awaits_tracees: bool,
    /// Present while a debugger is attached to it.
    pub pace: Option<Pace>,
    /// Its call may give it a peer outside the job, so `effects` must see its exit.
    pub may_reach_out: bool,
    /// Its call began while the site folders were sealed, with these registers. See `site_changes`.
    pub call_under_seal: Option<Box<Registers>>,
    /// The arguments of an open that it is to make again. See `output_files`.
    pub refused_open: Option<[u64; 6]>,
    pub getcwd_repeats: Repeats,
    /// The signal that it has put back for another thread. See `signal_waits`.
    pub returned_signal: Option<ReturnedSignal>,
    /// In a leader: its process's timers that are set.
    pub timers: Timers,
    /// In a leader: the thread that made the last of its process's children to end.
    pub bereaved_thread: Option<Tracee>,
    /// In a leader: how many environment variables its process's latest `execve` passed. See `large_programs`.
    pub passed_variables: Option<usize>,
    /// Job control has stopped it.
    pub is_stopped: bool,
    /// In a leader: its process's threads stop at every call until then. See `ignored_signals`.
    pub watched_until: Option<Instant>,
    /// It runs in its parent's address space until it executes a program.
    pub is_vfork_child: bool,
    /// Its parent waits until it executes a program or exits, and cannot pause before.
    pub holds_up_parent: bool,
    /// It is a process that was made in another's address space, so its [`Self::tid_address`] outlasts a kill.
    pub is_guest: bool,
    /// Present if it may exit with no further stop, as when it was killed just as we resumed it.
    pub resumed_words: Option<FutexWords>,
    /// Present once it is exiting.
    pub exit_words: Option<FutexWords>,
    /// It waits at its exit until its process's core file is written.
    pub is_held_for_core: bool,
}

/// At which calls a thread stops. See `lean`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Traps {
    Lean,
    /// It is lean, and must get the other traps at its next pause.
    Owed,
    All,
}

/// How far a thread may run for its debugger's sake.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pace {
    Free,
    ByCalls,
    /// One instruction, which is not a system call.
    OneStep,
}

pub struct ReturnedSignal {
    pub signal: i32,
    /// The signals that the program has the thread block, while we have it block this one too.
    pub own_mask: Option<u64>,
    /// When the thread began to wait for another to take it.
    pub since: Option<Instant>,
}

/// What is left to do at the exit from a call, other than a layout call.
pub enum ExitAction {
    /// Has the thread bring in these pages, which it has just locked.
    Populate(Vec<std::ops::Range<u64>>),
    /// Put back the registers as the program set them.
    Restore(Box<Registers>),
    /// The same, for a call that a signal should restart.
    RestoreWait(Box<Registers>),
    /// Have it make its own call again, for which it has waited in another.
    RepeatUnlessFailed(Box<Registers>),
    /// Have it make its `getcwd` again, if that has lost a race with a rename. See `working_folder`.
    CheckWorkingFolder,
    /// Look at the file that it has opened, perhaps with these flags.
    Open { entry: Box<Registers>, flags: i32 },
    /// Follow a call that we have sent it to make after its own.
    InjectedCall(Box<InjectedCall>),
    /// Let pages be evicted again, after a piece of a `process_vm_writev`.
    EndPiece,
    /// Let those pieces go on, after a shared file's size has changed.
    EndResize,
    /// Tell the program that its hole has been punched.
    EndPunch(Box<Punch>),
    /// See whether it has found an agent.
    EndWait(Box<Wait>),
    /// Unblock the signals that it ignores.
    EndShield(Shield),
    /// See whether the peak that it has been told is too low. That is also done for `EndWait`.
    CorrectUsage,
    /// Let the threads go on that it has not killed after all.
    EndKill,
    /// Give it back the registration that we ended before its `execve`, which has failed.
    RenewRseq(Rseq),
    /// Keep the job from being saved, unless the call has failed, as one does that only probes for a feature.
    NoteUnsaved(&'static str),
    /// Take a new timer's id from this address.
    NoteTimer(u64),
    /// Note whom it has allowed to trace it, unless the call has failed.
    NotePtracer,
    /// Free, lock or unlock the contents of the segment that it has changed.
    ListSegments,
    /// Let a futex word be evicted again, and see whether the call must be repeated.
    Futex { words: FutexWords, may_be_shared: bool },
}

impl Task {
    pub fn new(process: Tracee, space: SpaceKey) -> Self {
        Self {
            process,
            space,
            traps: Traps::All,
            creator: None,
            tid_address: 0,
            restart: Restart::default(),
            shared_futex: SharedFutex::default(),
            own_timers: Vec::new(),
            noted: Noted::default(),
            exit_action: None,
            remote_write: None,
            must_pause: false,
            awaits_tracees: false,
            pace: None,
            may_reach_out: false,
            call_under_seal: None,
            refused_open: None,
            getcwd_repeats: Repeats::default(),
            returned_signal: None,
            timers: Timers::default(),
            bereaved_thread: None,
            passed_variables: None,
            is_stopped: false,
            watched_until: None,
            is_vfork_child: false,
            holds_up_parent: false,
            is_guest: false,
            resumed_words: None,
            exit_words: None,
            is_held_for_core: false,
        }
    }

    /// Those that the kernel may be about to store to.
    pub fn futex_words(&mut self) -> Option<&mut FutexWords> {
        match &mut self.exit_action {
            Some(ExitAction::Futex { words, .. }) => Some(words),
            _ => self.exit_words.as_mut(),
        }
    }

    pub fn note_own_timer(&mut self, id: i32) {
        self.own_timers.drain(..self.own_timers.len().saturating_sub(MOST_OWN_TIMERS - 1));
        self.own_timers.push(id);
    }

    pub fn shield(&self) -> Option<&Shield> {
        if let Some(ExitAction::EndShield(shield)) = &self.exit_action { Some(shield) } else { None }
    }

    /// Whether it is between the calls that we have it make for one of its own. Its registers are then ours.
    pub fn is_amid_our_calls(&self) -> bool {
        self.exit_action.is_some() || self.remote_write.is_some()
    }

    pub fn is_lean(&self) -> bool {
        self.traps != Traps::All
    }

    pub fn is_exiting(&self) -> bool {
        self.exit_words.is_some()
    }
}
