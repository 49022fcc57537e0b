//! Jobs: what is asked for, what is granted, and how it went.

mod info;
mod layout;
mod orders;
mod outcome;
mod report;
mod spec;

pub use info::*;
pub use layout::*;
pub use orders::*;
pub use outcome::*;
pub use report::*;
pub use spec::*;

pub use crate::reason::shortened;
pub use crate::timestamp::Timestamp;
