//! The messages that open a link, for the tests that hold their format.

pub use crate::endpoint::relay::{Answer as RelayAnswer, Request as RelayRequest};
pub use crate::handshake::{Answer, Hello};
