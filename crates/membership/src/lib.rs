//! A node's link to the manager: joining, heartbeats and the current view of the rack.
