//! A model thread goes through uniformly random uses of a table, of which the cache holds half.

use std::ops::Range;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use sk_protocol::page::{DigestKey, Mapping, PageNumber};

use super::*;
use crate::policy::Policies;
use crate::table::{Entry, REGION, Tick};
use crate::{Fatal, Host, Outgoing, PageStore, Settings, Waiter};

pub const SPACE: SpaceId = SpaceId(0);
const TABLE: u64 = 1 << 15;
const LIMIT: u64 = TABLE / 2;

struct Nobody;

impl Host for Nobody {
    fn resume(&self, _: Waiter) {}
    fn has_work(&self) {}
    fn progressed(&self) {}
    fn contended(&self) {}
    fn kill(&self, _: Fatal) {}
    fn is_killed(&self) -> bool {
        false
    }
}

impl PageStore for Nobody {
    fn write(&self, _: SpaceId, _: Arc<Outgoing>) {}
    fn discard(&self, _: SpaceId, _: Range<PageNumber>) {}
    fn fork(&self, _: SpaceId, _: SpaceId) {}
    fn set_layout(&self, _: SpaceId, _: Vec<Mapping>) {}
    fn drop_space(&self, _: SpaceId) {}
}

/// Its even pages are cached.
pub fn half_cached_table() -> Cache {
    let settings = Settings {
        limit: LIMIT,
        reservation: u64::MAX,
        shards: 3,
        digest_key: DigestKey([1; 16]),
        seed: 1,
        versions_a_bank: 1,
        policies: Policies::default(),
        allocate: |bytes| Box::new(vec![0; bytes]),
    };
    let cache = Cache::new(settings, Arc::new(Nobody), Box::new(Nobody));
    (0..TABLE).for_each(|page| set(&cache, page, if page % 2 == 0 { Entry::CACHED } else { 0 }));
    cache
}

fn set(cache: &Cache, page: Page, flags: u32) {
    cache.shards.with(page, |locked| {
        locked.shard.parts.entry(SPACE).or_default();
        let (part, ledger) = locked.shard.part(SPACE);
        part.table.update(&[page], ledger, |_| Entry::default().stamped(Tick(LIMIT)).with(flags));
    });
}

fn pages_not_awaited(cache: &Cache) -> Vec<Page> {
    let (awaited, mut pages) = (cache.windows.awaited(), Vec::new());
    cache.shards.for_each(|locked| {
        for (index, region) in &locked.shard.parts[&SPACE].table.regions {
            let others = region.cached_places() & !awaited.among(region, region.cached_places());
            pages.extend(others.into_iter().map(|place| index * REGION + place));
        }
    });
    pages
}

struct Outcome {
    prediction: Prediction,
    fetched: u64,
    misses: u64,
    /// How many uses were foreseen beyond the last.
    lead: usize,
}

fn run(cache: &Cache, count: usize) -> Outcome {
    let mut random = SmallRng::seed_from_u64(count as u64);
    let first = (0..).find(|&page| !cache.entry(SPACE, page).is_settled()).unwrap();
    let later = std::iter::repeat_with(|| random.random_range(0..TABLE)).take(count + (1 << 20));
    let uses: Vec<Page> = [first].into_iter().chain(later).collect();
    let mut prediction = Prediction::new(vec![Forecast::new(cache, SPACE).unwrap()], first, 64, 8.0);
    let (mut foreseen, mut fetched, mut misses, mut victims) = (1, 0, 0, Vec::new());
    for &page in &uses[..count] {
        if cache.entry(SPACE, page).is_settled() {
            continue;
        }
        misses += 1;
        set(cache, page, Entry::CACHED);
        if !prediction.missed(page) {
            prediction.missed_alone(page);
        }
        let mut due = prediction.take_due().concat();
        while prediction.needs().next().is_some() {
            prediction.extend(cache, 0, &uses[foreseen..][..256]);
            foreseen += 256;
            due.extend(prediction.take_due().concat());
        }
        due.iter().for_each(|&page| set(cache, page, Entry::CACHED));
        fetched += due.len() as u64 + 1;
        if cache.budget.counts().cached > LIMIT + 256 {
            victims = pages_not_awaited(cache);
            cache
                .windows
                .adjust_lead(victims.len() as f32 / LIMIT as f32, (victims.len() as u64) < LIMIT / 2);
        }
        while cache.budget.counts().cached > LIMIT && !victims.is_empty() {
            set(cache, victims.swap_remove(random.random_range(0..victims.len())), 0);
        }
        victims.clear();
    }
    Outcome { prediction, fetched, misses, lead: foreseen - count }
}

#[test]
fn a_foreseen_loop_fetches_little_more_than_the_optimal_policy_would_and_seldom_misses() {
    let (cache, uses) = (half_cached_table(), 40 * TABLE);
    let Outcome { prediction, fetched, misses, .. } = run(&cache, uses as usize);
    // A policy that knows only the past misses half of these uses, and the optimal one 18.7%.
    assert!(fetched < uses * 23 / 100 && misses < fetched / 50, "{fetched} pages in {misses} misses");
    assert!(!prediction.is_over() && cache.budget.counts().cached < LIMIT + 1024);
}

#[test]
fn its_lead_grows_only_as_it_proves_right_and_the_next_loop_regains_it_sooner() {
    let cache = half_cached_table();
    assert!(run(&cache, 200).lead < 5000);
    let settled = run(&cache, 10 * TABLE as usize).lead;
    assert!((TABLE as usize..2 * TABLE as usize).contains(&settled), "{settled}");
    assert!(Forecast::new(&cache, SPACE).unwrap().useful_lead().abs_diff(settled as u64) < TABLE / 8);
}

#[test]
fn a_long_lead_that_an_earlier_loop_has_left_shrinks_once_the_cache_is_all_awaited() {
    let cache = half_cached_table();
    let mut earlier = Forecast::new(&cache, SPACE).unwrap();
    earlier.extend(&cache, &vec![0; 1 << 20]);
    (0..20).for_each(|_| cache.windows.adjust_lead(0.9, false));
    assert!(earlier.useful_lead() > 16 * TABLE);
    drop(earlier);
    let mut later = Forecast::new(&cache, SPACE).unwrap();
    later.extend(&cache, &Vec::from_iter(0..TABLE));
    cache.windows.adjust_lead(0.0, true);
    assert!(later.useful_lead() < TABLE);
}

#[test]
fn it_is_given_up_soon_after_its_thread_has_left_the_loop_and_then_keeps_no_page() {
    let cache = half_cached_table();
    let mut prediction = run(&cache, TABLE as usize).prediction;
    let stray = |_: &u32| {
        prediction.strayed();
        !prediction.is_over()
    };
    assert!((10..130).contains(&(0..1000).take_while(stray).count()));
    assert!((pages_not_awaited(&cache).len() as u64) < LIMIT / 4);
    drop(prediction);
    assert_eq!(pages_not_awaited(&cache).len() as u64, cache.budget.counts().cached);
}

#[test]
fn it_outlasts_misses_on_pages_that_it_asked_for_but_not_on_others() {
    let cache = half_cached_table();
    let mut prediction = Prediction::new(vec![Forecast::new(&cache, SPACE).unwrap()], 1, 64, 8.0);
    prediction.extend(&cache, 0, &Vec::from_iter(2..4096));
    prediction.credit(256.0);
    let late = prediction.take_due().concat();
    assert!(late.len() >= 128);
    late.iter().for_each(|&page| prediction.missed_alone(page));
    assert!(!prediction.is_over());
    late.iter().for_each(|&page| prediction.missed_alone(page + 2048));
    assert!(prediction.is_over());
}

/// The agent would wait for such a page, while evictions wait for the agent.
#[test]
fn a_directory_never_calls_a_page_settled_that_is_leaving_or_has_been_unmapped() {
    let (cache, mut directory) = (half_cached_table(), Directory::new(SPACE));
    assert!(directory.is_settled(&cache, 2) && !directory.is_settled(&cache, 3));
    set(&cache, 2, Entry::CACHED | Entry::BUSY);
    assert!(!directory.is_settled(&cache, 2));
    cache.shards.with(0, |locked| {
        let (part, ledger) = locked.shard.part(SPACE);
        part.table.forget(&(0..REGION), ledger);
    });
    assert!(!directory.is_settled(&cache, 4));
    set(&cache, 3, Entry::CACHED);
    assert!(directory.is_settled(&cache, 3) && !directory.is_settled(&cache, 4));
}
