//! What a recording keeps of a job, so that it can be replayed through other policies and caches.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use sk_protocol::page::SpaceId;

use crate::table::Page;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    Adopted,
    Forked(SpaceId),
    Closed,
    Mapped(Range<Page>),
    Unmapped(Range<Page>),
    Discarded(Range<Page>),
    Moved(Range<Page>, Page),
    /// A thread used a page that was absent. `site` is the instruction and the offset in the page, if we know them.
    Missed {
        thread: u32,
        page: Page,
        site: Option<(u64, u16)>,
    },
    /// Runahead expects a thread to use these absent pages next.
    Predicted {
        thread: u32,
        pages: Vec<Page>,
    },
    /// These pages left the cache changed.
    Changed(Vec<Page>),
}
