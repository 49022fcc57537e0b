//! A second session that holds a login machine's leases, and through which its first one asks while it goes through many names.
//!
//! The reader has no locks, open files or unsaved changes. So if the machine is silent, the names group can end that session as
//! soon as somebody waits for a lease, and the machine loses nothing.

use std::time::Instant;

use futures::future::BoxFuture;
use sk_protocol::storage::{InodeId, Query, SessionHolder};

use super::{LeaseUser, Leasing, Loss};
use crate::Session;

struct NoCaches;

impl LeaseUser for NoCaches {
    fn stop_using(&self, _: InodeId) -> Option<BoxFuture<'static, ()>> {
        None
    }

    /// A reader takes no steps.
    fn lose(&self, _: &Loss, _: Instant) {}
}

impl Session {
    /// Keeps a reader open until this session has ended.
    pub async fn keep_reader(self, holder: SessionHolder) {
        while let Ok(reader) = self.unless_ended(Self::open(self.client(), holder.clone())).await {
            reader.start_leasing(Leasing::InBursts, Box::new(NoCaches), 0);
            *self.0.reader.lock() = Some(reader.clone());
            tokio::select! {
                () = reader.ended() => {}
                () = self.ended() => reader.close().await,
            }
        }
    }

    pub(crate) fn reader(&self) -> Option<Self> {
        self.0.reader.lock().clone()
    }

    /// Gives the reader, if it should answer this query.
    pub(crate) fn reader_for(&self, query: &Query) -> Option<Self> {
        use Query::*;
        let is_leasable = matches!(
            query,
            Lookup { .. } | Attributes(_) | Layout { .. } | List { .. } | ReadLink(_) | Xattrs(_)
        );
        let reader = self.reader().filter(|_| is_leasable && !self.has_ended())?;
        let demand = &mut reader.leases()?.state.lock().demand;
        demand.note_query(query);
        demand.allows_leases().then(|| reader.clone())
    }
}
