use std::sync::Arc;

use sk_protocol::memory::Usage;
use sk_protocol::page::{Digest, DigestKey, PAGE_BYTES, PageNumber, SpaceId};

use super::*;

const PARENT: SpaceId = SpaceId(1);
const CHILD: SpaceId = SpaceId(2);

type TestShard = Shard<Arc<Vec<u8>>>;

fn write(shard: &mut TestShard, spaces: &[SpaceId], number: u64, byte: u8) -> PageVersion {
    let (number, contents) = (PageNumber(number), vec![byte; PAGE_BYTES]);
    let page = PageVersion { number, digest: Digest::of(shard.digest_key, number, &contents) };
    shard.map(spaces, &[page]);
    shard.set_contents(page, Contents::Held(contents.into()));
    page
}

#[test]
fn a_fork_shares_frames_until_one_side_writes() {
    let mut shard = TestShard::new(DigestKey([1; 16]));
    let old = write(&mut shard, &[PARENT], 7, 1);
    write(&mut shard, &[PARENT], 8, 1);
    shard.fork(PARENT, CHILD);
    assert_eq!(shard.frame_count(), 2);
    let new = write(&mut shard, &[PARENT], 7, 2);
    assert_eq!((shard.table(PARENT, 0)[7], shard.table(CHILD, 0)[7]), (Some(new), Some(old)));
    let mut usage = Usage::default();
    shard.add_usage(&mut usage);
    assert_eq!((usage.frames, usage.spaces[&CHILD].pages, usage.spaces[&CHILD].shared_pages), (3, 2, 1));
}

#[test]
fn siblings_that_write_the_same_page_share_its_frame() {
    let mut shard = TestShard::new(DigestKey([1; 16]));
    write(&mut shard, &[PARENT], 7, 1);
    let page = write(&mut shard, &[CHILD], 7, 1);
    assert_eq!(shard.frame_count(), 1);
    shard.drop_space(PARENT);
    assert!(shard.frame(page).is_some());
    shard.drop_space(CHILD);
    assert_eq!(shard.frame_count(), 0);
}

#[test]
fn a_discard_frees_exactly_its_range() {
    let mut shard = TestShard::new(DigestKey([1; 16]));
    let pages = [510, 511, 512, 1024, 1025].map(|number| write(&mut shard, &[PARENT], number, 1));
    shard.discard(PARENT, &(PageNumber(511)..PageNumber(1025)));
    assert_eq!(pages.map(|page| shard.frame(page).is_some()), [true, false, false, false, true]);
}

#[test]
fn new_tables_keep_the_frames_that_they_still_name() {
    let (mut source, mut stale) = (TestShard::new(DigestKey([1; 16])), TestShard::new(DigestKey([1; 16])));
    let kept = write(&mut source, &[PARENT], 1, 1);
    let newer = write(&mut source, &[PARENT], 2, 2);
    let [_, older, discarded] = [1, 2, 3].map(|number| write(&mut stale, &[PARENT], number, 1));
    let copy = Shard::from_image(source.image(), Some(stale));
    assert!(
        copy.frame(kept).is_some() && copy.contents(older).is_none() && copy.contents(discarded).is_none()
    );
    assert_eq!(copy.wanted(0), [newer]);
}
