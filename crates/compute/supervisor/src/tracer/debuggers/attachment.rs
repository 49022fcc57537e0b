//! What a debugger has asked of one thread, and has yet to hear of it. See ptrace(2) for the statuses.

use std::collections::VecDeque;

use libc::{
    PTRACE_EVENT_EXIT, PTRACE_EVENT_STOP, PTRACE_O_TRACEEXIT, PTRACE_O_TRACESYSGOOD, SIGKILL, SIGTRAP,
};
use sk_sys::ptrace::Tracee;

pub struct Attachment {
    /// The thread that has attached. Only it may make requests.
    pub debugger: Tracee,
    /// The tracee's, as the job sees it.
    pub own_pid: i32,
    pub is_seized: bool,
    /// The kernel tells a parent of its child's end by itself.
    pub is_debuggers_child: bool,
    /// Such as `PTRACE_O_EXITKILL`.
    pub options: i32,
    pub motion: Motion,
    /// The program's own call, while one is under way whose end is to be reported.
    pub call: Option<OwnCall>,
    /// Its debugger knows that job control has stopped its process.
    pub has_told_group_stop: bool,
    /// A signal that we have sent it for its debugger, who need not hear of it.
    pub passed_signal: Option<i32>,
    pub life: Life,
    /// What to report at its next pause.
    wanted: VecDeque<Report>,
    /// What to report before it goes on from the stop that it is in. Its debugger sees it at the first of them.
    reports: VecDeque<Report>,
    /// The statuses that its debugger's `wait4` has yet to give.
    news: VecDeque<i32>,
}

/// How its debugger last let it go on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Motion {
    Free,
    ToCall,
    Step,
    /// Not until job control continues it.
    Listen,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct OwnCall {
    pub number: u64,
    /// Where its `syscall` instruction is.
    pub site: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Life {
    Alive,
    /// With its status.
    Exiting(i32),
    /// Only its news is left.
    Gone,
}

/// A stop, as a debugger sees it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Report {
    /// It is about to take this signal.
    Signal(i32),
    /// It has paused where Linux would have sent it this signal.
    Pause(i32),
    Step,
    Interrupt,
    /// By this signal.
    GroupStop(i32),
    Entry,
    Exit(OwnCall),
    /// Such as `PTRACE_EVENT_FORK`, with its message.
    Event(i32, u64),
}

impl Attachment {
    pub fn new(debugger: Tracee, own_pid: i32, is_seized: bool, is_debuggers_child: bool) -> Self {
        Self {
            debugger,
            own_pid,
            is_seized,
            is_debuggers_child,
            options: 0,
            motion: Motion::Free,
            call: None,
            has_told_group_stop: false,
            passed_signal: None,
            life: Life::Alive,
            wanted: VecDeque::new(),
            reports: VecDeque::new(),
            news: VecDeque::new(),
        }
    }

    /// The options for events are numbered as the events are.
    pub fn wants_event(&self, event: i32) -> bool {
        self.options & 1 << event != 0
    }

    pub fn status_for(&self, report: Report) -> i32 {
        let code = match report {
            Report::GroupStop(signal) if self.is_seized => signal | PTRACE_EVENT_STOP << 8,
            Report::Signal(signal) | Report::Pause(signal) | Report::GroupStop(signal) => signal,
            Report::Interrupt => SIGTRAP | PTRACE_EVENT_STOP << 8,
            Report::Entry | Report::Exit(_) if self.options & PTRACE_O_TRACESYSGOOD != 0 => SIGTRAP | 0x80,
            Report::Entry | Report::Exit(_) | Report::Step => SIGTRAP,
            Report::Event(event, _) => SIGTRAP | event << 8,
        };
        code << 8 | 0x7f
    }

    pub fn ask_for(&mut self, report: Report) {
        if !self.wanted.contains(&report) {
            self.wanted.push_back(report);
        }
    }

    pub fn is_to_pause(&self) -> bool {
        !self.wanted.is_empty() && self.current().is_none() && self.life == Life::Alive
    }

    /// The stop that it is held in.
    pub fn current(&self) -> Option<Report> {
        self.reports.front().copied()
    }

    pub fn hold(&mut self, report: Report) {
        if self.reports.is_empty() {
            self.news.push_back(self.status_for(report));
        }
        self.reports.push_back(report);
    }

    /// Reports the end of its call, if one was under way.
    pub fn end_call(&mut self) {
        if let Some(call) = self.call.take() {
            self.hold(if self.motion == Motion::Step { Report::Step } else { Report::Exit(call) });
        }
    }

    /// For a pause at which its registers are its own. With `group_stop`, that signal has stopped its process.
    pub fn note_pause(&mut self, group_stop: Option<i32>, has_call_ended: bool) {
        self.has_told_group_stop &= group_stop.is_some();
        if self.motion == Motion::Listen && group_stop.is_none() {
            self.ask_for(Report::Interrupt);
        }
        if let Some(signal) = group_stop.filter(|_| !self.has_told_group_stop) {
            self.has_told_group_stop = true;
            // A stop that was asked for stands for this one too.
            if self.wanted.iter().all(|it| matches!(it, Report::Event(..))) {
                self.ask_for(Report::GroupStop(signal));
            }
        }
        let (events, stops): (Vec<_>, Vec<_>) =
            self.wanted.drain(..).partition(|it| matches!(it, Report::Event(..)));
        events.into_iter().for_each(|event| self.hold(event));
        if !stops.is_empty() && self.motion == Motion::Step && !has_call_ended {
            self.call = None;
        }
        if has_call_ended || !stops.is_empty() {
            self.end_call();
        }
        for stop in stops {
            self.hold(group_stop.filter(|_| stop == Report::Interrupt).map_or(stop, Report::GroupStop));
        }
    }

    /// Ends the stop that its debugger sees, and gives it. The thread may then be held in another.
    pub fn go_on(&mut self, motion: Motion) -> Option<Report> {
        let ended = self.reports.pop_front();
        self.motion = motion;
        self.call.take_if(|_| motion == Motion::Free);
        if motion != Motion::ToCall {
            self.reports.retain(|it| !matches!(it, Report::Exit(_)));
        }
        self.news = self.current().map(|next| self.status_for(next)).into_iter().collect();
        ended
    }

    /// The signal that it is about to take, if its debugger has yet to hear of that.
    pub fn untold_signal(&self) -> Option<i32> {
        let untold = self.reports.iter().skip(usize::from(self.news.is_empty()));
        untold.copied().find_map(|it| if let Report::Signal(signal) = it { Some(signal) } else { None })
    }

    /// A kill ends any hold. Unless `may_hold`, the thread goes on as if it had been killed in the stop at its exit.
    pub fn note_exit(&mut self, status: i32, may_hold: bool) {
        (self.life, self.reports, self.news) = (Life::Exiting(status), VecDeque::new(), VecDeque::new());
        if self.options & PTRACE_O_TRACEEXIT != 0 {
            self.hold(Report::Event(PTRACE_EVENT_EXIT, status as u64));
            self.reports.retain(|_| may_hold);
        }
    }

    pub fn note_death(&mut self) {
        let status = if let Life::Exiting(status) = self.life { status } else { SIGKILL };
        if self.life == Life::Alive {
            self.news.clear();
        }
        self.life = Life::Gone;
        self.reports.clear();
        self.news.push_back(status);
    }

    pub fn news(&self) -> Option<i32> {
        self.news.front().copied()
    }

    pub fn note_heard(&mut self) {
        self.news.pop_front();
    }
}

#[cfg(test)]
mod tests {
    use libc::{PTRACE_EVENT_EXEC, SIGSTOP, SIGUSR1};

    use super::*;

    const CALL: OwnCall = OwnCall { number: 59, site: 0x1000 };

    fn seized() -> Attachment {
        Attachment { options: PTRACE_O_TRACESYSGOOD, ..Attachment::new(Tracee(1), 20, true, false) }
    }

    fn statuses(attachment: &mut Attachment, motion: Motion) -> Vec<i32> {
        std::iter::from_fn(|| attachment.news().inspect(|_| _ = attachment.go_on(motion))).collect()
    }

    #[test]
    fn one_pause_tells_of_events_then_of_a_calls_end_and_then_of_stops() {
        let mut attachment = Attachment { motion: Motion::ToCall, call: Some(CALL), ..seized() };
        attachment.note_pause(None, false);
        assert_eq!(attachment.current(), None);
        attachment.ask_for(Report::Interrupt);
        attachment.ask_for(Report::Event(PTRACE_EVENT_EXEC, 20));
        attachment.note_pause(None, true);
        assert_eq!(statuses(&mut attachment, Motion::ToCall), [0x4057f, 0x857f, 0x80057f]);
    }

    #[test]
    fn a_group_stop_is_told_once_and_its_end_to_a_listener() {
        let mut attachment = seized();
        for (group_stop, told) in
            [(Some(SIGSTOP), &[0x80137f][..]), (Some(SIGSTOP), &[]), (None, &[0x80057f])]
        {
            attachment.note_pause(group_stop, false);
            assert_eq!(statuses(&mut attachment, Motion::Listen), told);
        }
    }

    #[test]
    fn a_stop_that_was_asked_for_outlasts_a_signals() {
        let mut attachment = seized();
        attachment.ask_for(Report::Interrupt);
        attachment.hold(Report::Signal(SIGUSR1));
        assert_eq!((attachment.is_to_pause(), attachment.untold_signal()), (false, Some(SIGUSR1)));
        attachment.note_heard();
        assert_eq!(attachment.untold_signal(), None);
        attachment.go_on(Motion::Free);
        assert!(attachment.is_to_pause());
    }
}
