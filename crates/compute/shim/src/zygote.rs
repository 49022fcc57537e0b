//! The *zygote*: a small process of the monitor's that forks shims, which spares each an `exec`.
//!
//! It also outlives the monitor for a moment. A killed shim cannot finish dying while one of its threads waits for its own
//! `/dev/shm`, so somebody else must abort that mount's connection: the monitor, or after its death the zygote.
//!
//! Every shim and every job's pid 1 starts as a copy of this process. So it holds no secret, and draws no random number.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Signal, pidfd_send_signal};
use sk_protocol::config::RackConfig;

use crate::control;
use crate::messages::ToZygote;
use crate::start::{self, Inherited};

/// What shims get to die by themselves.
const DYING_TIME: Timespec = Timespec { tv_sec: 0, tv_nsec: 250_000_000 };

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
            ToZygote::Guard => {
                shims.retain(|shim| {
                    poll(&mut [PollFd::new(&shim.pidfd, PollFlags::IN)], Some(&Timespec::default())) == Ok(0)
                });
                shims.push(WatchedShim { pidfd: first, abort: second.into() });
            }
            ToZygote::Fork { cgroup } => match sk_sys::launch::fork_sibling_as_init().transpose() {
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
