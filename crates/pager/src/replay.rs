//! Runs the policies on a recorded trace, with no kernel and no network, and prices what they do.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use sk_protocol::page::SpaceId;
use sk_sys::userfaultfd::Features;

use crate::fill::Parked;
use crate::fill::plan::{self, Fill, Plan};
use crate::policy::Geometry;
use crate::process::Process;
use crate::state::{JobState, Operation, SpaceState, Waiter};
use crate::table::{Entry, Inheritance, Origin, Page, PageTable, REGION, overlap, runs};

pub static ON: AtomicBool = AtomicBool::new(false);

#[derive(Debug, Default)]
pub struct Bill {
    pub faults: u64,
    pub misses: u64,
    pub fetched: u64,
    pub zeroed: u64,
    pub huge: u64,
    pub evicted: u64,
    pub unused: u64,
    /// Microseconds.
    pub waited: f64,
    pub background: f64,
}

struct Replay {
    state: JobState,
    bill: Bill,
    /// For each page: 1 if it has been touched since it was filled, 2 if ever.
    touched: HashMap<(u64, u64), [u8; 512]>,
    kinds: HashMap<&'static str, (u64, u64, u64)>,
    filled_by: HashMap<(u64, u64), [&'static str; 512]>,
}

thread_local!(pub static KIND: std::cell::Cell<&'static str> = const { std::cell::Cell::new("") });

fn process(id: u64) -> Arc<Process> {
    let null = std::os::fd::OwnedFd::from(std::fs::File::open("/dev/null").expect("it exists"));
    Arc::new(Process::new(SpaceId(id), null.into(), Features { can_move: true }))
}

pub fn run(trace: &[u8], cache_pages: u64) -> Bill {
    ON.store(true, Ordering::Relaxed);
    let state = JobState::new(Geometry::new(cache_pages), 1 << 30);
    let mut replay = Replay {
        state,
        bill: Bill::default(),
        touched: HashMap::new(),
        kinds: HashMap::new(),
        filled_by: HashMap::new(),
    };
    let (every, mut last) = (crate::tune("EVERY", u64::MAX), (0, 0, 0));
    for (index, record) in trace.chunks_exact(32).enumerate() {
        let word = |index: usize| u64::from_ne_bytes(record.as_chunks().0[index]);
        replay.apply(word(0) as u8, word(0) >> 8, [word(1), word(2), word(3)]);
        if (index as u64 + 1).is_multiple_of(every) {
            let now = (replay.bill.misses, replay.bill.fetched, replay.bill.zeroed);
            let mut heats = [0; 8];
            for region in replay.state.spaces.values().flat_map(|space| space.table.regions.values()) {
                region
                    .entries()
                    .iter()
                    .filter(|entry| entry.has(Entry::CACHED))
                    .for_each(|entry| heats[entry.heat() as usize] += 1);
            }
            println!(
                "{index:9} miss {:7} fetch {:7} zero {:7} total {:7} heats {heats:?}",
                now.0 - last.0,
                now.1 - last.1,
                now.2 - last.2,
                replay.state.total_pages()
            );
            last = now;
        }
    }
    if crate::tune("KINDS", 0) == 1 {
        println!("{:?}", replay.kinds.iter().collect::<std::collections::BTreeMap<_, _>>());
    }
    replay.bill
}

impl Replay {
    fn apply(&mut self, kind: u8, id: u64, [a, b, c]: [u64; 3]) {
        self.state
            .spaces
            .entry(SpaceId(id))
            .or_insert_with(|| SpaceState::new(process(id), PageTable::default()));
        if kind == b'F' {
            return self.touch(id, a, b as u32);
        }
        let range = if matches!(kind, b'K' | b'X') { 0..Page::MAX } else { a..b };
        while let Some(parked) = self
            .state
            .space(SpaceId(id))
            .0
            .staging
            .unpark(|parked| !overlap(&parked.operation.pages, &range).is_empty())
        {
            self.land(id, parked);
        }
        if matches!(kind, b'U' | b'D') {
            for index in self.state.spaces[&SpaceId(id)]
                .table
                .regions
                .range(a / REGION..b.div_ceil(REGION))
                .map(|(index, _)| *index)
            {
                if let Some(marks) = self.touched.get_mut(&(id, index)) {
                    overlap(&range, &(index * REGION..(index + 1) * REGION))
                        .for_each(|page| marks[(page % REGION) as usize] = 0);
                }
            }
        }
        let (space, ledger) = self.state.space(SpaceId(id));
        match kind {
            b'M' => {
                drop(space.table.unmap(&range, ledger));
                space.table.layout.add(range, Origin::Zero, Inheritance::Copy)
            }
            b'U' => drop(space.table.unmap(&range, ledger)),
            b'D' => drop(space.table.forget(&range, ledger)),
            b'R' => space.table.relocate(&range, c, ledger),
            b'K' => {
                let table = space.table.fork(ledger).0;
                self.state.spaces.insert(SpaceId(a), SpaceState::new(process(a), table));
                let inherited: Vec<_> = self
                    .touched
                    .iter()
                    .filter(|(key, _)| key.0 == id)
                    .map(|(key, marks)| ((a, key.1), *marks))
                    .collect();
                self.touched.extend(inherited);
            }
            _ => {
                space.table.release(ledger);
                self.state.spaces.remove(&SpaceId(id));
            }
        }
    }

    fn touch(&mut self, id: u64, page: Page, thread: u32) {
        self.touched.entry((id, page / REGION)).or_insert([0; 512])[(page % REGION) as usize] = 3;
        while !self.state.spaces[&SpaceId(id)].table.entry(page).is_settled() {
            let process = self.state.spaces[&SpaceId(id)].process.clone();
            let waiter = Waiter { process, page, thread, since: Instant::now() };
            self.bill.faults += 1;
            self.bill.waited += 18.0;
            match plan::for_fault(&mut self.state, &waiter, false, false) {
                Plan::Fill(fill) => self.fill(id, fill, true),
                Plan::Land(parked) => self.land(id, parked),
                _ => {}
            }
            self.make_room();
            while let Some((process, fill)) = plan::for_hint(&mut self.state) {
                KIND.set("ahead");
                self.fill(process.id.0, fill, false);
                self.make_room();
            }
        }
        if crate::tune("BITS", 0) == 1 {
            let (space, ledger) = self.state.space(SpaceId(id));
            let now = ledger.now;
            space.table.update(&[page], ledger, |entry| entry.stamped(now));
        }
    }

    fn make_room(&mut self) {
        loop {
            let (now, age) = (self.state.ledger.now.0, self.state.geometry.limit / 4);
            let forgotten = self.state.spaces.iter_mut().find_map(|(id, space)| {
                Some((id.0, space.staging.unpark(|parked| parked.since.0 + age <= now)?))
            });
            if let Some((id, parked)) = forgotten {
                self.land(id, parked);
            }
            if !self.state.needs_room() {
                return;
            }
            let is_blank = |id, page: Page| {
                let mark = &mut self.touched.entry((id, page / REGION)).or_insert([0; 512])
                    [(page % REGION) as usize];
                if *mark & 1 == 0 {
                    self.bill.unused += 1;
                    let kind = self
                        .filled_by
                        .get(&(id, page / REGION))
                        .map_or("", |kinds| kinds[(page % REGION) as usize]);
                    self.kinds.entry(kind).or_default().2 += 1;
                }
                *mark &= 2;
                *mark == 0
            };
            let Some(pages) = crate::evict::pretend(&mut self.state, is_blank) else { return };
            self.bill.evicted += pages.len() as u64;
            let span = pages[pages.len() - 1] - pages[0];
            self.bill.background +=
                150.0 + 2.2 * pages.len() as f64 + 1.0 * runs(pages).len() as f64 + 0.04 * span as f64;
        }
    }

    fn fill(&mut self, id: u64, mut fill: Fill, is_awaited: bool) {
        let (count, fetched) = (fill.pages.len() as u64, fill.versions.iter().flatten().count() as u64);
        let kind = self.kinds.entry(KIND.get()).or_default();
        *kind = (kind.0 + 1, kind.1 + count, kind.2);
        let kinds = self.filled_by.entry((id, fill.pages[0] / REGION)).or_insert([""; 512]);
        fill.pages.iter().for_each(|page| kinds[(page % REGION) as usize] = KIND.get());
        self.bill.misses += u64::from(fetched > 0 && is_awaited);
        self.bill.fetched += fetched;
        self.bill.zeroed += count - fetched;
        self.bill.huge += u64::from(fill.slot.is_some());
        let install = if fill.slot.is_some() {
            550.0
        } else {
            1.7 * count as f64 + 1.5 * runs(fill.pages.iter().copied()).len() as f64
        };
        let cost = install + if fetched > 0 { 20.0 + 2.0 * fetched as f64 } else { 0.0 };
        *if is_awaited { &mut self.bill.waited } else { &mut self.bill.background } += cost;
        if let Some(buffer) = fill.buffer.take() {
            self.state.fill_buffers.take_back(Some(buffer), self.state.ledger.now);
        }
        let since = self.state.ledger.now;
        match fill.slot.map(|slot| Parked { operation: fill.operation.clone(), slot, since }) {
            Some(parked) if is_awaited => self.land(id, parked),
            Some(parked) => self.state.space(SpaceId(id)).0.staging.parked.push(parked),
            None => self.conclude(id, &fill.operation, &fill.pages),
        }
    }

    fn land(&mut self, id: u64, parked: Parked) {
        self.bill.waited += 120.0;
        let pages: Vec<Page> = parked.operation.pages.clone().collect();
        let (space, ledger) = self.state.space(SpaceId(id));
        space.staging.give_back(parked.slot, true);
        let now = ledger.now;
        space.table.update(&pages, ledger, |entry| entry.stamped(now));
        self.conclude(id, &parked.operation, &pages);
    }

    fn conclude(&mut self, id: u64, operation: &Operation, pages: &[Page]) {
        let (space, ledger) = self.state.space(SpaceId(id));
        space.table.update(pages, ledger, |entry| entry.without(Entry::BUSY));
        space.end(operation);
    }
}
