//! `SEEK_DATA` and `SEEK_HOLE`. Programs expect holes of whole blocks, so a page with any data counts as data.

use std::sync::Arc;

use super::Reader;
use crate::client::{Client, Result};
use crate::inode::Inode;

const PAGE_BYTES: u64 = sk_protocol::page::PAGE_BYTES as u64;

impl Client {
    /// Gives `None` if there is nothing to find.
    pub async fn seek(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        start: u64,
        for_data: bool,
    ) -> Result<Option<u64>> {
        let may_have_dirty_pages = {
            let state = inode.state.lock();
            state.mappable_handles > 0 || (!inode.is_shared() && state.writing_handles > 0)
        };
        if may_have_dirty_pages {
            // FUSE has no other way to ask the kernel for them.
            self.drop_all_pages(inode).await;
        }
        self.commit_all(inode).await;
        let reader = Reader::committed(&self.session, inode);
        let mut data_until = start / PAGE_BYTES * PAGE_BYTES;
        let mut searched_until = data_until;
        loop {
            let layout = reader.layout_at(searched_until).await?;
            let size = layout.attributes.size;
            if start >= size {
                return Ok(None);
            }
            for extent in layout.extents.iter().filter(|extent| extent.end() > searched_until) {
                let first_page = extent.offset / PAGE_BYTES * PAGE_BYTES;
                if for_data {
                    return Ok(Some(first_page.max(start)));
                }
                if first_page > data_until {
                    return Ok(Some(data_until.clamp(start, size)));
                }
                data_until = extent.end().next_multiple_of(PAGE_BYTES);
            }
            searched_until = layout.complete_until;
            if searched_until == u64::MAX {
                return Ok((!for_data).then(|| data_until.clamp(start, size)));
            }
        }
    }
}
