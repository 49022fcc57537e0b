mod cluster;
mod faults;
mod files;
mod handover;
mod histories;
mod panics;
mod undecodable;
