//! Lookups, listings, and changes to names and attributes.

pub mod directories;
pub mod moved_folders;
pub mod namespace;
pub mod scratch;
