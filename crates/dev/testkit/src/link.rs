//! Cuts the link between two live nodes, without touching the host's network.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::{Rack, Running, procfs, start};

/// Stands in front of one node, and can hold up all that one other node exchanges with it.
pub struct CuttableLink {
    switch: Arc<Switch>,
    _node: Running,
}

#[derive(Default)]
struct Switch {
    is_cut: AtomicBool,
    delay_ms: AtomicU64,
}

impl CuttableLink {
    /// Restarts `to`, which must be a node that others find through the manager's views.
    pub fn new(rack: &Rack, from: &str, to: &str) -> Self {
        let (from_pid, real_address) = (rack.pid(from), rack.node(to).address);
        let front = TcpListener::bind("127.0.0.1:0").unwrap();
        let arguments =
            format!("node {to} --address {} --listen {real_address}", front.local_addr().unwrap());
        let switch = Arc::<Switch>::default();
        let ours = switch.clone();
        thread::spawn(move || {
            // The relay stands for a wire, so it must not wait behind the nodes, which raise their own priority. The threads
            // below inherit this.
            _ = rustix::process::setpriority_process(None, -20);
            for caller in front.incoming().flatten() {
                let Ok(callee) = TcpStream::connect(&real_address) else { continue };
                let switch = switch.clone();
                // Finding the caller takes a while on a busy host, and the next connection must not wait for that.
                thread::spawn(move || {
                    let switch = if is_held_by(&caller, from_pid) { switch } else { Arc::default() };
                    relay(&caller, &callee, switch.clone());
                    relay(&callee, &caller, switch);
                });
            }
        });
        rack.kill(to);
        rack.wait_for_state(to, "down");
        let _node = start(&mut rack.command(&arguments));
        rack.wait_for_state(to, "up");
        Self { switch: ours, _node }
    }

    pub fn cut(&self) {
        self.switch.is_cut.store(true, Ordering::Relaxed);
    }

    /// Each way, and for each piece that passes.
    pub fn delay(&self, milliseconds: u64) {
        self.switch.delay_ms.store(milliseconds, Ordering::Relaxed);
    }

    pub fn heal(&self) {
        self.switch.is_cut.store(false, Ordering::Relaxed);
    }
}

fn relay(from: &TcpStream, to: &TcpStream, switch: Arc<Switch>) {
    let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
    let _ = to.set_nodelay(true);
    thread::spawn(move || {
        let mut buffer = vec![0; 1 << 18];
        loop {
            let length = from.read(&mut buffer).unwrap_or(0);
            thread::sleep(Duration::from_millis(switch.delay_ms.load(Ordering::Relaxed)));
            while switch.is_cut.load(Ordering::Relaxed) {
                thread::sleep(Duration::from_millis(20));
            }
            if length == 0 || to.write_all(&buffer[..length]).is_err() {
                return drop(to.shutdown(Shutdown::Both));
            }
        }
    });
}

/// Whether the other end of this connection belongs to that monitor, or to one of its shims.
///
/// It asks their sockets, since reading the host's table of connections can take longer than a node waits for an answer.
fn is_held_by(connection: &TcpStream, pid: u32) -> bool {
    let (Ok(theirs), Ok(ours)) = (connection.peer_addr(), connection.local_addr()) else { return false };
    let mut sockets = shims_of(pid).chain([pid]).flat_map(sockets_of);
    sockets
        .any(|it| it.local_addr().is_ok_and(|it| it == theirs) && it.peer_addr().is_ok_and(|it| it == ours))
}

/// Every ping is a connection, and [`procfs::shims`] would read every process of the host for each. On a busy host that made
/// the relay late, which brought more pings.
fn shims_of(monitor: u32) -> impl Iterator<Item = u32> {
    let threads = fs::read_dir(format!("/proc/{monitor}/task")).into_iter().flatten().flatten();
    let lists: String =
        threads.filter_map(|it| fs::read_to_string(it.path().join("children")).ok()).collect();
    let children: Vec<u32> = lists.split_whitespace().filter_map(|pid| pid.parse().ok()).collect();
    children.into_iter().filter(|&pid| procfs::name_of(pid) == "job-shim")
}

/// Copies of a process's sockets, of any kind. It has none if it has ended.
fn sockets_of(pid: u32) -> impl Iterator<Item = TcpStream> {
    let process = Pid::from_raw(pid as i32).and_then(|pid| pidfd_open(pid, PidfdFlags::empty()).ok());
    let descriptors = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    descriptors
        .filter(|it| fs::read_link(it.path()).is_ok_and(|it| it.to_string_lossy().starts_with("socket:")))
        .filter_map(move |it| {
            let number = it.file_name().to_str()?.parse().ok()?;
            pidfd_getfd(process.as_ref()?, number, PidfdGetfdFlags::empty()).ok().map(TcpStream::from)
        })
}
