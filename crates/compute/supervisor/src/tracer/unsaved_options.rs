//! Notes the sockets that are given an option which is not among the [known ones](crate::socket_options).

use rustix::net::{AddressFamily, SocketType, sockopt};
use sk_sys::ptrace::Tracee;

use crate::job::Job;

const MOST_NOTED_SOCKETS: usize = 4096;

/// For a thread that is about to set such an option.
pub fn note(job: &Job, thread: Tracee, descriptor: i32, option: [i32; 2]) {
    let Ok(socket) = thread.descriptor(descriptor) else { return };
    let is_unix = sockopt::socket_domain(&socket) == Ok(AddressFamily::UNIX);
    // Any other socket is refused for its kind, and only while it is open.
    if !is_unix && sockopt::socket_type(&socket) != Ok(SocketType::STREAM) {
        return;
    }
    // A TCP listener passes its options on to connections, which can outlast it.
    let may_pass_it_on = !is_unix && rustix::net::getpeername(&socket).is_err();
    let mut noted = job.unsaved_options.borrow_mut();
    match rustix::fs::fstat(&socket) {
        Ok(found) if !may_pass_it_on && noted.len() < MOST_NOTED_SOCKETS => {
            _ = noted.insert(found.st_ino, option)
        }
        _ => job.note_unsaved("a socket option that cannot be saved, such as a filter"),
    }
}
