//! Lets a thread that moves many pages answer demand reads in between, so that those wait for a few pages at most.

use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant};

/// Work is cut into small slices for this long after something urgent came. Small slices take more system calls.
const ALERT_TIME: Duration = Duration::from_micros(500);

type Serve = Box<dyn FnMut() -> bool>;

thread_local! {
    static SERVE: RefCell<Option<Serve>> = const { RefCell::new(None) };
    static LAST_SERVED: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Gives the calling thread its urgent work. `serve` does a little of it, and says whether there was any.
pub fn assign(serve: impl FnMut() -> bool + 'static) {
    SERVE.set(Some(Box::new(serve)));
}

/// Does a little of this thread's urgent work, unless that is the caller. The caller must hold no lock that it needs.
pub fn serve() -> bool {
    let has_served =
        SERVE.with(|serve| serve.try_borrow_mut().is_ok_and(|mut it| it.as_mut().is_some_and(|it| it())));
    if has_served {
        LAST_SERVED.set(Some(Instant::now()));
    }
    has_served
}

/// Whether more is likely to come, so that [`serve`] should be called often.
pub fn is_expected() -> bool {
    LAST_SERVED.get().is_some_and(|last| last.elapsed() < ALERT_TIME)
}
