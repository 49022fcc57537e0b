//! Which of a job's threads debug which.

use std::collections::BTreeMap;

use sk_sys::ptrace::Tracee;

use super::attachment::{Attachment, Life};

/// What a `wait4` finds among its caller's tracees.
#[derive(Debug, PartialEq)]
pub enum Found {
    /// With its pid as the job sees it, and its status.
    News(i32, i32),
    NothingYet,
    NoTracee,
}

#[derive(Default)]
pub struct Table {
    attached: BTreeMap<Tracee, Attachment>,
    /// The one whose news was heard last. Those after it come first, so that busy threads keep no other waiting.
    last_heard: Option<Tracee>,
}

impl Table {
    pub fn is_empty(&self) -> bool {
        self.attached.is_empty()
    }

    pub fn add(&mut self, tracee: Tracee, attachment: Attachment) {
        self.attached.insert(tracee, attachment);
    }

    pub fn remove(&mut self, tracee: Tracee) -> Option<Attachment> {
        self.attached.remove(&tracee)
    }

    pub fn get(&self, tracee: Tracee) -> Option<&Attachment> {
        self.attached.get(&tracee).filter(|it| it.life != Life::Gone)
    }

    pub fn get_mut(&mut self, tracee: Tracee) -> Option<&mut Attachment> {
        self.attached.get_mut(&tracee).filter(|it| it.life != Life::Gone)
    }

    pub fn all(&self) -> impl Iterator<Item = (Tracee, &Attachment)> {
        self.attached.iter().map(|(&tracee, attachment)| (tracee, attachment))
    }

    /// Returns whether that is news to its debugger.
    pub fn note_death(&mut self, tracee: Tracee) -> bool {
        match self.get_mut(tracee) {
            Some(attachment) if attachment.is_debuggers_child => _ = self.remove(tracee),
            Some(attachment) => attachment.note_death(),
            None => {}
        }
        self.attached.contains_key(&tracee)
    }

    /// While all its tracees are held and it knows so, only a kill could give a debugger news.
    pub fn may_have_news(&self, debugger: Tracee) -> bool {
        self.all().any(|(_, it)| it.debugger == debugger && (it.news().is_some() || it.current().is_none()))
    }

    /// `which` is the first argument of `wait4`. A wait for a process group finds no tracee.
    pub fn find(&self, debugger: Tracee, which: i32) -> Found {
        let mut meant = self
            .all()
            .filter(|(_, it)| it.debugger == debugger && [-1, it.own_pid].contains(&which))
            .peekable();
        let otherwise = if meant.peek().is_some() { Found::NothingYet } else { Found::NoTracee };
        let news = meant.filter_map(|(tracee, it)| Some((tracee, Found::News(it.own_pid, it.news()?))));
        news.min_by_key(|(tracee, _)| Some(*tracee) <= self.last_heard).map_or(otherwise, |(_, found)| found)
    }

    pub fn note_heard(&mut self, own_pid: i32) {
        let Some((&tracee, attachment)) = self.attached.iter_mut().find(|(_, it)| it.own_pid == own_pid)
        else {
            return;
        };
        attachment.note_heard();
        self.last_heard = Some(tracee);
        if attachment.life == Life::Gone && attachment.news().is_none() {
            self.remove(tracee);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DEBUGGER: Tracee = Tracee(1);
    const TRACEE: Tracee = Tracee(2);

    #[test]
    fn a_death_is_told_once_to_its_debugger_alone_and_not_to_a_parent() {
        let mut table = Table::default();
        table.add(TRACEE, Attachment::new(DEBUGGER, 20, true, false));
        table.get_mut(TRACEE).unwrap().note_exit(3 << 8, false);
        assert_eq!(table.find(DEBUGGER, -1), Found::NothingYet);
        assert!(table.note_death(TRACEE));
        assert_eq!([table.find(DEBUGGER, 21), table.find(TRACEE, -1)], [Found::NoTracee, Found::NoTracee]);
        assert_eq!(table.find(DEBUGGER, 20), Found::News(20, 3 << 8));
        table.note_heard(20);
        assert!(table.is_empty());

        table.add(TRACEE, Attachment::new(DEBUGGER, 20, true, true));
        assert!(!table.note_death(TRACEE) && table.is_empty());
    }
}
