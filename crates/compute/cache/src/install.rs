//! Puts a fill's pages into their process, records which of them came, and decides which waiters go on.

use std::io::ErrorKind;

use sk_protocol::page::PAGE_BYTES;

use crate::cache::Cache;
use crate::process::{Piece, Process, Stop};
use crate::shard::{Parked, Part};
use crate::space::{AddressSpace, Space, Waiter};
use crate::table::{Entry, Page, STRIPE, region_pages};

/// What did not go as planned in an install.
#[derive(Default)]
pub(crate) struct Outcome {
    pub missing: Vec<Page>,
    /// The kernel had them already. What it has is newer than anything of ours, and is not protected.
    existing: Vec<Page>,
}

/// Cuts one page out of the piece that has it.
pub(crate) fn take_page<'a>(pieces: &mut Vec<Piece<'a>>, page: Page) -> Option<Piece<'a>> {
    let offset_in = |piece: &Piece| {
        Some(page.checked_sub(piece.first)? as usize * PAGE_BYTES)
            .filter(|&offset| offset < piece.contents.len())
    };
    let (offset, piece) = pieces.iter_mut().find_map(|piece| Some((offset_in(piece)?, piece)))?;
    let (whole, (before, rest)) = (*piece, piece.contents.split_at(offset));
    piece.contents = before;
    pieces.push(Piece { first: page + 1, contents: &rest[PAGE_BYTES..], ..whole });
    Some(Piece { first: page, contents: &rest[..PAGE_BYTES], ..whole })
}

pub(crate) fn install(process: &dyn Process, mut piece: Piece, outcome: &mut Outcome) {
    while !piece.contents.is_empty() {
        let Err(stopped) = process.install(&piece) else { return };
        let pages = piece.contents.len() / PAGE_BYTES;
        let done = match stopped.why {
            _ if stopped.pages > 0 => stopped.pages,
            Stop::Exists => {
                outcome.existing.push(piece.first);
                1
            }
            Stop::Split if pages > 1 => {
                install(
                    process,
                    Piece { contents: &piece.contents[..pages / 2 * PAGE_BYTES], ..piece },
                    outcome,
                );
                pages / 2
            }
            _ => return outcome.missing.extend(piece.first..piece.first + pages as u64),
        };
        piece = Piece {
            first: piece.first + done as u64,
            contents: &piece.contents[done * PAGE_BYTES..],
            ..piece
        };
    }
}

pub(crate) fn land(cache: &Cache, space: &Space, parked: Parked) -> Vec<Waiter> {
    let pages: Vec<Page> = region_pages(parked.region).collect();
    let missing = space.process.land(parked.slot, &region_pages(parked.region));
    cache.shards.with(pages[0], |locked| {
        let (part, ledger) = locked.shard.part(space.id);
        let region = part.table.region_mut(pages[0], ledger);
        region.refuses_huge = !missing.is_empty();
        region.unite(pages[0], cache.budget.now());
    });
    conclude(cache, space, &pages, &Outcome { missing, ..Outcome::default() })
}

/// Ends a fill in the books, and returns those who should fault again.
pub(crate) fn conclude(cache: &Cache, space: &Space, pages: &[Page], outcome: &Outcome) -> Vec<Waiter> {
    let mut ready = Vec::new();
    for pages in pages.chunk_by(|a, b| a / STRIPE == b / STRIPE) {
        let among = |others: &[Page]| {
            others.iter().copied().filter(|page| page / STRIPE == pages[0] / STRIPE).collect::<Vec<_>>()
        };
        cache.shards.with(pages[0], |locked| {
            let (part, ledger) = locked.shard.part(space.id);
            part.table.update(pages, ledger, |entry| entry.without(Entry::BUSY));
            part.table.update(&among(&outcome.missing), ledger, never_came);
            for page in among(&outcome.existing) {
                let region = part.table.region_mut(page, ledger);
                region.set(page, region.entry(page).without(Entry::CLEAN), ledger);
                region.forget_exclusive();
            }
            let mut waiters = part.release(|page| pages.binary_search(&page).is_ok());
            if !outcome.missing.is_empty() {
                hold_back(cache, &locked.spaces[&space.id], part, &mut waiters);
            }
            ready.append(&mut waiters);
        });
    }
    cache.host.progressed();
    if cache.host.is_killed() {
        ready
            .iter()
            .filter(|waiter| outcome.missing.contains(&waiter.page))
            .for_each(|waiter| refuse(space, waiter.page));
    }
    ready
}

/// The entry of a page that was not installed after all. Unless it is stored, nothing shows that it is even mapped.
fn never_came(entry: Entry) -> Entry {
    if entry.has(Entry::STORED) { entry.without(Entry::RESIDENCY) } else { Entry::default() }
}

/// Leaves in `waiters` only those who should fault again at once, after the kernel has refused something.
///
/// It refuses us while it has an event to report, and it reports faults first. So a thread that is woken before the
/// fork or the change has ended could keep the event from ever being read. The supervisor is the one who ends those,
/// so it must try again instead. A killed job's threads wait for their signal, but the supervisor gets none.
pub(crate) fn hold_back(cache: &Cache, space: &AddressSpace, part: &mut Part, waiters: &mut Vec<Waiter>) {
    let is_killed = cache.host.is_killed();
    if space.change.is_some() || space.is_forking() || is_killed {
        let is_supervisors =
            |page: Page| if is_killed { space.is_pinned(page) } else { space.is_in_hand(&(page..page + 1)) };
        waiters
            .extract_if(.., |waiter| !is_supervisors(waiter.page))
            .for_each(|waiter| part.add_waiter(waiter));
    }
}

/// Makes the access to an absent page fail. The job cannot end while its supervisor waits for one.
pub(crate) fn refuse(space: &Space, page: Page) {
    let outcome = space.process.poison(page).map_err(|error| error.kind());
    if let Err(ErrorKind::AlreadyExists | ErrorKind::WouldBlock) = outcome {
        space.process.wake(&(page..page + 1));
    }
}
