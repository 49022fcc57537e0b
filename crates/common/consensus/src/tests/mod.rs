mod cluster;
mod faults;
mod files;
mod handover;
mod histories;
mod undecodable;
