//! Raft groups whose replicas may come back with an old or empty disk.
