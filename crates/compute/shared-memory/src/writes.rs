//! Hears of each `write` before it happens, to refuse it or to make room for it.
//!
//! A `write` only changes the kernel's page, as a store does, and sends us nothing. But first, under the file's lock, the
//! kernel asks whether the file has capabilities, which a write takes away. We answer when the write may go ahead. If it
//! may not, we claim that there are some, and refuse to take them away.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use fuser::{Errno, ReplyXattr};
use sk_cache::shared::Object;
use sk_cache::table::{PAGE, pages_of};

use crate::background::in_background;
use crate::caller::{Call, Extent};
use crate::seals::{AGAINST_WRITES, Seals};
use crate::volume::{Asked, Volume};

pub const CAPABILITY_ATTRIBUTE: &str = "security.capability";

const LOOK_INTERVAL: Duration = Duration::from_micros(50);
/// Room is made ahead for at most this share of the cache.
const SHARES: u64 = 4;

/// Answers the question about capabilities.
pub fn announce(volume: &Arc<Volume>, asked: Asked, reply: ReplyXattr) {
    match Call::of(asked.thread) {
        Some(call) if call.is_plain() || !call.is_write() => answer(volume, asked, &call, reply),
        mut call => {
            let volume = volume.clone();
            in_background("shm-write", move || {
                while call.is_none() {
                    call = Call::of(asked.thread);
                    std::thread::sleep(if call.is_none() { LOOK_INTERVAL } else { Duration::ZERO });
                }
                answer(&volume, asked, &call.expect("it has fallen asleep"), reply);
            });
        }
    }
}

fn answer(volume: &Volume, asked: Asked, call: &Call, reply: ReplyXattr) {
    if !call.is_write() {
        return reply.error(Errno::ENODATA);
    }
    let extent = call.extent(asked.ino);
    let (expected, is_all) = pages_to_expect(extent.as_ref(), volume.memory.cache_bytes() / PAGE / SHARES);
    let noted = volume.with_file(asked, |inode| {
        inode.writes.refusal = objection(inode.seals, extent.as_ref());
        inode.writes.refusal.map_or(Ok(()), Err)?;
        let was_unseen = std::mem::replace(&mut inode.writes.may_be_unseen, true);
        Ok((std::mem::replace(&mut inode.writes.expected, expected.clone()), was_unseen))
    });
    let Ok((object, (earlier, was_unseen))) = noted else { return reply.size(1) };
    if !was_unseen {
        volume.page_cache.forget_attributes(asked.ino);
    }
    if !is_all {
        volume.throttle.until_written(asked.ino, volume.memory.cache_bytes());
    }
    // The last write's pages may have been evicted before it filled them, and nothing would count them now.
    let (runs, reply) = (vec![earlier, expected], Box::new(move |_: &_| reply.error(Errno::ENODATA)));
    volume.ask(asked, reply, |objects, asker| objects.expect(object, runs, asker));
}

fn objection(seals: Seals, extent: Option<&Extent>) -> Option<Errno> {
    match extent {
        _ if seals.intersects(AGAINST_WRITES) => Some(Errno::EPERM),
        _ if seals.contains(Seals::GROW) && extent.is_none_or(|it| it.bytes.end > it.size) => {
            Some(Errno::EPERM)
        }
        Some(extent) if extent.bytes.end > Object::MOST_BYTES => Some(Errno::EFBIG),
        _ => None,
    }
}

/// Up to `most` indexes of the pages that the kernel will not read first, and whether that is all of them.
fn pages_to_expect(extent: Option<&Extent>, most: u64) -> (Range<u64>, bool) {
    let Some(Extent { bytes, is_exact, size }) = extent else { return (0..0, false) };
    let touched = pages_of(bytes);
    let is_read = |edge: u64| !edge.is_multiple_of(PAGE) && edge / PAGE * PAGE < *size;
    let start = touched.start + u64::from(is_read(bytes.start));
    let end = (touched.end - u64::from(is_read(bytes.end))).max(start);
    match end - start {
        pages if pages <= most => (start..end, true),
        _ => (start..start + if *is_exact { most } else { 0 }, false),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pages_that_a_write_covers_or_adds_are_expected() {
        let expected = |bytes, size| pages_to_expect(Some(&Extent { bytes, is_exact: true, size }), 8);
        assert_eq!(expected(1..3 * PAGE + 1, 9 * PAGE), (1..3, true));
        assert_eq!(expected(1..3 * PAGE + 1, 1), (1..4, true));
        assert_eq!(expected(1..2, 9), (1..1, true));
        assert_eq!(expected(0..1, 0), (0..1, true));
        assert_eq!(expected(0..9 * PAGE, 0), (0..8, false));
    }
}
