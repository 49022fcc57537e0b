//! Fetches, a page at a time, the entries of a directory that has too many for a grant.

use std::time::Instant;

use sk_protocol::storage::{
    InodeId, LeaseMode, LeaseScope, Listing, Name, NamesReply, PAGE_ITEMS_MAX, Query, Want,
};

use super::Leases;
use super::cache::entry_bytes;
use super::holder::ENTRY_BYTES_MAX;
use crate::Session;

impl Session {
    /// Call it when a want of this inode has been served. Says whether its entries were missing, and are known now.
    pub(super) async fn complete_lease(&self, leases: &Leases, directory: InodeId) -> bool {
        let began = Instant::now();
        let is_due = {
            let super::State { holder, demand, .. } = &mut *leases.state.lock();
            let may_be_large = match holder.cache.mode(directory) {
                Some(_) => holder.cache.is_directory(directory) && !holder.cache.has_entries(directory),
                // A directory that this node has just recalled can be delegated to it, but not leased for a listing.
                None => demand.is_filling(directory),
            };
            if may_be_large && holder.cache.mode(directory).is_some() {
                demand.note_large(directory);
            }
            may_be_large && demand.earns_listing(directory, began)
        };
        if !is_due {
            return false;
        }
        self.list_into_lease(leases, directory).await;
        let mut state = leases.state.lock();
        state.demand.note_listing(began, Instant::now());
        state.holder.cache.has_entries(directory)
    }

    /// The entries count only if the lease has the same attributes, whose version moves with every change to them.
    async fn list_into_lease(&self, leases: &Leases, directory: InodeId) -> Option<()> {
        let listing = self.list_whole(directory).await?;
        if self.leased(directory).is_none() && listing.entries.len() > PAGE_ITEMS_MAX as usize {
            let want =
                Want { has_entries: true, ..Want::new(directory, LeaseMode::Exclusive, LeaseScope::Inode) };
            let ticket = leases.state.lock().holder.want(want);
            self.wait_for(leases, |holder| holder.has_served(ticket)).await.ok()?;
        }
        leases.state.lock().holder.cache.add_entries(listing.directory, listing.entries);
        Some(())
    }

    /// Gives up if the directory changes meanwhile, or is too large even for this.
    async fn list_whole(&self, directory: InodeId) -> Option<Listing> {
        let page_after =
            async |after| match self.ask_query(Query::List { directory, after, limit: PAGE_ITEMS_MAX }).await
            {
                Ok(NamesReply::Listing(page)) => Some(page),
                _ => None,
            };
        let bytes_of =
            |page: &Listing| page.entries.iter().map(|(name, ..)| entry_bytes(name)).sum::<usize>();
        let mut whole = page_after(Name::new()).await?;
        let mut bytes = bytes_of(&whole);
        while whole.more {
            let page = page_after(whole.entries.last()?.0.clone()).await?;
            bytes += bytes_of(&page);
            if page.directory != whole.directory || bytes > ENTRY_BYTES_MAX {
                return None;
            }
            whole.more = page.more;
            whole.entries.extend(page.entries);
        }
        Some(whole)
    }
}
