//! Tests that drive the real binary on running racks. They need root.

mod lifecycle;
mod semantics;
