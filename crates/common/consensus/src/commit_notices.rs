//! Lets the news of a commit travel with the next entry.
//!
//! After each commit, Raft sends every follower a request with no entries. Nobody waits for that, but it doubles the messages
//! of a client that makes one change after another, and the next entry queues behind it.

use std::time::Duration;

use futures::{Stream, StreamExt};

/// Longer than such a client takes to come back. Followers apply the last entry this much later.
const HOLDING_TIME: Duration = Duration::from_millis(5);

/// Leaves out each notice that another request soon follows, since that says all the same. The first request of a stream is
/// never held, as it may be a heartbeat or a probe.
pub fn hold_back<T>(
    requests: impl Stream<Item = T> + Unpin,
    is_notice: fn(&T) -> bool,
) -> impl Stream<Item = T> {
    futures::stream::unfold((requests.fuse(), true), move |(mut requests, is_first)| async move {
        let mut request = requests.next().await?;
        while !is_first
            && is_notice(&request)
            && let Ok(Some(next)) = tokio::time::timeout(HOLDING_TIME, requests.next()).await
        {
            request = next;
        }
        Some((request, (requests, false)))
    })
}

#[cfg(test)]
mod tests {
    use futures::stream::{iter, pending};

    use super::*;

    #[tokio::test]
    async fn only_the_first_notice_and_the_last_are_sent() {
        let requests = ["notice 0", "entry 1", "notice 1", "entry 2", "notice 2", "notice 3"];
        let sent = hold_back(iter(requests).chain(pending()), |request| request.starts_with("notice"));
        assert_eq!(sent.take(4).collect::<Vec<_>>().await, ["notice 0", "entry 1", "entry 2", "notice 3"]);
    }
}
