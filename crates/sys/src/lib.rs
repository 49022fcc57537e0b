//! The one floor of `unsafe`: kernel interfaces as owned, safe types.

#![allow(unsafe_code)]

pub mod agent;
pub mod lifeline;
pub mod seccomp;
pub mod measuring;
