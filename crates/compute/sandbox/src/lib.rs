//! What surrounds a job on its compute node: its mounts, bounds and environment, and the messages that set them up.
//!
//! The compute monitor and its shims both use this crate, and neither uses the other. So a change to the pager or the
//! supervisor does not rebuild the monitor.

pub mod bounds;
pub mod checkpoint_files;
pub mod control;
pub mod curve;
pub mod lines;
pub mod messages;
pub mod node_names;
pub mod output;
pub mod pid_table;
pub mod program;
pub mod sandbox;
pub mod self_fence;
pub mod step_signals;
pub mod step_thread;
pub mod stop;
pub mod streams;
pub mod termination;
