//! Starts the *zygote*, which is a small process that forks shims, and gives it its orders.

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::Duration;

use rustix::process::Pid;
use sk_protocol::study::STUDY_VARIABLES;
use sk_sys::lifeline::Lifeline;

use super::messages::ToZygote;
use crate::control;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(30);

/// Use it only on the sandbox's thread, whose children the zygote and the shims are.
pub struct Zygote {
    /// The rack's file, without its nodes.
    config: String,
    running: Option<Running>,
}

struct Running {
    process: Child,
    socket: UnixStream,
    _lifeline: Lifeline,
}

impl Zygote {
    pub fn new(config: String) -> Self {
        Self { config, running: None }
    }

    /// The shim is our own child, and pid 1 of a new namespace.
    pub fn fork_shim(&mut self, sockets: [BorrowedFd<'_>; 2], cgroup: Option<PathBuf>) -> io::Result<Pid> {
        let answer = self.converse(|socket| {
            control::send_descriptors(socket, &sockets)?;
            control::send(socket, &ToZygote::Fork { cgroup })?;
            control::receive::<Result<i32, String>>(socket)
        })?;
        Pid::from_raw(answer.map_err(io::Error::other)?).ok_or(io::ErrorKind::InvalidData.into())
    }

    pub fn guard(&mut self, pidfd: BorrowedFd<'_>, abort: BorrowedFd<'_>) -> io::Result<()> {
        self.converse(|socket| {
            control::send_descriptors(socket, &[pidfd, abort])?;
            control::send(socket, &ToZygote::Guard)
        })
    }

    /// A zygote that fails is replaced at the next request.
    fn converse<T>(&mut self, talk: impl FnOnce(&UnixStream) -> io::Result<T>) -> io::Result<T> {
        let running = self.running.take().map_or_else(|| Running::start(&self.config), Ok)?;
        let outcome = talk(&running.socket);
        self.running = outcome.is_ok().then_some(running);
        outcome
    }
}

impl Running {
    fn start(config: &str) -> io::Result<Self> {
        let ((socket, its_socket), (_lifeline, far_end)) = (UnixStream::pair()?, Lifeline::new()?);
        socket.set_read_timeout(Some(ANSWER_TIMEOUT))?;
        socket.set_write_timeout(Some(ANSWER_TIMEOUT))?;
        let process =
            Command::new("/proc/self/exe")
                .arg0("splitkernel")
                .arg("job-shim")
                .env_clear()
                .envs(std::env::vars_os().filter(|(name, _)| {
                    name == "SPLITKERNEL_LOG" || STUDY_VARIABLES.iter().any(|it| name == it)
                }))
                .stdin(far_end)
                .stdout(OwnedFd::from(its_socket))
                .spawn()?;
        let running = Self { process, socket, _lifeline };
        control::send(&running.socket, &config).map(|()| running)
    }
}

impl Drop for Running {
    /// It must be dead before the lifeline closes, which it would take for our death.
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
