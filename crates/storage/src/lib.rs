//! The storage monitor: owns names, inodes and chunks.
