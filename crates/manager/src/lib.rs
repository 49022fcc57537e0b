//! The global manager: members, epochs, the queue and virtual nodes.
