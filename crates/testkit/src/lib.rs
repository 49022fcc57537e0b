//! Starts real racks for tests and benchmarks.
