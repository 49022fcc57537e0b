//! Load control: threads that thrash together, each on memory of its own, take turns at having the cache.
//!
//! A thread is held back simply by serving its fault later, so nothing here can change what a program computes.
//! [`crate::policy::load`] decides when that pays.

mod holdings;
mod queue;
mod referee;
mod roster;
mod thread;
mod turn;

pub use holdings::move_in;
pub use referee::call_referee;
pub use roster::{Admission, Roster};
