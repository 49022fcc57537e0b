//! Has the kernel kill a child's process group when this process dies, before the child can see its input end.
//!
//! Two connected sockets each send `SIGKILL` when the other closes (`O_ASYNC` in fcntl(2)). A copy of the input's write
//! end is in flight between them, and a closing socket signals its peer before it drops what is in flight.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::net::{RecvFlags, SendAncillaryBuffer, SendAncillaryMessage, SendFlags};

/// From `asm-generic/fcntl.h`.
const F_SETSIG: i32 = 10;

/// Dropping it kills the group too.
pub struct Tripwire([UnixStream; 2]);

impl Tripwire {
    /// `command` must start a process group, and be spawned once, while this lives. `input` is a pipe's write end, which
    /// stays open until [`Self::release_input`].
    pub fn for_child(command: &mut Command, input: Option<BorrowedFd<'_>>) -> io::Result<Self> {
        let ends = <[UnixStream; 2]>::from(UnixStream::pair()?);
        if let Some(input) = input {
            let (mut space, input) = ([MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))], [input]);
            let mut rights = SendAncillaryBuffer::new(&mut space);
            assert!(rights.push(SendAncillaryMessage::ScmRights(&input)));
            rustix::net::sendmsg(&ends[0], &[IoSlice::new(&[0])], &mut rights, SendFlags::empty())?;
        }
        let descriptors = ends.each_ref().map(AsRawFd::as_raw_fd);
        // The child does it, since it has the sockets until its `exec`, and we may die at any moment.
        let arm = move || {
            let group = -rustix::process::getpid().as_raw_pid();
            let settings =
                [(libc::F_SETOWN, group), (F_SETSIG, libc::SIGKILL), (libc::F_SETFL, libc::O_ASYNC)];
            for descriptor in descriptors {
                for (setting, value) in settings {
                    // SAFETY: these calls take no pointers.
                    if unsafe { libc::fcntl(descriptor, setting, value) } < 0 {
                        return Err(io::Error::last_os_error());
                    }
                }
            }
            Ok(())
        };
        // SAFETY: `arm` only makes system calls, and takes no lock and no memory.
        unsafe { command.pre_exec(arm) };
        Ok(Self(ends))
    }

    /// The input ends once its other write ends are closed too.
    pub fn release_input(&self) {
        // With no room for the descriptor, the kernel closes it.
        _ = rustix::net::recv(&self.0[1], &mut [0], RecvFlags::DONTWAIT);
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;
    use std::os::unix::process::ExitStatusExt;
    use std::process::{Child, Stdio};

    use super::*;

    fn reader() -> (Tripwire, Child) {
        let ((input, writer), mut command) = (io::pipe().unwrap(), Command::new("sh"));
        command.args(["-c", "cat; echo ended"]).process_group(0).stdin(input).stdout(Stdio::piped());
        (Tripwire::for_child(&mut command, Some(writer.as_fd())).unwrap(), command.spawn().unwrap())
    }

    #[test]
    fn a_child_sees_its_input_end_only_if_that_was_released() {
        let (tripwire, child) = reader();
        tripwire.release_input();
        assert_eq!(child.wait_with_output().unwrap().stdout, b"ended\n");

        let (tripwire, child) = reader();
        drop(tripwire);
        let output = child.wait_with_output().unwrap();
        assert_eq!((output.status.signal(), &output.stdout[..]), (Some(libc::SIGKILL), &b""[..]));
    }
}
