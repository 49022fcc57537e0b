//! The compute node's write-back cache of job memory.
