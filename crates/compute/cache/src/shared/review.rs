//! Ends the waits that could be deadlocks, since we cannot see which of the kernel's locks a thread holds.

use std::time::{Duration, Instant};

use super::request::{Obstacle, Request, Work};
use super::state::{Guarded, State};
use crate::cache::Cache;
use crate::host::Purpose;
use crate::reclaim::Reclaimer;

/// Evicting private memory can need a lock that the asker holds. After this long, shared pages make the room.
const ROOM_TIMEOUT: Duration = Duration::from_millis(20);
/// And after this long a request goes over the limit in any case, unless the memory nodes are what it waits for.
const LONGEST_ROOM_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) fn review(cache: &Cache, reclaimer: &Reclaimer, guarded: &Guarded, now: Instant) {
    let waited = |request: &Request| now.saturating_duration_since(request.asker.since);
    let may_lack_room =
        |obstacle: &Obstacle, request: &Request| obstacle.page().is_some() && !request.asker.is_urgent;
    let is_stuck = guarded.with(|State { held, waiting, .. }| {
        held.invalidations.current(Purpose::Eviction).is_none()
            && cache.is_short_of_room()
            && waiting.iter().any(|(obstacle, it)| may_lack_room(obstacle, it) && waited(it) > ROOM_TIMEOUT)
    });
    let has_no_victims = is_stuck && !reclaimer.evict_shared(cache);
    let timeout = if has_no_victims { ROOM_TIMEOUT } else { LONGEST_ROOM_TIMEOUT };
    // Pages that go over can be evicted in their turn, so one request at a time is enough.
    let mut may_go_over = !cache.store.is_writing();
    guarded.with(|state| {
        for (obstacle, mut request) in std::mem::take(&mut state.waiting) {
            let (waited, may_lack_room) = (waited(&request), may_lack_room(&obstacle, &request));
            // Write-backs that wait take the kernel's slots, which an eviction may need.
            let is_write_back = matches!(&request.work, Work::Write(write) if write.is_write_back);
            let timeout = if is_write_back { ROOM_TIMEOUT } else { timeout };
            let is_over = match obstacle {
                Obstacle::Operations => true,
                _ if may_lack_room && waited > timeout && std::mem::take(&mut may_go_over) => {
                    request.asker.is_urgent = true;
                    true
                }
                _ => false,
            };
            if is_over { state.ready.push_back(request) } else { state.waiting.push((obstacle, request)) }
        }
    });
}
