//! A compute node: the shipped holder of leases, with programs that call it and a random choice of what to lease.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use sk_protocol::ids::NodeId;
use sk_protocol::storage::*;
use sk_storage_client::{Attempt, Holder, Route, Term};

use super::Shared;
use super::group::{Group, Reply};
use super::load::{Call, Known};
use super::truth::Check;

const PROGRAMS: usize = 2;

pub struct Node {
    pub id: NodeId,
    pub session: SessionId,
    pub has_ended: bool,
    /// How often it asks for a lease that would help. One that never does is like a login machine.
    eagerness: f64,
    clock_rate: f64,
    holder: Holder,
    term: Term,
    numbers: Range<u64>,
    known: Known,
    programs: [Option<(Call, Wait)>; PROGRAMS],
    /// By sequence number, with who waits for each and when it was first sent.
    requests: BTreeMap<u64, (NamesRequest, Caller, Duration)>,
    /// For each program, the holder's count of releases when it last asked for a new file to be delegated.
    releases_at_request: [u64; PROGRAMS],
    counter: u64,
    still_used: Vec<InodeId>,
    idle_mark: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Caller {
    Program(usize),
    Updates,
    Recalls,
}

enum Wait {
    Nothing,
    Reply,
    Served(u64),
    Returned(InodeId),
    Downgraded(InodeId),
    /// For the journal to reach a position and for leases to be back. Then it asks the names group.
    Clear(u64, Vec<InodeId>),
}

impl Node {
    pub fn start(id: NodeId, group: &mut Group, shared: &mut Shared) -> Self {
        let (session, numbers) = group.open_session(id, shared.file_time());
        Self {
            id,
            session,
            has_ended: false,
            eagerness: *[0.0, 0.2, 0.7, 0.7].choose(&mut shared.random).expect("there are some"),
            clock_rate: shared.random.random_range(0.92..1.08),
            holder: Holder::default(),
            term: Term::default(),
            numbers,
            known: Known::default(),
            programs: Default::default(),
            requests: BTreeMap::new(),
            releases_at_request: [0; PROGRAMS],
            counter: 0,
            still_used: Vec::new(),
            idle_mark: 0,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.programs.iter().all(Option::is_none) && self.holder.has_settled(self.holder.steps_ever())
    }

    fn clock(&self, shared: &Shared) -> Duration {
        shared.now.mul_f64(self.clock_rate)
    }

    fn send(&mut self, shared: &mut Shared, caller: Caller, request: impl FnOnce(ChangeId) -> NamesRequest) {
        self.counter += 1;
        let finished_below = self.requests.keys().next().copied().unwrap_or(self.counter);
        let request = request(ChangeId { session: self.session, sequence: self.counter, finished_below });
        shared.post_request(self.session, self.counter, request.clone());
        self.requests.insert(self.counter, (request, caller, self.clock(shared)));
    }

    fn is_asking(&self, caller: Caller) -> bool {
        self.requests.values().any(|(_, other, _)| *other == caller)
    }

    /// Does one of the things that its threads might do next.
    pub fn act(&mut self, shared: &mut Shared, group: &Group) -> Check {
        match shared.random.random_range(0..100) {
            0..50 => return self.run_program(shared, group),
            50..70 if !self.is_asking(Caller::Updates) => return self.send_update(shared, group),
            70..80 if !self.is_asking(Caller::Recalls) => {
                self.send(shared, Caller::Recalls, |id| NamesRequest::AwaitRecalls(id.session, Vec::new()))
            }
            87..95 => {
                self.still_used.extend(self.holder.take_released());
                let done = self.still_used.extract_if(.., |_| shared.random.random_bool(0.8));
                done.for_each(|inode| self.holder.unused(inode));
            }
            95..99 => self
                .requests
                .iter()
                .for_each(|(&id, (request, ..))| shared.post_request(self.session, id, request.clone())),
            99 => match shared.random.random_range(0..4) {
                0 => self.idle_mark = self.holder.release_idle(self.idle_mark),
                1 => self.holder.trim(shared.random.random_range(4..40)),
                _ => self.holder.downgrade(),
            },
            _ => {}
        }
        Ok(())
    }

    fn send_update(&mut self, shared: &mut Shared, group: &Group) -> Check {
        let Some(update) = self.holder.next_update(shared.random.random_bool(0.1)) else { return Ok(()) };
        // A disk has lost its copy of a chunk, and there is no room for another.
        let mut chunks = update.steps.iter().flat_map(|step| step.change.new_chunks());
        if shared.has_faults && chunks.any(|chunk| chunk.inline.is_none() && shared.random.random_bool(0.1)) {
            self.holder.finish_update(&update, Err(FileError::NoSpace));
            shared.count("late errors");
            if group.names.has_session(self.session) {
                shared.truth.lose(self.session)?;
            }
        } else {
            self.send_with_receipts(shared, group, update);
        }
        Ok(())
    }

    fn send_with_receipts(&mut self, shared: &mut Shared, group: &Group, mut update: LeaseUpdate) {
        // Disks that are full or slow leave chunks inline, on credit.
        let has_disks = shared.random.random();
        for step in update.steps.iter_mut().filter(|step| has_disks || step.change.inline_weight() == 0) {
            add_receipts(&mut step.change, group);
        }
        self.send(shared, Caller::Updates, |id| NamesRequest::UpdateLeases(id, update));
    }

    fn run_program(&mut self, shared: &mut Shared, group: &Group) -> Check {
        let index = shared.random.random_range(0..PROGRAMS);
        self.counter += 1;
        let (call, wait) = match self.programs[index].take() {
            Some(program) => program,
            None if !shared.has_faults => return Ok(()),
            None => (
                self.known.choose(
                    &mut shared.random,
                    ChunkId::new(self.session, self.counter, ChunkKind::Ordinary),
                ),
                Wait::Nothing,
            ),
        };
        let holder = &self.holder;
        let next = match (&call, &wait) {
            (_, Wait::Reply) => Some(wait),
            (_, Wait::Served(ticket)) if !holder.has_served(*ticket) => Some(wait),
            (_, Wait::Returned(inode)) if holder.is_returning(*inode) => Some(wait),
            (_, Wait::Downgraded(inode)) if holder.blocks_queries(*inode) => Some(wait),
            (_, Wait::Clear(position, ours))
                if !holder.has_settled(*position) || ours.iter().any(|&inode| holder.is_returning(inode)) =>
            {
                Some(wait)
            }
            (_, Wait::Clear(position, _)) => {
                self.go_on_after_steps(shared, group, index, &call, *position)?
            }
            (Call::Sync, _) => Some(Wait::Clear(self.holder.hurry(), Vec::new())),
            (Call::Query(query), _) => self.query(shared, index, query)?,
            (Call::Change(change), _) => self.change(shared, index, change)?,
        };
        self.programs[index] = next.map(|wait| (call, wait));
        Ok(())
    }

    fn go_on_after_steps(
        &mut self,
        shared: &mut Shared,
        group: &Group,
        index: usize,
        call: &Call,
        position: u64,
    ) -> Result<Option<Wait>, String> {
        if group.names.has_session(self.session) {
            shared.truth.check_settled(self.session, position)?;
        }
        let Call::Change(mut change) = call.clone() else { return Ok(None) };
        add_receipts(&mut change, group);
        let makes_file = matches!(&change, Change::Create { inode, .. } if inode.kind == FileKind::Regular);
        let wants_file = makes_file && shared.has_faults && shared.random.random_bool(self.eagerness);
        self.releases_at_request[index] = self.holder.releases_ever();
        self.send(shared, Caller::Program(index), |id| match wants_file {
            true => NamesRequest::CreateAndDelegate { id, change, user: None },
            false => NamesRequest::Change(id, change, None),
        });
        Ok(Some(Wait::Reply))
    }

    /// Says whether the term lasts, and renews it if not.
    fn check_term(&mut self, shared: &mut Shared, index: usize) -> bool {
        let lasts = !self.term.left(self.clock(shared)).is_zero();
        if !lasts {
            let question = Query::Attributes(InodeId::ROOT);
            self.send(shared, Caller::Program(index), |id| NamesRequest::Query(id.session, question));
        }
        lasts
    }

    fn query(&mut self, shared: &mut Shared, index: usize, query: &Query) -> Result<Option<Wait>, String> {
        Ok(Some(match self.holder.route(query) {
            Route::Local(_) if !self.check_term(shared, index) => Wait::Reply,
            Route::Local(answer) => {
                shared.count("answers under a lease");
                shared.truth.check_answer(query, &answer)?;
                self.learn(&answer);
                return Ok(None);
            }
            Route::AfterReturnOf(inode) => Wait::Downgraded(inode),
            Route::Remote(_) if shared.has_faults && shared.random.random_bool(self.eagerness) => {
                Wait::Served(self.want(shared, query.subject(), LeaseMode::Shared))
            }
            Route::Remote(instead) => {
                if shared.has_faults && shared.random.random_bool(self.eagerness / 2.0) {
                    // Its grant may come before the answer, or after.
                    self.want(shared, query.subject(), LeaseMode::Shared);
                }
                let query = instead.unwrap_or(query.clone());
                self.send(shared, Caller::Program(index), |id| NamesRequest::Query(id.session, query));
                Wait::Reply
            }
        }))
    }

    fn want(&mut self, shared: &mut Shared, inode: InodeId, mode: LeaseMode) -> u64 {
        let scope =
            [LeaseScope::Inode, LeaseScope::Directory, LeaseScope::Tree][shared.random.random_range(0..3)];
        let name = shared.random.random_bool(0.5).then(|| vec![shared.random.random_range(b'a'..b'e')]);
        // As for a long file, or a lease that has been given back by the time of the grant.
        let has_entries = shared.random.random_bool(0.1);
        self.holder.want(Want { name, has_entries, ..Want::new(inode, mode, scope) })
    }

    fn change(&mut self, shared: &mut Shared, index: usize, change: &Change) -> Result<Option<Wait>, String> {
        // Writes reveal nothing, so they do not look at the clock.
        if !matches!(change, Change::Commit(_)) && !self.check_term(shared, index) {
            return Ok(Some(Wait::Reply));
        }
        let number =
            matches!(change, Change::Create { .. }).then(|| self.numbers.next().map(InodeId)).flatten();
        let step = Step { change: change.clone(), number, at: shared.file_time() };
        if let Some((joined, outcome)) = self.holder.join_append(&step) {
            shared.count("appends that joined the last");
            if !shared.lapsed.contains(&self.session) {
                shared.truth.replace_last(self.session, &joined, outcome)?;
            }
            return Ok(None);
        }
        match self.holder.attempt(step.clone(), None) {
            Attempt::Made(outcome) => {
                shared.count("changes under a delegation");
                if !(shared.lapsed.contains(&self.session) && matches!(change, Change::Commit(_))) {
                    shared.truth.change(
                        &step,
                        outcome.map(|changed| changed.attributes),
                        Some(self.session),
                    )?;
                }
                self.learn(&outcome.map(NamesReply::Changed));
                return Ok(None);
            }
            Attempt::Lacks(inodes) if shared.has_faults && shared.random.random_bool(self.eagerness) => {
                let tickets = inodes.into_iter().map(|inode| self.want(shared, inode, LeaseMode::Exclusive));
                return Ok(tickets.max().map(Wait::Served));
            }
            _ => {}
        }
        let (position, ours) = self.holder.clear_way_for(change);
        Ok(Some(Wait::Clear(position, ours)))
    }

    fn learn(&mut self, reply: &Reply) {
        match reply {
            Ok(NamesReply::Attributes(found)) if found.inode != InodeId::ROOT => self.known.learn(*found),
            Ok(NamesReply::Changed(changed) | NamesReply::Created { changed, .. }) => {
                self.known.learn(changed.attributes)
            }
            _ => {}
        }
    }

    pub fn hear(&mut self, shared: &mut Shared, group: &Group, id: u64, reply: Reply) {
        let Some((request, caller, sent_at)) = self.requests.remove(&id) else { return };
        self.has_ended |= reply == Err(FileError::SessionEnded);
        if reply.is_ok() && matches!(request, NamesRequest::Query(..) | NamesRequest::UpdateLeases(..)) {
            self.term.renew(sent_at);
        }
        self.learn(&reply);
        match (caller, request, reply) {
            _ if self.has_ended => {}
            (Caller::Recalls, _, Ok(NamesReply::Recalled(inodes))) => {
                for inode in inodes {
                    shared.count("recalls");
                    self.holder.recall(inode, shared.random.random_bool(0.2));
                }
            }
            (Caller::Updates, NamesRequest::UpdateLeases(_, update), Ok(NamesReply::Grants(grants))) => {
                self.holder.finish_update(&update, Ok(grants));
            }
            (Caller::Updates, NamesRequest::UpdateLeases(_, update), Err(FileError::NotDurable)) => {
                self.send_with_receipts(shared, group, update)
            }
            (Caller::Program(index), request, reply) => self.hear_for_program(shared, index, request, reply),
            (_, request, reply) => unreachable!("{request:?} gave {reply:?}"),
        }
    }

    fn hear_for_program(&mut self, shared: &mut Shared, index: usize, request: NamesRequest, reply: Reply) {
        let next = match (request, reply) {
            (
                NamesRequest::CreateAndDelegate { change: Change::Create { parent, name, .. }, .. },
                Ok(NamesReply::Created { grant: Some(grant), .. }),
            ) => {
                shared.count("new files that came delegated");
                let grant = Grant { place: Some((parent, name)), ..*grant };
                self.holder.take_new_file(grant, self.releases_at_request[index]);
                None
            }
            (NamesRequest::Query(..), Err(FileError::Leased(inode)))
                if self.holder.downgrade_if_ours(inode) =>
            {
                Some(Wait::Downgraded(inode))
            }
            (_, Err(FileError::Leased(inode))) if self.holder.release_if_ours(inode) => {
                Some(Wait::Returned(inode))
            }
            (_, Err(FileError::Leased(inode))) => {
                self.send(shared, Caller::Program(index), |id| NamesRequest::Recall(id.session, inode));
                Some(Wait::Reply)
            }
            (NamesRequest::Recall(..) | NamesRequest::Query(_, Query::Attributes(InodeId::ROOT)), _)
            | (_, Err(FileError::NotDurable)) => Some(Wait::Nothing),
            _ => None,
        };
        self.programs[index] = self.programs[index].take().zip(next).map(|((call, _), wait)| (call, wait));
    }
}

fn add_receipts(change: &mut Change, group: &Group) {
    if let Change::Commit(commit) = change {
        (commit.chunks[0].receipts, commit.chunks[0].inline) = (group.receipts(), None);
    }
}
