use std::collections::BTreeSet;

use proptest::prelude::*;
use sk_protocol::ids::JobId;
use sk_protocol::page::{Digest, PageNumber};

use super::*;

const ATTEMPT: AttemptId = AttemptId { job: JobId(7), attempt: 1 };

fn key(datagram_bytes: u16) -> Option<SessionKey> {
    SessionKey::new(&ReadGrant { session: 1, key: [9; 16], datagram_bytes, link_port: 0, ports: [0; 2] })
}

fn request(key: &SessionKey, pages: usize) -> (RequestId, Vec<u8>) {
    let page = |number| PageVersion { number: PageNumber(number as u64), digest: Digest::default() };
    let mut datagram = Vec::new();
    (key.seal_request(5, ATTEMPT, (0..pages).map(page), &mut datagram), datagram)
}

#[test]
fn the_largest_request_and_its_answer_fit_in_packets_of_any_size_that_is_accepted() {
    let smallest = answer_bytes(MAX_PIECES as u8) as u16;
    assert!(key(smallest - 1).is_none());
    let contents: Vec<u8> = (0..BATCH_PAGES * PAGE_BYTES).map(|index| (index % 251) as u8).collect();
    for limit in [smallest, 1280 - 48, 1500 - 48, 2500, 9000, u16::MAX] {
        let key = key(limit).unwrap();
        let (id, mut datagram) = request(&key, MAX_PAGES);
        assert!(datagram.len() <= limit.into());
        assert_eq!(key.open_request(&mut datagram).unwrap().1.len(), MAX_PAGES);

        let (mut batch, mut received) = (vec![0; MAX_BATCH_BYTES], vec![0; MAX_PAGES * PAGE_BYTES]);
        let last_pages = (MAX_PAGES - BATCH_PAGES..).zip(contents.chunks(PAGE_BYTES));
        let (batch, each_bytes) = key.seal_answer(id, Epoch(3), last_pages, &mut batch);
        assert!(each_bytes <= limit.into() && batch.len() / each_bytes <= 64 && batch.len() < 65_488);
        for piece in Piece::all_in(batch) {
            let Position { page, bytes, .. } = key.position(&piece);
            assert!(key.open_piece(&piece, &mut received[page * PAGE_BYTES..][bytes]));
        }
        assert!(received.ends_with(&contents));
    }
}

#[test]
fn a_datagram_with_any_byte_changed_is_refused_and_none_shows_its_page() {
    let key = key(9000).unwrap();
    let (id, datagram) = request(&key, 2);
    let mut batch = vec![0; MAX_BATCH_BYTES];
    let (answer, _) = key.seal_answer(id, Epoch(3), [(0, &[b'x'; PAGE_BYTES][..])].into_iter(), &mut batch);
    assert!(!answer.windows(8).any(|bytes| bytes == b"xxxxxxxx"));
    let changes = |original: &[u8]| {
        let change =
            |index| original.iter().enumerate().map(|(at, byte)| byte ^ u8::from(at == index)).collect();
        (0..original.len()).map(change).collect::<Vec<Vec<u8>>>()
    };
    for mut changed in changes(&datagram) {
        assert!(key.open_request(&mut changed).is_none());
    }
    for changed in changes(answer) {
        assert!(!Piece::all_in(&changed).any(|piece| key.open_piece(&piece, &mut [0; PAGE_BYTES])));
    }
}

proptest! {
    #[test]
    fn a_number_is_admitted_once_if_it_is_recent_and_never_twice(
        steps in prop::collection::vec(prop_oneof![-70..70, -17_000..17_000, Just(-16_384), Just(16_384)], 0..500),
    ) {
        let (mut window, mut admitted, mut sequence) = (ReplayWindow::default(), BTreeSet::new(), 0u32);
        for step in steps {
            sequence = sequence.saturating_add_signed(step);
            if window.admit(sequence) {
                prop_assert!(admitted.insert(sequence));
            } else {
                prop_assert!(admitted.contains(&sequence) || sequence + 16_000 < *admitted.last().unwrap());
            }
        }
    }
}

/// A read over TCP has the same request and entries. Changing these bytes needs a new protocol version.
#[test]
fn the_layouts_of_a_request_and_an_answer_stay_as_they_are() {
    let hex = |bytes: &[u8]| bytes.iter().map(|byte| format!("{byte:02x}")).collect::<Vec<_>>().concat();
    let key = key(9000).unwrap();
    let (id, datagram) = request(&key, 2);
    let (page, mut batch) = ([7; PAGE_BYTES], vec![0; MAX_BATCH_BYTES]);
    let (answer, _) = key.seal_answer(id, Epoch(3), [(1, &page[..])].into_iter(), &mut batch);
    let (header, tag) = (&answer[..size_of::<PieceHeader>()], &answer[answer.len() - TAG_BYTES..]);
    assert_eq!(
        [hex(&datagram), hex(header), hex(tag)],
        [
            "010000000000000005000000375a7ae2259426b85130e5842974dc55ae0c53cdef08593c4aea860fa051\
             5dd3a50a07895c0233affc5ffa2cc85e0d1eb7cbc94f23287008095eda792cd1b1e8513750e948a17a09",
            "01000000000000000500000001010300000000000000",
            "b6d19a64b1582be25c20fc9bef9fa0d8",
        ]
    );
}
