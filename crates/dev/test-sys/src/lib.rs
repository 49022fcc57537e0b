//! The `unsafe` code that only tests, benchmarks and the audit need. It is not shipped.

#![allow(unsafe_code)]

pub mod ballast;
pub mod digest;
pub mod fork;
pub mod mapped_file;
pub mod pages;
pub mod power_cut;
pub mod tunnel;
