//! The compute monitor: starts jobs, and runs them until they end or the node is fenced.
