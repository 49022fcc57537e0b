//! The threads that read a job's faults and serve them.
//!
//! Occasional faults wake a *sleeper*. That crosses CPUs twice, which costs several times what the fetch does,
//! so while faults are frequent the sleepers hand over to a *poller* on each of the job's CPUs.

mod pollers;
mod sleeper;

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use rustix::event::{EventfdFlags, Timespec, epoll, eventfd};
use sk_protocol::page::SpaceId;
use sk_sys::userfaultfd::{Event, Fault};

use self::pollers::Pollers;
use crate::fill::Filler;
use crate::job::Job;
use crate::process::Process;
use crate::{KillReason, space};

/// Where a job's handlers look for work: every space's userfaultfd, and the order to stop.
pub struct Inbox {
    epoll: OwnedFd,
    stop: OwnedFd,
    pollers: Pollers,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mail {
    From(SpaceId),
    Stop,
}

const STOP: u64 = u64::MAX;

impl Inbox {
    /// Starts the job's handlers.
    pub fn open(job: &Arc<Job>) -> io::Result<Arc<Self>> {
        let (epoll, stop) = (epoll::create(epoll::CreateFlags::CLOEXEC)?, eventfd(0, EventfdFlags::CLOEXEC)?);
        epoll::add(&epoll, &stop, epoll::EventData::new_u64(STOP), epoll::EventFlags::IN)?;
        let inbox = Arc::new(Self { epoll, stop, pollers: Pollers::new(job) });
        sleeper::start(job, &inbox).inspect_err(|_| inbox.close())?;
        Ok(inbox)
    }

    pub fn add(&self, process: &Process) -> io::Result<()> {
        let key = epoll::EventData::new_u64(process.id.0);
        Ok(epoll::add(&self.epoll, &process.uffd, key, epoll::EventFlags::IN)?)
    }

    pub fn remove(&self, process: &Process) {
        let _ = epoll::delete(&self.epoll, &process.uffd);
    }

    pub fn close(&self) {
        rustix::io::write(&self.stop, &1u64.to_ne_bytes()).expect("an eventfd can be written");
        self.pollers.dismiss();
    }

    fn check(&self, wait: bool) -> Option<Mail> {
        let mut events = [MaybeUninit::uninit()];
        let timeout = Timespec { tv_sec: 0, tv_nsec: 0 };
        let ([event], _) = epoll::wait(&self.epoll, &mut events, (!wait).then_some(&timeout)).ok()? else {
            return None;
        };
        Some(if event.data.u64() == STOP { Mail::Stop } else { Mail::From(SpaceId(event.data.u64())) })
    }
}

fn process_of(job: &Job, id: SpaceId) -> Option<Arc<Process>> {
    job.lock_urgently().spaces.get(&id).map(|space| space.process.clone())
}

/// Deals with one event of a space, and says whether there was one. `divert` may take a fault to serve later.
fn serve(
    job: &Arc<Job>,
    process: &Arc<Process>,
    filler: &mut Filler,
    divert: impl FnOnce(Fault) -> bool,
) -> bool {
    serve_one(job, process, filler, divert).unwrap_or_else(|error| {
        job.kill(KillReason::Supervision(format!("its page faults could not be read: {error}")));
        false
    })
}

fn serve_one(
    job: &Arc<Job>,
    process: &Arc<Process>,
    filler: &mut Filler,
    divert: impl FnOnce(Fault) -> bool,
) -> io::Result<bool> {
    let forking = process.forking.read();
    let (event, mut alone) = if *forking {
        drop(forking);
        let alone = process.forking.write();
        (process.uffd.next_event()?, Some(alone))
    } else {
        let event = process.uffd.next_event()?;
        drop(forking);
        (event, None)
    };
    match event {
        Some(Event::Fault(fault)) => {
            if alone.is_some() || !divert(fault) {
                filler.serve(process, fault, alone.is_some());
            }
        }
        Some(Event::Fork(child)) => {
            space::add_child(job, process, child)?;
            alone.iter_mut().for_each(|forking| **forking = false);
        }
        // The supervisor says what moved. The event is wanted only because it keeps the mapping registered.
        Some(Event::Remap) => {}
        None => return Ok(false),
    }
    Ok(true)
}
