//! Jobs: what is asked for, what is granted, and how it went.

mod exit;
mod info;
mod layout;
mod mail;
mod orders;
mod outcome;
mod report;
mod spec;
mod state;
mod step_records;

pub use exit::*;
pub use info::*;
pub use layout::*;
pub use mail::*;
pub use orders::*;
pub use outcome::*;
pub use report::*;
pub use spec::*;
pub use state::*;
pub use step_records::*;

pub use crate::reason::shortened;
pub use crate::timestamp::Timestamp;
