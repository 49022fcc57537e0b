//! The one way to keep a thread in a stop while the tracer serves others.
//!
//! A part that cannot let a thread go on parks it, with a reason. Once that reason no longer holds, the tracer handles the
//! same stop afresh. A parked thread that stops again has been killed, and is forgotten.

use std::collections::{BTreeMap, HashMap};

use sk_sys::ptrace::{Stop, Tracee};

use super::SpaceKey;

/// What a parked thread waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reason {
    /// The end of the layout call that is under way in this space.
    LayoutCall(SpaceKey),
    /// Room in the cache for one more child of this space.
    RoomForChild(SpaceKey),
    /// The end of a piece of a `process_vm_writev`, or of a shared file's change of size.
    RemoteWrite,
    /// The end of another thread's `F_ADD_SEALS`.
    Sealing,
    /// The delivery of a signal to this process, which is the thread's own, and the end of a freeze.
    Pause(Tracee),
    /// Another thread's taking of the signal that this one has put back.
    ReturnedSignal(Tracee, i32),
    /// The word of the debugger that has stopped this thread.
    Debugger(Tracee),
    /// Work that is done for this thread alone. The part that does it unparks the thread by name.
    OwnCall,
}

#[derive(Default)]
pub struct Parking {
    places: HashMap<Tracee, Place>,
    /// For each reason that has any, its threads by their tickets.
    queues: BTreeMap<Reason, BTreeMap<u64, Tracee>>,
    next_ticket: u64,
}

struct Place {
    reason: Reason,
    ticket: u64,
    stop: Stop,
}

impl Parking {
    pub fn park(&mut self, thread: Tracee, stop: Stop, reason: Reason) {
        self.unpark(thread);
        self.next_ticket += 1;
        self.places.insert(thread, Place { reason, ticket: self.next_ticket, stop });
        self.queues.entry(reason).or_default().insert(self.next_ticket, thread);
    }

    /// Returns the stop that the thread was parked in, if it was parked.
    pub fn unpark(&mut self, thread: Tracee) -> Option<Stop> {
        let Place { reason, ticket, stop } = self.places.remove(&thread)?;
        let queue = self.queues.get_mut(&reason).expect("a parked thread is in its reason's queue");
        queue.remove(&ticket);
        if queue.is_empty() {
            self.queues.remove(&reason);
        }
        Some(stop)
    }

    /// The thread that has waited longest for the first reason that no longer `holds`.
    pub fn first_free(&self, holds: impl Fn(Reason) -> bool) -> Option<Tracee> {
        self.queues.iter().find(|(reason, _)| !holds(**reason))?.1.values().next().copied()
    }

    /// The stop that the thread is in, if it is parked for this reason.
    pub fn stop_of(&self, thread: Tracee, reason: Reason) -> Option<Stop> {
        self.places.get(&thread).filter(|place| place.reason == reason).map(|place| place.stop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_go_on_in_order_of_arrival_once_their_own_reason_is_over() {
        let mut parking = Parking::default();
        for (id, reason) in [(3, Reason::Sealing), (2, Reason::RemoteWrite), (1, Reason::Sealing)] {
            parking.park(Tracee(id), Stop::Trapped, reason);
        }
        let holds = |reason| reason == Reason::RemoteWrite;
        for id in [3, 1] {
            assert_eq!(parking.first_free(holds), Some(Tracee(id)));
            assert_eq!(parking.unpark(Tracee(id)), Some(Stop::Trapped));
        }
        assert_eq!(parking.first_free(holds), None);
    }

    #[test]
    fn a_thread_is_parked_for_one_reason_at_a_time() {
        let mut parking = Parking::default();
        parking.park(Tracee(1), Stop::Trapped, Reason::Sealing);
        parking.park(Tracee(1), Stop::Syscall, Reason::RemoteWrite);
        assert_eq!(parking.first_free(|reason| reason == Reason::RemoteWrite), None);
        assert_eq!(parking.stop_of(Tracee(1), Reason::RemoteWrite), Some(Stop::Syscall));
    }
}
