//! A compute machine: the real change log and search, driven by jobs that change and read at random.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use rand::Rng;
use rand::seq::IteratorRandom;
use sk_memory_client::log::{ChangeLog, Inheritance, Outgoing};
use sk_memory_client::search::{Next, Search};
use sk_protocol::ids::{AttemptId, Epoch, JobId, NodeId, NodeName};
use sk_protocol::memory::{Downstream, Edit, JobKey, Writer};
use sk_protocol::page::SpaceId;
use sk_protocol::placement::GroupId;
use sk_protocol::view::RackView;

use super::room::READS;
use super::{Checked, World};
use crate::model::{DIGEST_KEY, Job, Page};

const MAX_JOBS: usize = 2;
const WINDOW: usize = 24;

pub struct ComputeMachine {
    pub id: NodeId,
    pub view: Arc<RackView>,
    /// The monitor's, which only frees memory.
    log: ChangeLog<Ticket>,
    shims: BTreeMap<AttemptId, Shim>,
    pub jobs: BTreeMap<AttemptId, Job>,
    /// The writes that the log has let go of, which have yet to be checked.
    pub released: Rc<RefCell<Vec<Write>>>,
    read: Option<Read>,
    /// When each write that the log still has was made.
    under_way: Vec<(u64, Weak<()>)>,
}

/// Sends one job's changes on links of its own, and hears of views later than its monitor.
struct Shim {
    log: ChangeLog<Ticket>,
    map_epoch: Epoch,
}

pub struct Write {
    pub job: JobKey,
    pub pages: Vec<Page>,
    pub map_epoch: Epoch,
}

pub struct Ticket {
    write: Option<Write>,
    life: Rc<()>,
    released: Rc<RefCell<Vec<Write>>>,
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.released.borrow_mut().extend(self.write.take());
    }
}

struct Read {
    attempt: AttemptId,
    space: SpaceId,
    page: Page,
    search: Search,
}

impl ComputeMachine {
    pub fn new(id: NodeId, view: Arc<RackView>) -> Self {
        let log = ChangeLog::new(id, view.clone());
        Self {
            id,
            view,
            log,
            shims: BTreeMap::new(),
            jobs: BTreeMap::new(),
            released: Rc::default(),
            read: None,
            under_way: Vec::new(),
        }
    }

    fn start_shim(&mut self, attempt: AttemptId) {
        let mut log = ChangeLog::for_one_job(self.id, self.view.clone());
        log.open(attempt, DIGEST_KEY, u64::MAX);
        self.shims.insert(attempt, Shim { log, map_epoch: self.view.placement.epoch });
        self.log.open(attempt, DIGEST_KEY, 0);
    }

    pub fn oldest_write(&self) -> Option<u64> {
        self.under_way.iter().find(|(_, life)| life.strong_count() > 0).map(|&(tick, _)| tick)
    }

    pub fn is_idle(&self) -> bool {
        self.log.is_idle() && self.shims.values().all(|shim| shim.log.is_idle())
    }

    /// A page that has been changed since would be in the cache.
    fn still_needs(&self, read: &Read) -> bool {
        let space = self.jobs.get(&read.attempt).and_then(|job| job.spaces.get(&read.space));
        let current = space.and_then(|space| space.pages.get(&read.page.version.number));
        current.is_some_and(|page| Rc::ptr_eq(&page.is_evicted, &read.page.is_evicted))
    }
}

impl World {
    /// Does nothing if there is no such process on a compute machine.
    pub fn act_on_log(&mut self, writer: Writer, act: impl FnOnce(&mut ChangeLog<Ticket>)) {
        let Some(machine) = self.compute.get_mut(&writer.node.name) else { return };
        let log = match writer.job {
            Some(attempt) => machine.shims.get_mut(&attempt).map(|shim| &mut shim.log),
            None => Some(&mut machine.log),
        };
        let Some(log) = log else { return };
        act(log);
        for Outgoing { to, change, entry, pages, .. } in log.take_outgoing() {
            let all = entry.data.as_ref().and_then(|ticket| ticket.write.as_ref());
            let frames =
                pages.iter().map(|&index| all.expect("a write has data").pages[index].contents.clone());
            self.network.forward(writer, to, Downstream::Change(change), frames.collect());
        }
    }

    pub fn step_compute(&mut self, name: NodeName, takes_work: bool) -> Checked {
        self.pass_view_to_a_shim(name);
        match self.rng.random_range(0..6) {
            0 => match self.view_for(name) {
                Some(view) if view.is_fenced(self.compute[&name].id) => self.stop(name),
                Some(view) => {
                    self.machine(name).view = view.clone();
                    self.act_on_log(self.compute[&name].id.into(), |log| drop(log.follow(view)));
                }
                None => {}
            },
            1 | 2 if takes_work => self.change_memory(name),
            _ if takes_work => return self.read_memory(name),
            _ => {}
        }
        Ok(())
    }

    pub fn end_job(&mut self, job: JobKey) {
        let machine = self.machine(job.owner.name);
        machine.jobs.remove(&job.attempt);
        let used = machine.shims.remove(&job.attempt).map(|shim| shim.log.used_groups());
        // A shim that has crashed says nothing.
        let used = used.filter(|_| !job.attempt.job.0.is_multiple_of(3));
        self.note("changes", format_args!("{} {:?} {:?}", job.owner.name, job.attempt, Edit::Close));
        self.end_links_of(job.into());
        if !self.defers_closing(job) {
            self.act_on_log(job.owner.into(), |log| log.close_delegated(job.attempt, used.as_deref()));
        }
    }

    fn pass_view_to_a_shim(&mut self, name: NodeName) {
        let machine = self.compute.get_mut(&name).expect("it is running");
        let Some((&attempt, shim)) = machine.shims.iter_mut().choose(&mut self.rng) else { return };
        let (job, view) = (JobKey { attempt, owner: machine.id }, machine.view.clone());
        shim.map_epoch = view.placement.epoch;
        self.act_on_log(job.into(), |log| drop(log.follow(view)));
    }

    fn change_memory(&mut self, name: NodeName) {
        let machine = self.compute.get_mut(&name).expect("it is running");
        if machine.jobs.len() < MAX_JOBS {
            let attempt = AttemptId { job: JobId(self.rng.random()), attempt: 0 };
            machine.jobs.insert(attempt, Job::default());
            return machine.start_shim(attempt);
        }
        let (&attempt, job) = machine.jobs.iter_mut().choose(&mut self.rng).expect("there are jobs");
        let key = JobKey { attempt, owner: machine.id };
        if self.rng.random_ratio(1, 40) {
            return self.end_job(key);
        }
        let shim = &machine.shims[&attempt];
        match &self.moves {
            Some(moves) if moves.contains_key(&key) || self.checkpoints.has_frozen(key) => return,
            _ if self.checkpoints.are_taken && shim.log.is_idle() && self.rng.random_ratio(1, 2) => {
                return self.begin_checkpoint(key);
            }
            Some(_) if shim.log.is_idle() && self.rng.random_ratio(1, 4) => return self.begin_job_move(key),
            _ => {}
        }
        if shim.log.unacknowledged(attempt) >= WINDOW {
            return;
        }
        let (edit, pages) = job.change(&mut self.rng);
        let write = Write { job: key, pages, map_epoch: shim.map_epoch };
        let ticket = Ticket { write: Some(write), life: Rc::default(), released: machine.released.clone() };
        machine.under_way.retain(|(_, life)| life.strong_count() > 0);
        machine.under_way.push((self.tick, Rc::downgrade(&ticket.life)));
        self.note("changes", format_args!("{name} {attempt:?} {edit:?}"));
        self.act_on_log(key.into(), |log| log.record(attempt, edit, Some(ticket)));
    }

    /// The job is frozen from now on, and its heir asks for its pages.
    fn begin_job_move(&mut self, from: JobKey) {
        let inheritance = self.inheritance_of(from);
        let target =
            self.compute.keys().copied().filter(|&name| self.faults.is_running(name)).choose(&mut self.rng);
        let Some((inheritance, target)) = inheritance.zip(target) else { return };
        let heir = self.start_heir(from, target);
        self.moves.get_or_insert_default().insert(from, heir);
        self.act_on_log(heir.into(), |log| log.inherit(heir.attempt, inheritance, None));
    }

    pub fn start_heir(&mut self, from: JobKey, target: NodeName) -> JobKey {
        self.note("stays begun", format_args!("{from:?} to {target}"));
        let attempt = from.attempt.at_stay(self.tally["stays begun"] as u16);
        let machine = self.machine(target);
        machine.start_shim(attempt);
        JobKey { attempt, owner: machine.id }
    }

    pub fn go_on(&mut self, from: JobKey, heir: JobKey, job: Job) {
        self.machine(heir.owner.name).jobs.insert(heir.attempt, job);
        self.history.inherited(from, heir);
    }

    pub fn inheritance_of(&self, job: JobKey) -> Option<Inheritance> {
        self.compute[&job.owner.name].shims[&job.attempt].log.inheritance(job.attempt)
    }

    pub fn has_shim(&self, job: JobKey) -> bool {
        self.is_alive(job.owner) && self.compute[&job.owner.name].shims.contains_key(&job.attempt)
    }

    pub fn is_acknowledged(&self, job: JobKey) -> bool {
        self.compute[&job.owner.name].shims[&job.attempt].log.is_idle()
    }

    /// As the manager does, it lets an heir go on only if the original has lasted until the heir had its pages.
    pub fn conclude_moves(&mut self) {
        for (from, heir) in self.moves.clone().unwrap_or_default() {
            let exists = |job| self.has_shim(job);
            let loser = if !exists(heir) {
                None
            } else if !exists(from) || self.manager.view().is_fenced(from.owner) {
                Some(heir)
            } else if !self.is_acknowledged(heir) {
                continue;
            } else if self.rng.random_ratio(1, 4) {
                Some(heir)
            } else {
                self.note("moves completed", format_args!("{from:?} is now {heir:?}"));
                let job = self.compute[&from.owner.name].jobs[&from.attempt].clone();
                self.go_on(from, heir, job);
                Some(from)
            };
            self.moves.get_or_insert_default().remove(&from);
            loser.into_iter().for_each(|job| self.end_job(job));
        }
    }

    /// Asks one node, so that a search may outlast maps, repairs and faults.
    fn read_memory(&mut self, name: NodeName) -> Checked {
        let unfinished = self.machine(name).read.take().filter(|read| self.compute[&name].still_needs(read));
        let Some(mut read) = unfinished.or_else(|| self.begin_read(name)) else { return Ok(()) };
        let (owner, view) = (self.compute[&name].id, self.compute[&name].view.clone());
        let (job, version) = (JobKey { attempt: read.attempt, owner }, read.page.version);
        let region = version.number.region();
        let group = GroupId::of(read.attempt, region, view.placement.group_count());
        let node = match read.search.next(&view, view.placement.group(group), 0, version.number, |_| false) {
            Next::Ask(node) => node,
            Next::GiveUp(loss) => return self.check_loss(job, group, version, &loss),
        };
        if !self.connects(owner, node) || self.view_of(node.name).is_fenced(owner) {
            read.search.silent(node);
        } else {
            self.count_by_form(READS, node.name, job, version);
            let store = &self.memory[&node.name].store;
            match store
                .read(job, &[version])
                .expect("frames are short only for moves")
                .remove(0)
                .filter(|frame| version.matches(DIGEST_KEY, frame))
            {
                Some(frame) if frame == read.page.contents => {
                    self.count("reads with the right contents");
                    return Ok(());
                }
                Some(_) => {
                    return Err(format!("{name} read wrong contents of {version:?} from {}", node.name));
                }
                None => {
                    store.read_checked(job, &[version]).for_each(drop);
                    read.search.denied(0, node, self.view_of(node.name).placement.epoch);
                }
            }
        }
        self.machine(name).read = Some(read);
        Ok(())
    }

    fn begin_read(&mut self, name: NodeName) -> Option<Read> {
        let (&attempt, job) = self.compute[&name].jobs.iter().choose(&mut self.rng)?;
        let (&space, contents) = job.spaces.iter().choose(&mut self.rng)?;
        let page = contents.pages.values().filter(|page| page.is_evicted.get()).choose(&mut self.rng)?;
        Some(Read { attempt, space, page: page.clone(), search: Search::default() })
    }

    fn machine(&mut self, name: NodeName) -> &mut ComputeMachine {
        self.compute.get_mut(&name).expect("it is running")
    }
}
