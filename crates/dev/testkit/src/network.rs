//! Gives the calling thread, and all that it starts, a network in which 127.0.0.1 is as far away as another machine.
//!
//! Every packet leaves by a TUN device, and a thread of ours puts it back in. That needs no netem, which many
//! kernels lack, and holds a packet to within a microsecond.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{Read, Write};
use std::ops::RangeInclusive;
use std::process::Command;
use std::time::{Duration, Instant};

use sk_test_sys::tunnel::{self, HEADER_BYTES};

const DEVICE: &str = "wire";
const MAX_PACKET_BYTES: usize = HEADER_BYTES + (1 << 16);
const MAX_HELD_PACKETS: usize = 1024;

/// A network with nothing but its own loopback, in which the kernel gives out only these ports.
pub fn enter_with_ports(ports: RangeInclusive<u16>) {
    tunnel::unshare_network().unwrap();
    let (first, last) = ports.into_inner();
    let script = format!("ip link set lo up; echo {first} {last} > /proc/sys/net/ipv4/ip_local_port_range");
    crate::finish(Command::new("sh").args(["-ec", &script])).succeeded();
}

/// Shows `copies` every IP packet, and delivers it that many times.
pub fn enter_faulty(mtu: u16, mut copies: impl FnMut(&[u8]) -> usize + Send + 'static) {
    let mut queue = enter(mtu, 1, false).remove(0);
    std::thread::spawn(move || {
        let mut packet = vec![0; MAX_PACKET_BYTES];
        loop {
            let length = queue.read(&mut packet).unwrap();
            for _ in 0..copies(&packet[HEADER_BYTES..length]) {
                let _ = queue.write(&packet[..length]);
            }
        }
    });
}

/// Holds every packet for `delay`. A thread spins on each of `cpus`, and the connections are shared among them.
pub fn enter_slow(mtu: u16, delay: Duration, cpus: Vec<usize>) {
    for (queue, cpu) in enter(mtu, cpus.len(), true).into_iter().zip(cpus) {
        std::thread::spawn(move || {
            sk_sys::cpus::confine_to([cpu]).unwrap();
            hold_packets(queue, delay);
        });
    }
}

fn hold_packets(mut queue: File, delay: Duration) {
    rustix::io::ioctl_fionbio(&queue, true).unwrap();
    let (mut held, mut spare) = (VecDeque::<(Instant, Vec<u8>, usize)>::new(), Vec::new());
    loop {
        while let Some((_, packet, length)) = held.pop_front_if(|(due, ..)| *due <= Instant::now()) {
            let _ = queue.write(&packet[..length]);
            spare.push(packet);
        }
        if held.len() < MAX_HELD_PACKETS {
            let mut packet = spare.pop().unwrap_or_else(|| vec![0; MAX_PACKET_BYTES]);
            match queue.read(&mut packet) {
                Ok(length) => held.push_back((Instant::now() + delay, packet, length)),
                Err(_) => spare.push(packet),
            }
        }
    }
}

fn enter(mtu: u16, queues: usize, offload: bool) -> Vec<File> {
    tunnel::unshare_network().unwrap();
    let queues = (0..queues).map(|_| tunnel::open_queue(DEVICE, offload).unwrap()).collect();
    // Our own addresses count as local only for packets that have been through the device.
    let script = format!(
        "cd /proc/sys/net/ipv4/conf
         echo 1 > {DEVICE}/route_localnet; echo 1 > {DEVICE}/accept_local
         echo 0 > {DEVICE}/rp_filter; echo 0 > all/rp_filter
         ip link set lo up
         ip link set {DEVICE} up mtu {mtu} txqueuelen 10000
         ip route add 127.0.0.0/8 dev {DEVICE} src 127.0.0.1 table 100
         ip rule add priority 10 iif {DEVICE} lookup local
         ip rule add priority 20 lookup 100
         ip rule delete priority 0"
    );
    crate::finish(Command::new("sh").args(["-ec", &script])).succeeded();
    queues
}
