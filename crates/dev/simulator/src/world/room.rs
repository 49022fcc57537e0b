//! Memory machines that are short of room: their frames and disks, the moves between forms, and refused writes.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use sk_manager::detector::TICK;
use sk_memory::node::Fill;
use sk_memory::store::{Converted, Form, Means, Media, Move, Plan, Store};
use sk_protocol::ids::{NodeName, Role};
use sk_protocol::memory::{Downstream, Hello, JobKey, Upstream};
use sk_protocol::page::{PAGE_BYTES, PageVersion};
use sk_protocol::placement::Room;

use super::{Checked, World};
use crate::model::Frame;

pub const REFUSED_WRITES: &str = "writes refused for want of room";
pub const PULLS_WITHOUT_ROOM: &str = "pulls without room";
const GRACE: Duration = Duration::from_millis(1500);
const PLENTY: u64 = 1 << 20;
/// Every machine claims as much, so the small ones get more than they can hold, as survivors of several losses do.
const CLAIMED_BYTES: u64 = 1 << 30;
/// Jobs are ended one at a time, and each may first wait for the grace time.
const STARVING_TICKS: u64 = 600;

/// In pages. A machine keeps it through restarts.
#[derive(Clone, Copy, Debug)]
pub struct Size {
    frames: u64,
    slots: u64,
}

impl Size {
    /// Some racks have frames for everything, some have room on disk, and the rest have small machines.
    pub fn draw(rng: &mut SmallRng, names: impl Iterator<Item = NodeName>) -> BTreeMap<NodeName, Self> {
        let kind = rng.random_range(0..3);
        let mut size = || match kind {
            0 => Self { frames: PLENTY, slots: PLENTY },
            1 => Self { frames: rng.random_range(8..24), slots: PLENTY },
            _ => Self { frames: rng.random_range(8..32), slots: rng.random_range(0..3) * 8 },
        };
        names.filter(|name| name.role == Role::Memory).map(|name| (name, size())).collect()
    }
}

#[derive(Default)]
pub struct Hardware {
    disk: Mutex<BTreeMap<u64, Vec<u8>>>,
    pub next_fault: Mutex<Option<StoreFault>>,
}

/// What goes wrong next, once.
#[derive(Clone, Copy, PartialEq)]
pub enum StoreFault {
    /// It puts garbage in its slots, and fails.
    TornWrite,
    NoFrames,
    /// In this byte of a new frame.
    FlippedBit(usize),
}

impl Hardware {
    pub fn corrupt(&self, slot: u64) {
        self.disk.lock().unwrap().insert(slot, vec![0xba; PAGE_BYTES]);
    }

    /// Reads fail there until it is written again.
    pub fn make_unreadable(&self, slot: u64) {
        self.disk.lock().unwrap().remove(&slot);
    }

    fn suffers(&self, next_fault: StoreFault) -> bool {
        self.next_fault.lock().unwrap().take_if(|next| *next == next_fault).is_some()
    }
}

impl Media<Frame> for Hardware {
    fn make_frames(&self, count: usize, fill: &mut dyn FnMut(&mut [&mut [u8]])) -> Option<Vec<Frame>> {
        if self.suffers(StoreFault::NoFrames) {
            return None;
        }
        let mut frames = vec![vec![0xaa; PAGE_BYTES]; count];
        fill(&mut frames.iter_mut().map(|frame| &mut frame[..]).collect::<Vec<_>>());
        if let (Some(StoreFault::FlippedBit(byte)), Some(frame)) =
            (*self.next_fault.lock().unwrap(), frames.first_mut())
        {
            frame[byte] ^= 1;
        }
        Some(frames.into_iter().map(Arc::new).collect())
    }

    fn write(&self, first_slot: u64, pages: &[&[u8]]) -> io::Result<()> {
        if self.suffers(StoreFault::TornWrite) {
            self.corrupt(first_slot);
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.disk.lock().unwrap().extend((first_slot..).zip(pages.iter().map(|page| page.to_vec())));
        Ok(())
    }

    fn read(&self, first_slot: u64, pages: &mut [&mut [u8]]) -> io::Result<()> {
        let disk = self.disk.lock().unwrap();
        for (slot, page) in (first_slot..).zip(pages) {
            page.copy_from_slice(disk.get(&slot).ok_or(io::ErrorKind::InvalidData)?);
        }
        Ok(())
    }
}

/// What is done with pages, by their [`Form`]. A run of many seeds must have done all of it.
pub const READS: [&str; 3] = ["reads of plain pages", "reads of compressed pages", "reads of spilled pages"];
pub const PULLS: [&str; 3] = ["pulls of plain pages", "pulls of compressed pages", "pulls of spilled pages"];
pub const DAMAGE: [&str; 3] = ["damaged plain pages", "damaged compressed pages", "damaged spilled pages"];

/// A move whose pages have been copied. Any number of changes may overtake it.
pub type Moving = Option<Converted<Frame>>;

impl World {
    fn now(&self) -> Duration {
        TICK * self.tick as u32
    }

    /// Counts something that is about to be done with a machine's page.
    pub fn count_by_form(&mut self, what: [&'static str; 3], name: NodeName, job: JobKey, page: PageVersion) {
        let store = self.memory[&name].store.clone();
        let shards = store.shards(store.group_of(job.attempt, page.number.region()));
        if let Some(form) = shards.get(&job).and_then(|shard| shard.contents(page)?.form()) {
            self.count(what[form as usize]);
        }
    }

    /// Compressed pages count as half a frame each.
    fn frames_in_use(&self, name: NodeName) -> u64 {
        let machine = &self.memory[&name];
        let census = machine.store.census(self.now(), machine.node.id(), &machine.node.view().placement);
        census.regions.iter().map(|one| u64::from(one.counts.held + one.counts.compressed.div_ceil(2))).sum()
    }

    fn has_frames(&self, name: NodeName, count: usize) -> bool {
        let frames = self.sizes[&name].frames;
        count == 0 || frames == PLENTY || self.frames_in_use(name) + count as u64 <= frames
    }

    /// Returns whether the machine has no room for the message, and has dropped it.
    pub fn refuses(&mut self, name: NodeName, from: Hello, message: &Downstream) -> bool {
        let Downstream::Change(change) = message else { return false };
        // With room on disk, the real one would wait for its moves.
        if self.sizes[&name].slots == PLENTY || self.has_frames(name, change.edit.pages().len()) {
            return false;
        }
        let now = self.now();
        self.note(REFUSED_WRITES, format_args!("{name}"));
        self.act_on_memory(name, |node| node.refuse(now, GRACE, from, change));
        true
    }

    pub fn has_room_to_pull(&mut self, name: NodeName, pages: usize) -> bool {
        let has_room = self.sizes[&name].slots == PLENTY || self.has_frames(name, pages);
        if !has_room {
            let now = self.now();
            self.count(PULLS_WITHOUT_ROOM);
            self.act_on_memory(name, |node| node.lacks_room_to_repair(now, GRACE));
        }
        has_room
    }

    /// A job that has been refused room for too long is ended by its compute node.
    pub fn end_job_without_room(&mut self, name: NodeName, message: &Upstream) {
        if let (Upstream::NoRoom { job, .. }, Some(machine)) = (message, self.compute.get(&name))
            && machine.jobs.contains_key(&job.attempt)
        {
            self.note("jobs ended for want of room", format_args!("{job:?}"));
            self.end_job(*job);
        }
    }

    /// What the machine's tiering thread would do in one step.
    pub fn step_room(&mut self, name: NodeName, takes_work: bool) {
        let Size { frames, slots } = self.sizes[&name];
        let (store, now) = (self.memory[&name].store.clone(), self.now());
        store.slots.set_limit(slots);
        let used = if frames == PLENTY { 0 } else { self.frames_in_use(name) };
        let fill = Fill {
            used_bytes: used + store.slots.used(),
            space_bytes: frames + slots,
            dram_bytes: frames,
            has_spilled: store.slots.used() > 0,
            takes_writes: used + 4 <= frames,
            is_full_of_records: false,
        };
        let pressure = self.act_on_memory(name, |node| node.review_room(now, GRACE, fill));
        let machine = self.memory.get_mut(&name).expect("it is running");
        machine.room = pressure.map(|pressure| Room { space_bytes: CLAIMED_BYTES, pressure });
        if let Some(converted) = machine.moving.take() {
            let made = Form::MOVES.iter().zip(store.finish_move(converted)).filter(|&(_, pages)| pages > 0);
            made.for_each(|((.., name), _)| self.count(name));
        } else if frames != PLENTY
            && let Some(next) = self.choose_move(name, used, takes_work)
        {
            self.begin_move(name, &store, next);
        }
    }

    /// Mostly what the real plan says, but any move must be safe at any time.
    fn choose_move(&mut self, name: NodeName, used: u64, takes_work: bool) -> Option<Move> {
        let (machine, frames) = (&self.memory[&name], self.sizes[&name].frames);
        let census = machine.store.census(self.now(), machine.node.id(), &machine.node.view().placement);
        if takes_work && self.rng.random_ratio(1, 4) {
            let one = census.regions.iter().choose(&mut self.rng)?;
            let to = [Form::Plain, Form::Compressed, Form::Spilled][self.rng.random_range(0..3)];
            return Some(Move { job: one.job, region: one.region, to });
        }
        let means = Means { compresses: true, has_disk_room: machine.store.slots.free() > 0 };
        let page = PAGE_BYTES as u64;
        Plan::new(census, means, (frames - 6) * page, used > frames - 5).next(used * page)
    }

    fn begin_move(&mut self, name: NodeName, store: &Store<Frame>, next: Move) {
        let Some(batch) = store.begin_move(next).pop() else { return };
        let what = match next.to {
            Form::Plain => "moves back to plain frames",
            Form::Compressed => "moves to compressed frames",
            Form::Spilled => "moves to disk",
        };
        self.note(what, format_args!("{name} {next:?}"));
        let machine = self.memory.get_mut(&name).expect("it is running");
        let next_fault =
            [StoreFault::TornWrite, StoreFault::NoFrames].get(self.rng.random_range(0..20)).copied();
        *machine.hardware.next_fault.lock().unwrap() = next_fault;
        machine.moving = store.convert(batch);
        *machine.hardware.next_fault.lock().unwrap() = None;
    }

    pub fn may_run_out_of_room(&self) -> bool {
        self.sizes.values().any(|size| size.slots != PLENTY)
    }

    /// However little room the rack has, every write is taken or its job is ended. Then two machines get room, and
    /// repair must find it.
    pub fn starve_then_make_room(&mut self) -> Checked {
        if !self.may_run_out_of_room() {
            return Ok(());
        }
        let is_idle = |world: &Self| world.compute.values().all(|machine| machine.is_idle());
        if !self.run_calmly_until(STARVING_TICKS, is_idle)? {
            return Err("a job hangs for want of room".into());
        }
        for size in self.sizes.values_mut().choose_multiple(&mut self.rng, 2) {
            size.slots = PLENTY;
        }
        Ok(())
    }

    /// Every slot that is taken belongs to a page.
    pub fn check_slots(&mut self) -> Checked {
        let now = self.now();
        for (name, machine) in &mut self.memory {
            machine.moving = None;
            let census = machine.store.census(now, machine.node.id(), &machine.node.view().placement);
            let spilled: u64 = census.regions.iter().map(|one| u64::from(one.counts.spilled)).sum();
            if spilled != machine.store.slots.used() {
                return Err(format!(
                    "{name} has taken {} slots for {spilled} pages",
                    machine.store.slots.used()
                ));
            }
        }
        Ok(())
    }
}
