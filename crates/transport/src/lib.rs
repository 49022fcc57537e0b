//! Mutually authenticated links between nodes.
