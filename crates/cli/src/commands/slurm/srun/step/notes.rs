//! Tells this node of a step's start and end, for `sacct`. A step goes on whether or not the node hears.

use std::path::Path;

use sk_protocol::job::{Exit, Program, StepNote, StepStart, TaskUsage, Tasks};

use super::tasks::Ending;
use crate::output::harmless;

/// A step that has begun. If this is dropped before [`Record::end`], the step has failed to start its tasks.
pub struct Record {
    number: u32,
    ending: Ending,
}

impl Record {
    pub fn begin(
        number: u32,
        name: Option<&str>,
        program: &Program,
        tasks: Tasks,
        tasks_here: u32,
        is_origin: bool,
    ) -> Self {
        let of_program = Path::new(&program.arguments[0]).file_name().unwrap_or_default().to_string_lossy();
        let mut name = harmless(name.unwrap_or(&of_program));
        name.truncate(name.floor_char_boundary(StepStart::NAME_BYTES_MAX));
        send(&StepNote::Start(StepStart { number, name, tasks, tasks_here, is_origin }));
        Self {
            number,
            ending: Ending { exit: Exit::Code(1), is_overdue: false, usage: TaskUsage::default() },
        }
    }

    pub fn end(mut self, ending: Ending) -> Exit {
        self.ending = ending;
        self.ending.exit
    }
}

impl Drop for Record {
    fn drop(&mut self) {
        let Ending { exit, is_overdue, usage } = self.ending;
        send(&StepNote::End { number: self.number, exit, is_overdue, usage });
    }
}

fn attribute_for(note: &StepNote) -> String {
    format!("{}{}", StepNote::PREFIX, serde_json::to_string(note).expect("a note is plain data"))
}

fn send(note: &StepNote) {
    _ = rustix::fs::getxattr(StepNote::FILE, attribute_for(note), &mut [0u8; 0]);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_notes_fit_in_an_attributes_name() {
        let (number, large) = (u32::MAX, u64::MAX);
        let start = StepStart {
            number,
            name: "\"".repeat(StepStart::NAME_BYTES_MAX),
            tasks: Tasks { count: number, nodes: 999_999, cpus_each: 999_999 },
            tasks_here: number,
            is_origin: false,
        };
        let usage = TaskUsage { user_ms: large, system_ms: large, largest_bytes: large, total_bytes: large };
        let end = StepNote::End { number, exit: Exit::Signal(64), is_overdue: false, usage };
        assert!([StepNote::Start(start), end].iter().all(|note| attribute_for(note).len() <= 255));
    }
}
