//! A request that was sent before its read began, so that the answer is on its way while the caller plans that read.
//!
//! It is only a guess. The next read adopts those of its pages that it wants, and the rest of the answer is dropped like
//! any stray datagram. So the caller owes nothing for it, and may even name versions that the nodes do not have.

use std::time::Instant;

use sk_memory_link::datagram::RequestId;
use sk_protocol::ids::{AttemptId, NodeId};
use sk_protocol::page::PageVersion;

use super::session::OwnSession;

/// A request that has gone out by datagram.
pub struct Sent {
    pub id: RequestId,
    pub session: OwnSession,
    pub time: Instant,
    /// A bit for each page of the answer that no read wants.
    pub unwanted: u64,
}

#[derive(Default)]
pub struct Early {
    request: Option<(AttemptId, NodeId, Sent)>,
    pages: Vec<PageVersion>,
}

impl Early {
    pub fn remember(&mut self, attempt: AttemptId, node: NodeId, sent: Sent, pages: &[PageVersion]) {
        self.request = Some((attempt, node, sent));
        self.pages.clear();
        self.pages.extend(pages);
    }

    /// Call this before receiving, which may drop the answer.
    pub fn forget(&mut self) {
        self.request = None;
    }

    pub fn node(&self) -> Option<NodeId> {
        self.request.as_ref().map(|&(_, node, _)| node)
    }

    /// Takes out of `places` those whose pages this node has been asked for already, and returns them in the answer's order.
    pub fn adopt(
        &mut self,
        (attempt, node): (AttemptId, NodeId),
        wanted: &[PageVersion],
        places: &mut Vec<usize>,
    ) -> Option<(Sent, Vec<usize>)> {
        let (.., mut sent) = self.request.take_if(|request| (request.0, request.1) == (attempt, node))?;
        if places.iter().map(|&place| &wanted[place]).eq(&self.pages) {
            return Some((sent, std::mem::take(places)));
        }
        let (mut adopted, mut next) = (Vec::new(), 0);
        for (position, page) in self.pages.iter().enumerate() {
            match places[next..].iter().position(|&place| wanted[place] == *page) {
                Some(offset) => {
                    next += offset;
                    adopted.push(places.remove(next));
                }
                None => sent.unwanted |= 1 << position,
            }
        }
        (!adopted.is_empty()).then_some((sent, adopted))
    }
}

impl Sent {
    /// Which of the wanted pages is at this position in the answer.
    pub fn index_of(&self, position: usize) -> Option<usize> {
        let bit = 1u64.checked_shl(position as u32).filter(|bit| self.unwanted & bit == 0)?;
        Some(position - (self.unwanted & (bit - 1)).count_ones() as usize)
    }
}
