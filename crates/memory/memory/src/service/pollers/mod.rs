//! The threads that answer reads, take writes and pass on acknowledgements.
//!
//! Waking a sleeping CPU takes longer than a whole read, and the sender's CPU would pay for it. So after any request one
//! thread of a *crew* keeps polling for a while. Under a flood more poll beside it, for as long as they are kept busy.
//!
//! A node with two CPUs or more has a crew for demand reads, and another for the rest. One with fewer has a single crew,
//! since pollers that share a CPU wait for each other. That crew puts other work down for demand reads, by datagram or by
//! TCP, after each packet's worth of pages.
//! No poller waits for the disk, or applies a change that may take long.

mod pace;
mod permits;

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, poll};
use sk_memory_link::Reactor;
use sk_memory_link::urgent::{self, Server};
use tokio::runtime::Handle;

use self::pace::Pace;
use self::permits::Permits;
use super::reads::Port;

const SPIN: Duration = Duration::from_millis(3);
/// Beyond this, waiting for the others to yield takes longer than being woken.
const MOST_SPINNERS_A_CPU: usize = 2;
/// Of the crew for demand reads, and of the other.
const MOST_THREADS: [usize; 2] = [4, 8];
/// A short time slice lets a woken thread run at once on a busy CPU.
const SLICE: Duration = Duration::from_micros(100);

pub struct Pollers {
    /// This node's part of the CPUs.
    cpus: usize,
    spin: Duration,
    is_beside_jobs: bool,
    pub demand: Arc<Reactor>,
    /// For prefetches and changes.
    pub bulk: Arc<Reactor>,
}

impl Pollers {
    /// `sharers` is the number of memory nodes that use the same CPUs, this one included.
    pub fn new(sharers: usize, is_beside_jobs: bool) -> io::Result<Self> {
        let all_cpus = std::thread::available_parallelism()?.get();
        let (cpus, demand, bulk) = (all_cpus / sharers, Reactor::new()?, Reactor::new()?);
        // Jobs' pagers poll in the idle class, and so get no time on a CPU that has one of our spinners.
        let most_spinners = if is_beside_jobs { (all_cpus - 1) / 2 } else { MOST_SPINNERS_A_CPU * all_cpus };
        let may_spin = all_cpus > 1 && sharers <= most_spinners;
        Ok(Self { cpus, spin: if may_spin { SPIN } else { Duration::ZERO }, is_beside_jobs, demand, bulk })
    }

    /// Takes the ports for demand reads and for prefetches.
    pub fn start(&self, [demand, prefetch]: [Arc<Port>; 2]) -> io::Result<()> {
        let demand = Work { port: demand, reactor: self.demand.clone() };
        let bulk = Work { port: prefetch, reactor: self.bulk.clone() };
        let start = |name, usual, urgent, threads| {
            Crew {
                usual,
                urgent,
                permits: Permits::new(threads),
                spin: self.spin,
                is_beside_jobs: self.is_beside_jobs,
            }
            .start(name, threads)
        };
        if self.cpus < 2 {
            return start("poller", bulk, Some(demand), 1);
        }
        let [for_demand, for_bulk] = MOST_THREADS.map(|most| most.min(self.cpus / 2));
        start("poller-demand", demand, None, for_demand)?;
        start("poller-bulk", bulk, None, for_bulk)
    }
}

/// The datagrams and the links of one urgency.
struct Work {
    port: Arc<Port>,
    reactor: Arc<Reactor>,
}

impl Work {
    fn servers(&self) -> [Server; 2] {
        let reactor = self.reactor.clone();
        [Box::new(self.port.server()), Box::new(move || reactor.turn())]
    }
}

struct Crew {
    usual: Work,
    /// What interrupts the usual work.
    urgent: Option<Work>,
    /// A thread needs one to poll.
    permits: Permits,
    spin: Duration,
    is_beside_jobs: bool,
}

impl Crew {
    fn start(self, name: &str, threads: usize) -> io::Result<()> {
        let crew = Arc::new(self);
        for _ in 0..threads {
            let (crew, runtime) = (crew.clone(), Handle::current());
            std::thread::Builder::new().name(name.into()).spawn(move || {
                let _timers = runtime.enter();
                crew.work()
            })?;
        }
        Ok(())
    }

    fn work(&self) {
        let _ = sk_sys::scheduling::set_slice(0, SLICE);
        urgent::assign(self.urgent.iter().flat_map(Work::servers));
        let [mut datagrams, mut links] = self.usual.servers();
        let (mut permit, mut pace) = (None, Pace::new(self.spin, self.is_beside_jobs));
        let mut step = || (urgent::serve() | datagrams() | links()) || urgent::serve_all();
        loop {
            let held = permit.unwrap_or_else(|| {
                self.usual.reactor.leave();
                self.permits.take()
            });
            let began: Instant = pace.next(&mut step, || self.sleep());
            if pace.take_flood() {
                self.permits.add();
            }
            permit = held.keep_if_needed(began, began.elapsed());
        }
    }

    fn sleep(&self) {
        let all = self.urgent.iter().chain([&self.usual]);
        let files = all.flat_map(|work| [work.port.socket.as_fd(), work.reactor.as_fd()]);
        let files = files.map(|file| PollFd::from_borrowed_fd(file, PollFlags::IN));
        // Whatever ends the wait, the next step finds out where things stand.
        let _ = poll(&mut files.collect::<Vec<_>>(), None);
    }
}
