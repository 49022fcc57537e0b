//! A compute node's side of the page protocol: replicated writes and checked reads.
