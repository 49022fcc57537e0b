//! Fetches, a page at a time, the entries of a directory that has too many for a grant.

use std::time::Instant;

use sk_protocol::storage::{InodeId, Name, NamesReply, PAGE_ITEMS_MAX, Query};

use super::Leases;
use super::cache::entry_bytes;
use super::holder::ENTRY_BYTES_MAX;
use crate::Session;

impl Session {
    /// Call it when a want of this inode has been served. Says whether its entries were missing, and are known now.
    pub(super) async fn complete_lease(&self, leases: &Leases, directory: InodeId) -> bool {
        let began = Instant::now();
        let is_due = {
            let state = &mut *leases.state.lock();
            let cache = &state.holder.cache;
            let lacks_entries = cache.mode(directory).is_some()
                && cache.is_directory(directory)
                && !cache.has_entries(directory);
            lacks_entries && state.demand.earns_listing(directory, began)
        };
        if !is_due {
            return false;
        }
        self.list_into_lease(leases, directory).await;
        let mut state = leases.state.lock();
        state.demand.note_listing(began, Instant::now());
        state.holder.cache.has_entries(directory)
    }

    /// Gives up if the directory changes meanwhile, or is too large even for this.
    async fn list_into_lease(&self, leases: &Leases, directory: InodeId) -> Option<()> {
        let leased = self.leased(directory)?;
        let (mut entries, mut bytes, mut after) = (Vec::new(), 0, Some(Name::new()));
        while let Some(name) = after {
            let reply = self.ask_query(Query::List { directory, after: name, limit: PAGE_ITEMS_MAX }).await;
            let Ok(NamesReply::Listing(page)) = reply else { return None };
            bytes += page.entries.iter().map(|(name, ..)| entry_bytes(name)).sum::<usize>();
            if page.directory != leased || bytes > ENTRY_BYTES_MAX {
                return None;
            }
            after = page.entries.last().filter(|_| page.more).map(|(name, ..)| name.clone());
            entries.extend(page.entries);
        }
        leases.state.lock().holder.cache.add_entries(leased, entries);
        Some(())
    }
}
