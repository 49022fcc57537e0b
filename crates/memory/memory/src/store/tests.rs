use std::sync::Arc;

use sk_protocol::checkpoints::Generation;
use sk_protocol::ids::{Incarnation, JobId, NodeId, NodeName, Role};
use sk_protocol::memory::{Found, Usage};
use sk_protocol::page::{Digest, DigestKey, PAGE_BYTES, PageNumber, SpaceId};

use super::*;

const PARENT: SpaceId = SpaceId(1);
const CHILD: SpaceId = SpaceId(2);

type TestShard = Shard<Arc<Vec<u8>>>;

/// Frames and a disk, both without end.
#[derive(Default)]
pub struct Heap(parking_lot::Mutex<BTreeMap<u64, Vec<u8>>>);

impl Media<Arc<Vec<u8>>> for Heap {
    fn make_frames(&self, count: usize, fill: &mut dyn FnMut(&mut [&mut [u8]])) -> Option<Vec<Arc<Vec<u8>>>> {
        let mut frames = vec![vec![0; PAGE_BYTES]; count];
        fill(&mut frames.iter_mut().map(|frame| &mut frame[..]).collect::<Vec<_>>());
        Some(frames.into_iter().map(Arc::new).collect())
    }

    fn write(&self, first_slot: u64, pages: &[&[u8]]) -> io::Result<()> {
        self.0.lock().extend((first_slot..).zip(pages.iter().map(|page| page.to_vec())));
        Ok(())
    }

    fn read(&self, first_slot: u64, pages: &mut [&mut [u8]]) -> io::Result<()> {
        (first_slot..).zip(pages).for_each(|(slot, page)| page.copy_from_slice(&self.0.lock()[&slot]));
        Ok(())
    }
}

impl Store<Arc<Vec<u8>>> {
    /// It has one group.
    pub fn on_the_heap() -> Self {
        let store = Self::new(1, Arc::new(Heap::default()));
        store.slots.set_limit(1 << 20);
        store
    }

    pub fn frame_count(&self, job: JobKey) -> usize {
        self.shards(GroupId(0)).get(&job).map_or(0, Shard::frame_count)
    }
}

fn write(shard: &mut TestShard, spaces: &[SpaceId], number: u64, byte: u8) -> PageVersion {
    let (number, contents) = (PageNumber(number), vec![byte; PAGE_BYTES]);
    let page = PageVersion { number, digest: Digest::of(shard.digest_key, number, &contents) };
    shard.write(spaces, &[page], &[contents.into()]);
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
    assert!(shard.has(page));
    shard.drop_space(CHILD);
    assert_eq!(shard.frame_count(), 0);
}

#[test]
fn a_discard_frees_exactly_its_range() {
    let mut shard = TestShard::new(DigestKey([1; 16]));
    let pages = [510, 511, 512, 1024, 1025].map(|number| write(&mut shard, &[PARENT], number, 1));
    shard.discard(PARENT, &(PageNumber(511)..PageNumber(1025)));
    assert_eq!(pages.map(|page| shard.has(page)), [true, false, false, false, true]);
}

#[test]
fn records_are_small_however_few_pages_a_region_has_or_is_left_with() {
    let mut shard = TestShard::new(DigestKey([1; 16]));
    write(&mut shard, &[PARENT], 512, 1);
    let pages: Vec<_> = (0..512).map(|number| write(&mut shard, &[PARENT], number, 1)).collect();
    shard.discard(PARENT, &(PageNumber(1)..PageNumber(512)));
    assert!(shard.has(pages[0]) && shard.regions().all(|(_, region)| region.heap_bytes() < 600));
}

#[test]
fn new_tables_keep_the_frames_that_they_still_name() {
    let (mut source, mut stale) = (TestShard::new(DigestKey([1; 16])), TestShard::new(DigestKey([1; 16])));
    let kept = write(&mut source, &[PARENT], 1, 1);
    let newer = write(&mut source, &[PARENT], 2, 2);
    let [_, older, discarded] = [1, 2, 3].map(|number| write(&mut stale, &[PARENT], number, 1));
    let mut copy = TestShard::new(source.digest_key);
    copy.add_image_part(source.image_part(&mut source.begin_image(), usize::MAX), Some(&stale));
    assert!(copy.has(kept) && copy.contents(older).is_none() && copy.contents(discarded).is_none());
    assert_eq!(Vec::from_iter(copy.wanted(0)), [newer]);
}

const JOB: JobKey = JobKey {
    attempt: AttemptId { job: JobId(1), attempt: 0 },
    owner: NodeId { name: NodeName::new(Role::Compute, 0), incarnation: Incarnation(1) },
};

/// A region full of pages that compress well.
fn full_store() -> (Store<Arc<Vec<u8>>>, Vec<PageVersion>) {
    let (store, mut shard) = (Store::on_the_heap(), TestShard::new(DigestKey([1; 16])));
    let pages = (0..512).map(|number| write(&mut shard, &[PARENT], number, number as u8)).collect();
    store.shards_mut(GroupId(0)).insert(JOB, shard);
    (store, pages)
}

fn move_all(store: &Store<Arc<Vec<u8>>>, to: Form) -> u64 {
    let batches = store.begin_move(Move { job: JOB, region: 0, to });
    batches.into_iter().flat_map(|batch| store.finish_move(store.convert(batch).unwrap())).sum()
}

#[test]
fn pages_read_the_same_in_every_form_and_only_the_disk_makes_a_read_wait() {
    let (store, pages) = full_store();
    assert!(store.try_read(JOB, &pages).unwrap().may_lend);
    for to in [Form::Compressed, Form::Spilled, Form::Plain, Form::Spilled] {
        assert_eq!(move_all(&store, to), 512);
        assert!(store.read_checked(JOB, &pages).all(|page| page.is_ok()));
        let ready = store.try_read(JOB, &pages);
        assert_eq!(ready.map(|ready| ready.may_lend), (to != Form::Spilled).then_some(false));
    }
    store.shards_mut(GroupId(0)).clear();
    assert_eq!(store.slots.used(), 0);
}

#[test]
fn pages_that_only_a_checkpoint_has_spill_first_and_stay_on_disk() {
    let (store, old) = full_store();
    let rewrite = |shard: &mut TestShard| {
        shard.keep(Generation(0));
        Vec::from_iter((0..100).map(|number| write(shard, &[PARENT], number, 200)))
    };
    let new = rewrite(store.shards_mut(GroupId(0)).get_mut(&JOB).unwrap());
    assert_eq!([Form::Spilled, Form::Spilled, Form::Plain].map(|to| move_all(&store, to)), [100, 512, 512]);
    assert!(store.try_read(JOB, &new).is_some() && store.try_read(JOB, &old[..1]).is_none());
    assert!(store.read_checked(JOB, &old).all(|page| page.is_ok()));
}

#[test]
fn compressed_pages_are_packed_again_once_most_have_died() {
    let (store, _) = full_store();
    move_all(&store, Form::Compressed);
    assert_eq!(move_all(&store, Form::Compressed), 0);
    for first in (0..512).step_by(8) {
        let dead = PageNumber(first + 1)..PageNumber(first + 8);
        store.shards_mut(GroupId(0)).get_mut(&JOB).unwrap().discard(PARENT, &dead);
    }
    assert_eq!([(); 2].map(|()| move_all(&store, Form::Compressed)), [64, 0]);
}

#[test]
fn a_move_never_puts_a_corrupt_copy_over_its_replacement() {
    let (store, pages) = full_store();
    let set = |byte| {
        let contents = Contents::Held(vec![byte; PAGE_BYTES].into());
        store.shards_mut(GroupId(0)).get_mut(&JOB).unwrap().set_contents(pages[0], contents);
    };
    set(0xba);
    let batch = store.begin_move(Move { job: JOB, region: 0, to: Form::Spilled }).remove(0);
    let converted = store.convert(batch).unwrap();
    assert_eq!(store.read_checked(JOB, &pages[..1]).next().unwrap().err(), Some(Found::Damaged));
    set(0);
    store.finish_move(converted);
    assert!(store.read_checked(JOB, &pages).all(|page| page.is_ok()));
}

#[test]
fn pages_that_went_bad_on_disk_are_wanted_and_not_brought_back() {
    let (store, _) = full_store();
    move_all(&store, Form::Spilled);
    store.media.write(0, &[&[0xba; PAGE_BYTES][..]; 3]).unwrap();
    assert_eq!(store.wanted_count(GroupId(0)), 0);
    assert_eq!((move_all(&store, Form::Plain), store.wanted_count(GroupId(0))), (509, 3));
}
