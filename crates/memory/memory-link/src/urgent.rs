//! Lets a thread that moves many pages answer demand reads in between, so that those wait for one packet's pages at most.

use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant};

/// The most that a thread with urgent work moves between two calls of [`serve`]. With a header they fit one packet of 64 KiB.
pub const SLICE_PAGES: usize = 15;
/// More is expected for this long after something most urgent came.
const ALERT_TIME: Duration = Duration::from_micros(500);

/// A look that finds nothing still costs a system call. So after one, [`serve`] leaves that work alone for a while: briefly
/// for the most urgent, and longer for the rest.
const RESTS: [Duration; 2] = [Duration::from_micros(3), Duration::from_micros(20)];

/// Does a little urgent work, and says whether there was any.
pub type Server = Box<dyn FnMut() -> bool>;

struct Duty {
    server: Server,
    rest: Duration,
    rests_until: Option<Instant>,
}

thread_local! {
    static DUTIES: RefCell<Vec<RefCell<Duty>>> = const { RefCell::new(Vec::new()) };
    static LAST_SERVED: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Gives the calling thread its urgent work, the most urgent first.
pub fn assign(servers: impl IntoIterator<Item = Server>) {
    let duty = |(rank, server): (usize, _)| Duty { server, rest: RESTS[rank.min(1)], rests_until: None };
    DUTIES.set(servers.into_iter().enumerate().map(duty).map(RefCell::new).collect());
}

/// Does a little of the work that is more urgent than the caller. The caller must hold no lock that it needs.
pub fn serve() -> bool {
    serve_duties(false)
}

/// The same, with no rests. If it returns false, there was no such work.
pub fn serve_all() -> bool {
    serve_duties(true)
}

fn serve_duties(is_thorough: bool) -> bool {
    DUTIES.with_borrow(|duties| {
        let (mut has_served, mut now) = (false, None);
        for (rank, mut duty) in duties.iter().map_while(|it| it.try_borrow_mut().ok()).enumerate() {
            let now = *now.get_or_insert_with(Instant::now);
            if !is_thorough && duty.rests_until.is_some_and(|end| now < end) {
                continue;
            }
            let had_work = (duty.server)();
            duty.rests_until = (!had_work).then(|| now + duty.rest);
            if had_work && rank == 0 {
                LAST_SERVED.set(Some(now));
            }
            has_served |= had_work;
        }
        has_served
    })
}

/// Whether this thread must move pages in slices of [`SLICE_PAGES`].
pub fn is_assigned() -> bool {
    DUTIES.with_borrow(|duties| !duties.is_empty())
}

/// Whether more is likely to come, so that still smaller slices are worth their system calls.
pub fn is_expected() -> bool {
    LAST_SERVED.get().is_some_and(|last| last.elapsed() < ALERT_TIME)
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use super::*;

    #[test]
    fn a_look_that_found_nothing_is_repeated_only_after_a_rest_or_on_request() {
        const CALLS: u32 = 1000;
        let looks = Rc::new(Cell::new(0));
        let counted = looks.clone();
        assign([Box::new(move || counted.replace(counted.get() + 1) == u32::MAX) as Server]);
        let began = Instant::now();
        assert!((0..CALLS).all(|_| !serve()));
        assert!(RESTS[0] * (looks.take() - 1) <= began.elapsed());
        assert!((0..CALLS).all(|_| !serve_all()));
        assert_eq!(looks.get(), CALLS);
    }

    #[test]
    fn urgent_work_gives_way_only_to_more_urgent_work() {
        let order = Rc::new(RefCell::new(String::new()));
        assign(['a', 'b'].map(|name| {
            let order = order.clone();
            Box::new(move || {
                order.borrow_mut().push(name);
                serve();
                true
            }) as Server
        }));
        assert!(serve());
        assert_eq!(*order.borrow(), "aba");
    }
}
