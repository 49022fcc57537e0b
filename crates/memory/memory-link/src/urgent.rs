//! Lets a thread that moves many pages answer demand reads in between, so that those wait for one packet's pages at most.

use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant};

/// The most that a thread with urgent work moves between two calls of [`serve`]. With a header they fit one packet of 64 KiB.
pub const SLICE_PAGES: usize = 15;
/// More is expected for this long after something most urgent came.
const ALERT_TIME: Duration = Duration::from_micros(500);

/// Does a little urgent work, and says whether there was any.
pub type Server = Box<dyn FnMut() -> bool>;

thread_local! {
    static SERVERS: RefCell<Vec<RefCell<Server>>> = const { RefCell::new(Vec::new()) };
    static LAST_SERVED: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Gives the calling thread its urgent work, the most urgent first.
pub fn assign(servers: impl IntoIterator<Item = Server>) {
    SERVERS.set(servers.into_iter().map(RefCell::new).collect());
}

/// Does a little of the work that is more urgent than the caller. The caller must hold no lock that it needs.
pub fn serve() -> bool {
    SERVERS.with_borrow(|servers| {
        let mut has_served = false;
        for (rank, mut server) in servers.iter().map_while(|it| it.try_borrow_mut().ok()).enumerate() {
            has_served |= server();
            if has_served && rank == 0 {
                LAST_SERVED.set(Some(Instant::now()));
            }
        }
        has_served
    })
}

/// Whether this thread must move pages in slices of [`SLICE_PAGES`].
pub fn is_assigned() -> bool {
    SERVERS.with_borrow(|servers| !servers.is_empty())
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
