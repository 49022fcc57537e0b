//! The memory monitor: owns address spaces, their page tables and their frames.
