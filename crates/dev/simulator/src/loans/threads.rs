//! Programs' threads and the lender, with what the kernel and the file client do for each of their calls.

use std::cell::RefCell;
use std::task::Poll;
use std::time::Duration;

use rand::Rng;
use sk_file_client::lease_state::{Asker, Lifetimes, Ticket};
use sk_protocol::storage::{InodeId, Place};

use super::kernel::Attributes;
use super::{CACHED_ATTRIBUTES, CACHED_NAMES, Check, FOLDERS, Lease, TICK, World};

pub struct Thread<'a> {
    world: &'a RefCell<World>,
    id: u32,
    asker: Asker,
}

/// Attributes on their way to the kernel.
#[derive(Clone, Copy, Debug)]
struct Answer {
    inode: InodeId,
    attributes: Attributes,
    lifetime: Duration,
    given_at: Duration,
}

impl World {
    /// With no lifetime, an answer about a file is made void.
    fn answer(&mut self, inode: InodeId, lifetime: Option<Duration>) -> Answer {
        if lifetime.is_none() && !FOLDERS.contains(&inode) {
            self.kernel.drop_attributes(inode);
        }
        Answer {
            inode,
            attributes: self.inode(inode).attributes,
            lifetime: lifetime.unwrap_or_default(),
            given_at: self.now,
        }
    }

    fn apply(&mut self, answer: Answer, asked_at: u64) -> Check {
        if !answer.lifetime.is_zero() {
            self.stale_until = self.stale_until.max(self.leases_end + (self.now - answer.given_at));
        }
        // Of two first lookups, either may be the one that makes the inode.
        let is_known = self.kernel.size(answer.inode) == self.inode(answer.inode).kernel_size;
        let resizes = self.kernel.apply_attributes(
            answer.inode,
            answer.attributes,
            self.now + answer.lifetime,
            asked_at,
        );
        if resizes && is_known { Err(format!("{answer:?} changed the size with no lock")) } else { Ok(()) }
    }

    fn drop_attributes(&mut self, id: InodeId, ticket: Option<Ticket>) {
        if let Some(ticket) = ticket {
            self.kernel.drop_attributes(id);
            self.inode(id).state.note_attributes_dropped(ticket);
        }
    }

    fn may_be_stale(&self) -> bool {
        self.is_frozen && self.now <= self.stale_until
    }
}

impl<'a> Thread<'a> {
    pub fn lender(world: &'a RefCell<World>) -> Self {
        Self { world, id: 0, asker: Asker::Lender }
    }

    pub fn program(world: &'a RefCell<World>, id: u32) -> Self {
        Self { world, id, asker: Asker::Thread(id) }
    }

    fn now<T>(&self, step: impl FnOnce(&mut World) -> T) -> T {
        step(&mut self.world.borrow_mut())
    }

    async fn wait_until(&self, is_due: impl Fn(&mut World) -> bool) {
        std::future::poll_fn(|_| if self.now(&is_due) { Poll::Ready(()) } else { Poll::Pending }).await;
    }

    async fn lose_cpu(&self) {
        let until = self.now(|world| {
            let most = if world.random.random_ratio(1, world.steps_between_stalls) { 500 } else { 3 };
            world.now + TICK * world.random.random_range(1..most)
        });
        self.wait_until(|world| world.now >= until).await;
    }

    /// A step of the file client's.
    async fn serve<T>(&self, step: impl FnOnce(&mut World) -> T) -> T {
        self.lose_cpu().await;
        self.wait_until(|world| !world.is_frozen).await;
        self.now(step)
    }

    pub async fn lend(self) -> Check {
        loop {
            self.wait_until(|world| !world.orders.is_empty()).await;
            let id = self.serve(|world| world.orders.remove(0)).await;
            if !self.now(|world| world.inode(id).state.begin_loan()) {
                continue;
            }
            if let Some(place) = self.now(|world| world.inode(id).state.place().cloned())
                && self.resolve(&place).await? == Some(id)
                && self.serve(|world| world.inode(id).state.note_pinned()).await
            {
                self.resolve(&place).await?;
            }
            self.serve(|world| world.inode(id).state.end_loan()).await;
        }
    }

    pub async fn make_calls(self) -> Check {
        let mut open_file = None;
        loop {
            self.lose_cpu().await;
            if self.id == 1 && self.now(|world| world.is_frozen) {
                // Any other call would soon wait for ever, before the kernel's copy of this file could be out of date.
                self.stat(async { Ok(open_file) }).await?;
                continue;
            }
            let (place, call) = self.now(|world| (world.choose_place(), world.random.random_range(0..30)));
            match call {
                0..5 => self.change_names(&place).await?,
                5 | 6 => open_file = self.open(&place, call == 5).await?.or(open_file),
                7..12 => self.stat(async { Ok(Some(place.0)) }).await?,
                12 => self.stat(async { Ok(open_file) }).await?,
                _ => self.stat(self.resolve(&place)).await?,
            }
        }
    }

    async fn stat(&self, find: impl Future<Output = Check<Option<InodeId>>>) -> Check {
        let (stamps, may_be_stale): (Vec<_>, _) = self.now(|world| {
            (world.inodes.values().map(|inode| inode.returned_stamp).collect(), world.may_be_stale())
        });
        let Some(id) = find.await? else {
            return Ok(());
        };
        let (stamp, least) = (self.getattr(id).await?.stamp, stamps.get(id.0 as usize).copied().unwrap_or(0));
        if stamp >= least || may_be_stale {
            Ok(())
        } else {
            Err(format!("inode {id} showed change {stamp} after {least} had returned"))
        }
    }

    async fn getattr(&self, id: InodeId) -> Check<Attributes> {
        if let Some(cached) = self.now(|world| world.kernel.cached_attributes(id, world.now)) {
            self.now(|world| world.count(CACHED_ATTRIBUTES));
            return Ok(cached);
        }
        let asked_at = self.now(|world| world.kernel.attribute_version);
        let serve = |world: &mut World| {
            let standing = world.standing(id);
            let lifetime = world.inode(id).state.answer_getattr(standing, self.asker);
            world.trace(format_args!("{:?} is lent the attributes of {id} for {lifetime:?}", self.asker));
            world.answer(id, Some(lifetime).filter(|it| !it.is_zero()))
        };
        let answer = self.serve(serve).await;
        self.lose_cpu().await;
        self.now(|world| world.apply(answer, asked_at)).map(|()| answer.attributes)
    }

    /// One step of a path, with its check of the folder's permissions.
    async fn resolve(&self, place: &Place) -> Check<Option<InodeId>> {
        let (oldest, may_be_stale) = self.now(|world| {
            (world.names[place].len() - 1 - usize::from(world.changing.contains(place)), world.may_be_stale())
        });
        self.getattr(place.0).await?;
        let found = self.look_up(place, false).await?;
        let was_true = self.now(|world| world.names[place][oldest..].contains(&found));
        if was_true || may_be_stale { Ok(found) } else { Err(format!("{place:?} still led to {found:?}")) }
    }

    async fn look_up(&self, place: &Place, has_lock: bool) -> Check<Option<InodeId>> {
        if let Some(dentry) = self.now(|world| world.kernel.dentry_at(place)) {
            let (known, is_valid) =
                self.now(|world| (world.kernel.inode_of(dentry), world.kernel.is_valid(dentry, world.now)));
            if is_valid {
                self.now(|world| world.count(CACHED_NAMES));
                return Ok(known);
            }
            if known.is_some()
                && let (Some(answer), lifetime, asked_at) = self.ask_for_name(place).await
                && known == Some(answer.inode)
            {
                self.now(|world| world.kernel.renew_dentry(dentry, world.now + lifetime));
                return self.now(|world| world.apply(answer, asked_at)).map(|()| known);
            }
            self.now(|world| world.kernel.unhash(dentry));
        }
        self.wait_until(|world| (has_lock || !world.is_locked) && world.in_lookup.insert(place.clone()))
            .await;
        let (answer, lifetime, asked_at) = self.ask_for_name(place).await;
        let found = answer.map(|answer| answer.inode);
        self.now(|world| {
            world.in_lookup.remove(place);
            world.kernel.add_dentry(place.clone(), found, world.now + lifetime);
            answer.map_or(Ok(()), |answer| world.apply(answer, asked_at)).map(|()| found)
        })
    }

    /// Also gives the name's lifetime, and the kernel's count of changes when it asked.
    async fn ask_for_name(&self, place: &Place) -> (Option<Answer>, Duration, u64) {
        let asked_at = self.now(|world| world.kernel.attribute_version);
        let Some(id) = self.serve(|world| world.find(place)).await else {
            self.lose_cpu().await;
            return (None, Lifetimes::OF_ABSENT_NAME, asked_at);
        };
        self.note_name(id, place).await;
        let serve = |world: &mut World| {
            let standing = world.standing(id);
            let lifetimes = world.inode(id).state.answer_lookup(standing, place, self.asker);
            if world.inode(id).state.take_order() {
                world.orders.push(id);
            }
            world.trace(format_args!("{:?} finds {id} at {place:?}, with {lifetimes:?}", self.asker));
            (
                Some(world.answer(id, lifetimes.map(|it| it.attributes))),
                lifetimes.unwrap_or_default().name,
                asked_at,
            )
        };
        let answer = self.serve(serve).await;
        self.lose_cpu().await;
        answer
    }

    async fn note_name(&self, id: InodeId, place: &Place) {
        if self.now(|world| world.inode(id).state.note_name(place.clone())) {
            while !self.serve(|world| world.step_recall(id)).await {}
        }
    }

    /// An `open` brings the kernel's size up to date. A writer's stores then change the times, which the kernel cannot know.
    async fn open(&self, place: &Place, is_for_writing: bool) -> Check<Option<InodeId>> {
        let Some(id) = self.resolve(place).await? else { return Ok(None) };
        let force_setattr = |world: &mut World| {
            let attributes = world.inode(id).attributes;
            if world.inode(id).kernel_size.replace(attributes.size) != Some(attributes.size) {
                world.kernel.apply_attributes(id, attributes, Duration::ZERO, u64::MAX);
            }
        };
        self.serve(force_setattr).await;
        if is_for_writing {
            let ticket = self.now(|world| {
                world.inode(id).writers += 1;
                world.inode(id).state.note_writer()
            });
            self.serve(|world| world.drop_attributes(id, ticket)).await;
            let store_and_close = |world: &mut World| {
                let inode = world.inode(id);
                inode.attributes.stamp += 1;
                (inode.returned_stamp, inode.writers) = (inode.attributes.stamp, inode.writers - 1);
            };
            self.serve(store_and_close).await;
        }
        Ok(Some(id))
    }

    async fn change_names(&self, from: &Place) -> Check {
        let to = self.now(World::choose_place);
        self.getattr(from.0).await?;
        self.wait_until(|world| world.in_lookup.is_empty() && !std::mem::replace(&mut world.is_locked, true))
            .await;
        let file = self.look_up(from, true).await?;
        let dentry = self.now(|world| world.kernel.dentry_at(from));
        let is_delegated = |world: &mut World| {
            let is_as_seen = world.find(from) == file && world.find(&to).is_none();
            is_as_seen
                && [from.0, to.0].into_iter().chain(file).all(|id| world.inode(id).lease == Lease::Held)
        };
        if self.serve(is_delegated).await {
            match (file.zip(dentry), self.now(|world| world.random.random_range(0..4))) {
                (Some((file, dentry)), 0) => self.change(file, Some((from, dentry)), None).await,
                (Some((file, _)), 1) => self.change(file, None, Some(&to)).await,
                (Some((file, dentry)), _) => self.change(file, Some((from, dentry)), Some(&to)).await,
                (None, _) => {
                    let new = self.now(World::make_inode);
                    self.now(|world| world.inode(new).lease = Lease::Held);
                    self.change(new, None, Some(&to)).await;
                }
            }
        }
        self.now(|world| world.is_locked = false);
        Ok(())
    }

    /// Takes a name from a file, gives it one, or both, as a rename does.
    async fn change(&self, file: InodeId, from: Option<(&Place, usize)>, to: Option<&Place>) {
        let places: Vec<_> = from.map(|(place, _)| place).into_iter().chain(to).collect();
        let touched: Vec<_> = places.iter().map(|place| place.0).chain([file]).collect();
        let asked_at = self.now(|world| world.kernel.attribute_version);
        let stamps: Vec<_> = self.now(|world| {
            from.inspect(|(place, _)| world.inode(place.0).departed = Some(file));
            for &place in &places {
                world.set_name(place, (Some(place) == to).then_some(file));
                world.changing.insert(place.clone());
            }
            touched.iter().for_each(|&id| world.inode(id).attributes.stamp += 1);
            touched.iter().map(|&id| world.inode(id).attributes.stamp).collect()
        });
        match (from, to) {
            (Some((from, _)), Some(to)) => {
                self.serve(|world| world.inode(file).state.note_rename(from, to.clone())).await
            }
            (None, Some(to)) => self.note_name(file, to).await,
            _ => {}
        }
        for &id in &touched {
            let ticket = self.now(|world| world.inode(id).state.note_change(self.id));
            self.serve(|world| world.drop_attributes(id, ticket)).await;
        }
        self.lose_cpu().await;
        self.now(|world| {
            match (from, to.cloned()) {
                (Some((_, dentry)), Some(to)) => world.kernel.move_dentry(dentry, to),
                (Some((_, dentry)), None) => world.kernel.unhash(dentry),
                (None, to) => {
                    to.into_iter().for_each(|to| world.kernel.add_dentry(to, Some(file), Duration::ZERO))
                }
            }
            if world.kernel.size(file).is_none() {
                world.inode(file).kernel_size.get_or_insert(0);
                world.kernel.apply_attributes(file, Attributes::default(), Duration::ZERO, asked_at);
            }
            for (&id, stamp) in touched.iter().zip(stamps) {
                world.kernel.mark_attributes_old(id);
                world.inode(id).returned_stamp = world.inode(id).returned_stamp.max(stamp);
            }
            world.changing.clear();
        });
    }
}
