//! The memory nodes, as the cache sees them.

use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::time::Instant;

use sk_cache::{Cache, Chunk, Outgoing, PageStore};
use sk_memory_client::{JobPages, PageSource, Urgency, WriteBatch};
use sk_protocol::page::{Mapping, PageNumber, PageVersion, SpaceId};
use sk_time_budget::time;

use crate::signals::Signals;

pub struct Store {
    pub pages: JobPages,
    pub cache: Weak<Cache>,
    pub signals: Arc<Signals>,
}

struct Source(Arc<Outgoing>);

impl PageSource for Source {
    fn page(&self, index: usize) -> &[u8] {
        self.0.run(index, 1)
    }

    fn run(&self, first: usize, limit: usize) -> &[u8] {
        self.0.run(first, limit)
    }
}

impl PageStore for Store {
    fn write(&self, space: SpaceId, pages: Arc<Outgoing>) {
        let mut timer = time!("write back: send");
        let batch = WriteBatch {
            spaces: vec![space],
            pages: pages.versions(),
            data: Arc::new(Source(pages.clone())),
        };
        timer.pages = batch.pages.len();
        let (cache, signals) = (self.cache.clone(), self.signals.clone());
        signals.write_backs_begun.fetch_add(1, SeqCst);
        let began = Instant::now();
        let done = move |outcome| match outcome {
            Ok(()) => {
                drop(pages);
                sk_time_budget::waited!("write-backs", began.elapsed());
                signals.write_backs_ended.fetch_add(1, SeqCst);
                cache.upgrade().inspect(|cache| cache.settle());
                signals.note_progress();
            }
            Err(lost) => {
                // The pages stay, so the job reads nothing wrong while it dies.
                signals.keep_unsent(pages);
                signals.kill(crate::KillReason::MemoryLost(lost));
            }
        };
        self.pages.write(batch, Box::new(done));
    }

    fn is_writing(&self) -> bool {
        !self.signals.write_backs().is_empty()
    }

    fn discard(&self, space: SpaceId, pages: Range<PageNumber>) {
        self.pages.discard(space, pages);
    }

    fn fork(&self, parent: SpaceId, child: SpaceId) {
        self.pages.fork(parent, child);
    }

    fn set_layout(&self, space: SpaceId, layout: Vec<Mapping>) {
        self.pages.set_layout(space, layout);
    }

    fn drop_space(&self, space: SpaceId) {
        self.pages.drop_space(space);
    }
}

pub struct Fetcher {
    pub reads: sk_memory_client::Fetcher<Chunk>,
    pub pages: JobPages,
    pub signals: Arc<Signals>,
}

impl sk_cache::Fetcher for Fetcher {
    fn submit(&mut self, wanted: Vec<PageVersion>, chunk: Chunk, is_prefetch: bool) {
        self.reads.submit(
            &self.pages,
            if is_prefetch { Urgency::Prefetch } else { Urgency::Demand },
            wanted,
            chunk,
        );
    }

    fn ask_early(&mut self, pages: &[PageVersion]) {
        self.reads.ask_early(&self.pages, pages);
    }

    fn source_of(&self, number: PageNumber) -> Option<u16> {
        self.reads.source_of(&self.pages, number).map(|node| node.name.index)
    }

    fn set_corked(&mut self, is_corked: bool) {
        self.reads.set_corked(is_corked);
    }

    fn poll(&mut self, now: Instant) -> Option<Result<Chunk, Chunk>> {
        let fetched = self.reads.poll(now)?;
        Some(match fetched.outcome {
            Ok(()) => Ok(fetched.into),
            Err(lost) => {
                self.signals.kill(lost.into());
                Err(fetched.into)
            }
        })
    }
}
