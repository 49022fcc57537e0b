//! What the files really are: every change, from the moment when it first took effect anywhere.

use std::collections::BTreeMap;

use sk_file_tree::Tree;
use sk_protocol::storage::{Attributes, Change, FileError, Layout, NamesReply, Query, SessionId, Step};

pub type Check = Result<(), String>;

#[derive(Default)]
pub struct Truth {
    pub tree: Tree,
    history: Vec<Event>,
    /// How many of its delegated steps each session has had saved or lost.
    settled: BTreeMap<SessionId, u64>,
}

enum Event {
    Step { step: Step, outcome: Attributes, unsaved_by: Option<SessionId> },
    Outdated(Attributes),
}

fn apply(tree: &mut Tree, step: &Step) -> Result<Attributes, FileError> {
    let id = tree.change_with_contents(step.change.clone(), step.number, step.at)?;
    Ok(tree.inode(id)?.attributes)
}

fn without_chunks(step: &Step) -> Step {
    let mut step = step.clone();
    if let Change::Commit(commit) = &mut step.change {
        commit.chunks.clear();
    }
    step
}

impl Truth {
    pub fn change(
        &mut self,
        step: &Step,
        got: Result<Attributes, FileError>,
        unsaved_by: Option<SessionId>,
    ) -> Check {
        let expected = apply(&mut self.tree, step);
        if got != expected {
            return Err(format!("{step:?} gave {got:?} instead of {expected:?}"));
        }
        self.history.extend(got.ok().map(|outcome| Event::Step {
            step: without_chunks(step),
            outcome,
            unsaved_by,
        }));
        Ok(())
    }

    pub fn check_answer(&self, query: &Query, got: &Result<NamesReply, FileError>) -> Check {
        let expected = match (query, got) {
            (Query::Layout { inode, .. }, _) => self.tree.inode(*inode).and_then(|inode| {
                let extents = inode.file()?.extents.ending_after(0).collect();
                Ok(NamesReply::Layout(Layout { extents, ..Layout::empty(inode.attributes) }))
            }),
            _ => self.tree.query(query),
        };
        let mut got = got.clone();
        if let Ok(NamesReply::Layout(layout)) = &mut got {
            if layout.extents.iter().any(|extent| layout.location(extent.chunk).is_none()) {
                return Err(format!("{layout:?} does not locate its chunks"));
            }
            layout.chunks.clear();
        }
        if got == expected { Ok(()) } else { Err(format!("{query:?} gave {got:?} instead of {expected:?}")) }
    }

    /// It must be the session's oldest unsaved step.
    pub fn save(&mut self, session: SessionId, saved: &Step) -> Check {
        *self.settled.entry(session).or_default() += 1;
        for event in &mut self.history {
            if let Event::Step { step, unsaved_by, .. } = event
                && unsaved_by.take_if(|by| *by == session).is_some()
            {
                let is_next = *step == without_chunks(saved);
                return if is_next { Ok(()) } else { Err(format!("{saved:?} was saved before {step:?}")) };
            }
        }
        Err(format!("{saved:?} was saved twice"))
    }

    pub fn check_settled(&self, session: SessionId, position: u64) -> Check {
        let settled = self.settled.get(&session).copied().unwrap_or(0);
        if settled >= position {
            Ok(())
        } else {
            Err(format!("only {settled} of {position} steps are saved"))
        }
    }

    /// Drops the session's unsaved steps. All else that happened must have happened the same without them.
    pub fn lose(&mut self, session: SessionId) -> Check {
        let before = self.history.len();
        self.history
            .retain(|event| !matches!(event, Event::Step { unsaved_by, .. } if *unsaved_by == Some(session)));
        *self.settled.entry(session).or_default() += (before - self.history.len()) as u64;
        self.replay()
    }

    /// The session's last step, which must be unsaved, has become this one.
    pub fn replace_last(&mut self, session: SessionId, joined: &Step, outcome: Attributes) -> Check {
        let is_unsaved = |event: &&mut Event| matches!(event, Event::Step { unsaved_by, .. } if *unsaved_by == Some(session));
        let last =
            self.history.iter_mut().rfind(is_unsaved).ok_or("an append joined a step that was saved")?;
        *last = Event::Step { step: without_chunks(joined), outcome, unsaved_by: Some(session) };
        self.replay()
    }

    fn replay(&mut self) -> Check {
        self.tree = Tree::default();
        for event in &self.history {
            match event {
                Event::Step { step, outcome, .. } if apply(&mut self.tree, step) == Ok(*outcome) => {}
                Event::Step { step, .. } => return Err(format!("{step:?} built on a step that was lost")),
                Event::Outdated(newer) => set_attributes(&mut self.tree, *newer),
            }
        }
        Ok(())
    }

    /// Only the version and the change time may move, and past those that the holder has shown.
    pub fn outdate(&mut self, shown: Attributes, newer: Attributes) -> Check {
        let real = self.tree.inode(newer.inode).map_err(|error| error.to_string())?.attributes;
        let is_same = real == Attributes { version: real.version, changed: real.changed, ..newer };
        if !is_same || (newer != shown && newer.version <= shown.version) {
            return Err(format!("{real:?} became {newer:?}, to pass {shown:?}"));
        }
        set_attributes(&mut self.tree, newer);
        self.history.push(Event::Outdated(newer));
        Ok(())
    }
}

fn set_attributes(tree: &mut Tree, attributes: Attributes) {
    tree.inode_mut(attributes.inode).expect("saved inodes stay").attributes = attributes;
}
