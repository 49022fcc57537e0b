mod cluster;
mod faults;
mod files;
