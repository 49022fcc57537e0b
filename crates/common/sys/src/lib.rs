//! The one floor of `unsafe`: kernel interfaces as owned, safe types.

#![allow(unsafe_code)]

pub mod agent;
pub mod alarm;
pub mod anchor;
pub mod buffer;
pub mod call_table;
pub mod checkpoint;
pub mod clock;
pub mod cpus;
pub mod descriptors;
pub mod fault_counter;
pub mod fault_log;
pub mod fault_spin;
pub mod file_handle;
pub mod frame_pipe;
pub mod frames;
pub mod fuse_size;
pub mod heap;
pub mod launch;
pub mod lifeline;
pub mod loop_device;
pub mod maps;
pub mod measuring;
pub mod mounts;
pub mod network;
pub mod pagemap;
pub mod paths;
mod perf;
pub mod probe;
pub mod process_memory;
pub mod procfs;
pub mod ptrace;
pub mod rack_files;
pub mod restart;
pub mod scheduling;
pub mod seccomp;
pub mod shortage;
pub mod signal_queue;
pub mod socket;
pub mod socket_list;
pub mod spill_claim;
pub mod splice;
pub mod stand_in;
pub mod tripwire;
pub mod userfaultfd;
pub mod write_back;
