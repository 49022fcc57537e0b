//! The names group: the shipped state, behind a leader that may change at any time.

use std::collections::BTreeSet;
use std::time::Duration;

use sk_consensus::StateMachine;
use sk_protocol::ids::NodeId;
use sk_protocol::storage::*;
use sk_storage::{Command, Lapses, Names};

use super::Shared;
use super::truth::Check;

pub type Reply = Result<NamesReply, FileError>;

#[derive(Default)]
pub struct Group {
    pub names: Names,
    lapses: Lapses,
    applied: BTreeSet<(SessionId, u64)>,
    tokens: u64,
}

impl Group {
    pub fn new() -> Self {
        let mut group = Self::default();
        (0..3).for_each(|disk| group.restart_disk(Disk(disk)));
        group
    }

    /// Voids its receipts.
    pub fn restart_disk(&mut self, disk: Disk) {
        self.tokens += 1;
        let (address, capacity_bytes, configured) = (String::new(), 1 << 40, Vec::new());
        let start = Command::DiskStarted { disk, address, capacity_bytes, token: self.tokens, configured };
        let Ok(NamesReply::Life(life)) = self.names.apply(start) else {
            unreachable!("a disk can always start")
        };
        _ = self.names.apply(Command::DiskChecked(disk, life));
    }

    /// Fills the disks, or frees them if they are full.
    pub fn toggle_room(&mut self) {
        let names_bytes = if self.names.has_room() { 32 << 20 } else { 1 << 40 };
        for disk in 0..3 {
            _ = self.names.apply(Command::DiskMeasured(
                Disk(disk),
                Room { capacity_bytes: 1 << 40, names_bytes, ..Room::default() },
            ));
        }
    }

    pub fn receipts(&self) -> Vec<Receipt> {
        let disks = self.names.catalog().map().disks.iter().take(DURABLE_COPIES);
        disks.map(|(&disk, info)| Receipt { disk, life: info.life }).collect()
    }

    /// Gives inode numbers too.
    pub fn open_session(&mut self, node: NodeId, now: FileTime) -> (SessionId, std::ops::Range<u64>) {
        let opened =
            self.names.apply(Command::OpenSession { holder: SessionHolder::Node(node), token: 0, now });
        match (opened, self.names.apply(Command::ReserveInodes)) {
            (Ok(NamesReply::Session(session, _)), Ok(NamesReply::Inodes(numbers))) => (session, numbers),
            other => unreachable!("a new incarnation was refused: {other:?}"),
        }
    }

    /// The new leader has the state by way of a snapshot, and nothing else.
    pub fn elect(&mut self, now: Duration) {
        let snapshot = self.names.snapshot();
        self.names.restore(&snapshot).expect("it is its own");
        self.lapses = Lapses::default();
        self.lapses.elected(now);
    }

    pub fn tick(&mut self, shared: &mut Shared, now: Duration) -> Check {
        for session in self.lapses.tick(&self.names, now) {
            shared.count("leases ran out");
            _ = self.names.apply(Command::FreeLeases { session });
            shared.lapsed.insert(session);
            shared.truth.lose(session)?;
        }
        Ok(())
    }

    pub fn answer(&mut self, shared: &mut Shared, request: NamesRequest) -> Result<Reply, String> {
        let now = shared.file_time();
        request.session().inspect(|&session| self.lapses.heard(session, shared.now));
        Ok(match request {
            NamesRequest::Query(session, query) => {
                let reply = self.names.query(session, query.clone());
                if is_an_answer(&reply) {
                    shared.truth.check_answer(&query, &reply)?;
                }
                reply
            }
            NamesRequest::Change(id, change, _) => {
                self.change(shared, id, change.clone(), now, Command::Change(id, change, None, now))?
            }
            NamesRequest::CreateAndDelegate { id, change, user } => {
                let command = Command::CreateAndDelegate { id, change: change.clone(), user, now };
                self.change(shared, id, change, now, command)?
                    .map(|reply| self.names.add_grant(id.session, reply))
            }
            NamesRequest::UpdateLeases(id, update) => self.update(shared, id, update, now)?,
            NamesRequest::Recall(session, inode) => self.names.apply(Command::Recall(session, inode, now)),
            NamesRequest::AwaitRecalls(session, _) => {
                Ok(NamesReply::Recalled(self.names.leases().recalled_from(session).collect()))
            }
            other => unreachable!("no simulated node sends {other:?}"),
        })
    }

    /// A repeat, or a straggler whose sender has moved on, has no effect.
    fn is_first(&mut self, id: ChangeId) -> bool {
        self.applied.insert((id.session, id.sequence))
    }

    fn change(
        &mut self,
        shared: &mut Shared,
        id: ChangeId,
        change: Change,
        at: FileTime,
        command: Command,
    ) -> Result<Reply, String> {
        let reply = self.names.apply(command);
        if self.is_first(id) && is_an_answer(&reply) {
            let got = match &reply {
                Ok(NamesReply::Changed(changed)) => Ok(changed.attributes),
                other => Err(*other.as_ref().expect_err("a change has one kind of reply")),
            };
            let number = got.ok().filter(|_| matches!(change, Change::Create { .. })).map(|new| new.inode);
            shared.count("changes at the names group");
            shared.truth.change(&Step { change, number, at }, got, None)?;
        }
        Ok(reply)
    }

    fn update(
        &mut self,
        shared: &mut Shared,
        id: ChangeId,
        update: LeaseUpdate,
        now: FileTime,
    ) -> Result<Reply, String> {
        let reply = self.names.apply(Command::UpdateLeases(id, update.clone(), now));
        let mut chunks = update.steps.iter().flat_map(|step| step.change.new_chunks()).peekable();
        if chunks.peek().is_some() && chunks.all(|chunk| chunk.inline.is_some()) {
            shared.count(if self.names.has_room() {
                "updates on credit"
            } else {
                "updates on credit to a full rack"
            });
            if reply == Err(FileError::NotDurable) {
                return Err(format!(
                    "an update of session {} was refused in spite of its credit",
                    id.session
                ));
            }
        }
        if self.is_first(id) && is_an_answer(&reply) {
            reply.as_ref().map_err(|error| format!("{update:?} was refused: {error:?}"))?;
            update.steps.iter().try_for_each(|step| shared.truth.save(id.session, step))?;
            for &shown in &update.outdated {
                if let Ok(inode) = self.names.tree().inode(shown.inode) {
                    shared.truth.outdate(shown, inode.attributes)?;
                }
            }
        }
        Ok(reply.map(|_| NamesReply::Grants(self.names.grants(id.session, &update.wants))))
    }
}

fn is_an_answer(reply: &Reply) -> bool {
    !matches!(reply, Err(FileError::Leased(_) | FileError::SessionEnded | FileError::NotDurable))
}
