//! The rack's files as a FUSE file system.
