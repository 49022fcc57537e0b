//! Jobs whose size is settled only when they start: those with `--exclusive`, or with a range of nodes.
//!
//! The spec of such a job has the least that would do. The scheduler picks a [`Layout`], which takes the place of that.

use serde::{Deserialize, Serialize};

use super::spec::{JobSpec, MemoryRule, Resources, Tasks};
use crate::size::ByteSize;
use crate::version::Version;

/// An older manager would ignore a job's [`Sizing`](super::Sizing), its list of nodes and its `--exclusive`.
pub const LAYOUTS_SINCE: Version = Version(15);

/// The size that one attempt of a job has been given. [`Resources`] explains the fields.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    pub tasks: Tasks,
    pub cpus: u32,
    pub other_cpus: Vec<u32>,
    pub memory: ByteSize,
}

impl Layout {
    pub fn applied_to(&self, asked: &Resources) -> Resources {
        Resources {
            cpus: self.cpus,
            other_cpus: self.other_cpus.clone(),
            memory: self.memory,
            ..asked.clone()
        }
    }
}

impl JobSpec {
    pub fn with_layout(&self, layout: &Layout) -> Self {
        Self { tasks: Some(layout.tasks), resources: layout.applied_to(&self.resources), ..self.clone() }
    }

    /// It then has so much on each node, whatever its layout.
    pub fn set_memory(&mut self, memory: ByteSize) {
        (self.resources.memory, self.sizing.memory) = (memory, MemoryRule::Fixed);
    }

    /// Its tasks, spread over so many nodes.
    pub fn spread_over(&self, nodes: u32) -> Layout {
        let Tasks { count, cpus_each, .. } = self.tasks_or_one();
        let count = self.sizing.tasks_per_node.map_or(count, |each| each.saturating_mul(nodes));
        let tasks = Tasks { count, nodes, cpus_each };
        self.layout(tasks, tasks.most_on_a_node().saturating_mul(cpus_each), Vec::new())
    }

    /// Its tasks, on nodes that have so many CPUs, all of which it takes.
    pub fn on_whole_nodes(&self, cpus: u32, other_cpus: Vec<u32>) -> Layout {
        self.layout(self.tasks_or_one(), cpus, other_cpus)
    }

    /// A job has the same memory on each of its nodes, so the largest decides.
    fn layout(&self, tasks: Tasks, cpus: u32, other_cpus: Vec<u32>) -> Layout {
        let most_cpus = other_cpus.iter().copied().fold(cpus, u32::max);
        let memory = self.sizing.memory.size(most_cpus, tasks.most_on_a_node());
        Layout { tasks, cpus, other_cpus, memory: memory.unwrap_or(self.resources.memory) }
    }

    fn tasks_or_one(&self) -> Tasks {
        self.tasks.unwrap_or(Tasks::one(self.resources.cpus))
    }
}
