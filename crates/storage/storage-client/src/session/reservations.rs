//! Reserving room for a file, and waiting for room that is not reserved.

use std::ops::Range;
use std::time::Instant;

use sk_protocol::storage::{Attributes, Change, FileError, InodeId, NamesRequest};
use sk_protocol::version::Version;

use super::Session;
use super::quotas::Limit;
use crate::client::{COMPACTION_PAUSE, COMPACTION_WAIT_MAX, RECLAIMING_TAKES};

/// A larger reservation is worth a round trip, to learn how much room is left.
const SMALL_BYTES: u64 = 1 << 20;

impl Session {
    /// See [`Change::Reserve`]. Gives the file's new attributes. A rack before version 15 only checks that the room is free.
    pub async fn reserve(
        &self,
        file: Attributes,
        range: Range<u64>,
        is_scratch: bool,
    ) -> Result<Option<Attributes>, FileError> {
        let (offset, length) = (range.start, range.end - range.start);
        if !self.has_version(Version(15)).await? {
            let needed = length - file.stored_bytes.min(range.end.min(file.size).saturating_sub(offset));
            // Free space is counted for three copies, and a scratch file has two.
            let needed = if is_scratch { needed / 3 * 2 } else { needed };
            return if needed > SMALL_BYTES {
                self.check_room_for(needed).await.map(|()| None)
            } else {
                Ok(None)
            };
        }
        let change = Change::Reserve { inode: file.inode, offset, length, is_scratch };
        self.change_that_reserves(change, length).await.map(Some)
    }

    /// See [`Change::Zero`]. Gives the file's new attributes.
    pub async fn zero(&self, inode: InodeId, range: Range<u64>) -> Result<Attributes, FileError> {
        let (offset, length) = (range.start, range.end - range.start);
        self.change_that_reserves(Change::Zero { inode, offset, length }, length).await
    }

    async fn change_that_reserves(&self, change: Change, length: u64) -> Result<Attributes, FileError> {
        let changed = self.change(change).await?;
        if length > SMALL_BYTES {
            // The heartbeat's answer says whether writes must now wait until they are saved.
            self.confirm_holds().await?;
        }
        Ok(changed.attributes)
    }

    /// Fails unless the rack has this many bytes free. Deleted files count for a while, so it waits as long as the free space grows.
    async fn check_room_for(&self, bytes: u64) -> Result<(), FileError> {
        let (mut most_free, mut grown_at) = (0, Instant::now());
        loop {
            let space = self.space().await?;
            if bytes <= space.free_bytes {
                return Ok(());
            }
            if space.free_bytes > most_free {
                (most_free, grown_at) = (space.free_bytes, Instant::now());
            }
            if bytes > space.total_bytes || grown_at.elapsed() > RECLAIMING_TAKES {
                return Err(FileError::NoSpace);
            }
            tokio::time::sleep(COMPACTION_PAUSE).await;
        }
    }

    /// Says whether a change that has got `RoomTaken` ever `since` should be tried again, and waits if so.
    pub(super) async fn wait_for_unreserved_room(&self, change: &Change, since: Instant) -> bool {
        let request = match change.reserves_room() {
            true => (self.has_version(Version(16)).await == Ok(true))
                .then(|| NamesRequest::WantRoomFor { change: change.clone() }),
            false => Some(NamesRequest::WantRoom),
        };
        if since.elapsed() < COMPACTION_WAIT_MAX
            && let Some(request) = request
            && self.ask(request).await.is_ok()
        {
            self.0.quotas.expect_room(Limit::Rack);
            tokio::time::sleep(COMPACTION_PAUSE).await;
            return true;
        }
        self.0.quotas.wait_for_room(Limit::Rack, since).await
    }
}
