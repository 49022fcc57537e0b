//! Answers requests: those for this node's [`chunks`], and those for the rack's [`names`].

pub mod chunks;
pub mod names;
