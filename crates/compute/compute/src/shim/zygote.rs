//! The *zygote*: a small process of the monitor's that forks shims, which spares each an `exec`.
//!
//! It also outlives the monitor for a moment. A killed shim cannot finish dying while one of its threads waits for its own
//! `/dev/shm`, so somebody else must abort that mount's connection: the monitor, or after its death the zygote.
//!
//! Every shim and every job's pid 1 starts as a copy of this process. So it holds no secret, and draws no random number.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, Signal, pidfd_send_signal};
use serde::{Deserialize, Serialize};
use sk_protocol::config::RackConfig;
use sk_sys::lifeline::Lifeline;

use super::start::{self, Inherited};
use crate::control;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(30);
/// What shims get to die by themselves.
const DYING_TIME: Timespec = Timespec { tv_sec: 0, tv_nsec: 250_000_000 };

/// Each comes after two descriptors.
#[derive(Serialize, Deserialize)]
enum Request {
    /// The shim's socket to the monitor, and that of its job's pid 1. The answer is the shim's pid.
    Fork { cgroup: Option<PathBuf> },
    /// A shim's pidfd, and the file that aborts its `/dev/shm`.
    Guard,
}

/// The monitor's side. Use it only on the sandbox's thread, whose children the zygote and the shims are.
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
            control::send(socket, &Request::Fork { cgroup })?;
            control::receive::<Result<i32, String>>(socket)
        })?;
        Pid::from_raw(answer.map_err(io::Error::other)?).ok_or(io::ErrorKind::InvalidData.into())
    }

    pub fn guard(&mut self, pidfd: BorrowedFd<'_>, abort: BorrowedFd<'_>) -> io::Result<()> {
        self.converse(|socket| {
            control::send_descriptors(socket, &[pidfd, abort])?;
            control::send(socket, &Request::Guard)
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
        let process = Command::new("/proc/self/exe")
            .arg0("splitkernel")
            .arg("job-shim")
            .env_clear()
            .envs(std::env::vars_os().filter(|(name, _)| {
                name == "SPLITKERNEL_LOG" || sk_pager::STUDY_VARIABLES.iter().any(|it| name == it)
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

struct WatchedShim {
    pidfd: OwnedFd,
    abort: File,
}

/// `splitkernel job-shim`. Must be called before any thread is started.
pub fn job_shim() -> ! {
    let mut shims = Vec::new();
    let ending = serve(&mut shims);
    if let Ok(Some(inherited)) = ending {
        drop(shims);
        start::become_shim(inherited)
    }
    shims.iter().for_each(|shim| _ = pidfd_send_signal(&shim.pidfd, Signal::KILL));
    for mut shim in shims {
        _ = poll(&mut [PollFd::new(&shim.pidfd, PollFlags::IN)], Some(&DYING_TIME));
        _ = shim.abort.write(b"1");
    }
    std::process::exit(if ending.is_ok() { 0 } else { 125 })
}

/// Returns in each new shim, and with nothing in the zygote once the monitor is gone.
fn serve(shims: &mut Vec<WatchedShim>) -> anyhow::Result<Option<Inherited>> {
    let (lifeline, monitor) = take_standard_streams().inspect_err(|_| {
        eprintln!("splitkernel: job-shim is started by compute nodes; use `splitkernel run`")
    })?;
    // In the monitor's session, its death would send us `SIGHUP` if we were stopped just then. See _exit(2).
    rustix::process::setsid()?;
    rustix::thread::set_name(c"shim-zygote")?;
    let config: RackConfig = toml::from_str(&control::receive::<String>(&monitor)?)?;
    loop {
        let mut sources = [PollFd::new(&lifeline, PollFlags::IN), PollFd::new(&monitor, PollFlags::IN)];
        rustix::io::retry_on_intr(|| poll(&mut sources, None))?;
        // What the monitor sent before it died may be a shim to guard.
        if sources[1].revents().is_empty() {
            return Ok(None);
        }
        let Some([first, second]) = control::receive_descriptors(&monitor)? else { return Ok(None) };
        match control::receive(&monitor)? {
            Request::Guard => {
                shims.retain(|shim| {
                    poll(&mut [PollFd::new(&shim.pidfd, PollFlags::IN)], Some(&Timespec::default())) == Ok(0)
                });
                shims.push(WatchedShim { pidfd: first, abort: second.into() });
            }
            Request::Fork { cgroup } => match sk_sys::launch::fork_sibling_as_init().transpose() {
                None => {
                    return Ok(Some(Inherited {
                        monitor: first.into(),
                        inits_socket: second,
                        cgroup,
                        config,
                    }));
                }
                Some(forked) => control::send(&monitor, &forked.map_err(|error| error.to_string()))?,
            },
        }
    }
}

fn take_standard_streams() -> io::Result<(OwnedFd, UnixStream)> {
    let lifeline = io::stdin().as_fd().try_clone_to_owned()?;
    let socket = UnixStream::from(io::stdout().as_fd().try_clone_to_owned()?);
    socket.local_addr()?;
    rustix::stdio::dup2_stdin(File::open("/dev/null")?)?;
    rustix::stdio::dup2_stdout(File::options().write(true).open("/dev/null")?)?;
    Ok((lifeline, socket))
}
