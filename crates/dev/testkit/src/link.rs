//! Cuts the link between two live nodes, without touching the host's network.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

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
            for caller in front.incoming().flatten() {
                let Ok(callee) = TcpStream::connect(&real_address) else { continue };
                let switch = if is_held_by(&caller, from_pid) { switch.clone() } else { Arc::default() };
                relay(&caller, &callee, switch.clone());
                relay(&callee, &caller, switch);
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

/// Whether the other end of this loopback connection belongs to that monitor, or to one of its shims. See proc_net(5).
fn is_held_by(connection: &TcpStream, pid: u32) -> bool {
    let (Ok(theirs), Ok(ours)) = (connection.peer_addr(), connection.local_addr()) else { return false };
    let ends = format!("0100007F:{:04X} 0100007F:{:04X}", theirs.port(), ours.port());
    let table = fs::read_to_string("/proc/net/tcp").unwrap();
    let inodes =
        table.lines().filter(|row| row.contains(&ends)).filter_map(|row| row.split_whitespace().nth(9));
    let sockets: Vec<_> = inodes.map(|inode| format!("socket:[{inode}]")).collect();
    let holders = procfs::shims(pid).into_iter().chain([pid]);
    let descriptors = holders.flat_map(|pid| fs::read_dir(format!("/proc/{pid}/fd"))).flatten().flatten();
    let mut targets = descriptors.filter_map(|descriptor| fs::read_link(descriptor.path()).ok());
    targets.any(|target| sockets.iter().any(|socket| target.as_os_str() == socket.as_str()))
}
