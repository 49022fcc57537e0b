//! The threads that read a job's faults and serve them.

use std::io;
use std::mem::MaybeUninit;
use std::sync::Arc;

use rustix::event::epoll;
use sk_memory_client::Urgency;
use sk_protocol::page::SpaceId;
use sk_sys::userfaultfd::Event;

use crate::fill::Filler;
use crate::job::{Inbox, Job};
use crate::process::Process;
use crate::{KillReason, space};

pub fn start(job: &Arc<Job>, inbox: &Arc<Inbox>) -> io::Result<()> {
    for _ in 0..job.cpu_count.max(2) {
        let inbox = inbox.clone();
        job.spawn("faults", move |job| {
            job.node
                .with_reader(Urgency::Demand, |reader| serve(&job, &inbox, &mut Filler::new(&job, reader)));
        })?;
    }
    Ok(())
}

fn serve(job: &Arc<Job>, inbox: &Inbox, filler: &mut Filler) {
    loop {
        let mut events = [MaybeUninit::uninit()];
        let Ok(([event], _)) = epoll::wait(&inbox.epoll, &mut events, None) else { continue };
        if event.data.u64() == Inbox::STOP {
            return;
        }
        let process =
            job.state.lock().spaces.get(&SpaceId(event.data.u64())).map(|space| space.process.clone());
        if let Some(Err(error)) = process.map(|process| serve_one(job, &process, filler)) {
            job.kill(KillReason::Supervision(format!("its page faults could not be read: {error}")));
        }
    }
}

fn serve_one(job: &Arc<Job>, process: &Arc<Process>, filler: &mut Filler) -> io::Result<()> {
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
        Some(Event::Fault(fault)) => filler.serve(process, fault, alone.is_some()),
        Some(Event::Fork(child)) => {
            space::add_child(job, process, child)?;
            alone.iter_mut().for_each(|forking| **forking = false);
        }
        // The supervisor says what moved. The event is wanted only because it keeps the mapping registered.
        Some(Event::Remap) | None => {}
    }
    Ok(())
}
