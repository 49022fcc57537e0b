//! Real replicas in one process, on a network that can be cut and disks that can lose power.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture};
use parking_lot::Mutex;
use sk_protocol::codec;
use sk_protocol::ids::{NodeName, Role};
use tokio::runtime::{Handle, Runtime};
use tokio::task::JoinHandle;

use crate::disk::Disk;
use crate::messages::{Call, Request, Response};
use crate::network::{Connection, Network};
use crate::replica::Replica;
use crate::{Group, MemberId, StateMachine};

/// [`Ledger`] panics if it is given this number a second time.
pub const ONLY_ONCE: u64 = 0xdead_0000_0000;

/// Remembers every number, in order.
#[derive(Clone, Default)]
pub struct Ledger(pub Vec<u64>);

impl StateMachine for Ledger {
    type Command = u64;
    type Reply = usize;

    const COPY_FOR_DRAFT: Option<fn(&Self) -> Self> = Some(Self::clone);

    fn apply(&mut self, number: u64) -> usize {
        assert!(number != ONLY_ONCE || !self.0.contains(&number));
        self.0.push(number);
        self.0.len() - 1
    }

    fn snapshot(&self) -> Vec<u8> {
        codec::encode(&self.0)
    }

    fn restore(&mut self, snapshot: &[u8]) -> anyhow::Result<()> {
        self.0 = codec::decode(snapshot)?;
        Ok(())
    }
}

pub type Files = BTreeMap<String, Vec<u8>>;

/// A write takes time. When power fails, only some sectors of the write under way reach the disk.
#[derive(Default)]
pub struct FragileDisk(Mutex<DiskState>);

#[derive(Default)]
struct DiskState {
    files: Files,
    writing: Option<(String, usize, Vec<u8>)>,
    is_off: bool,
    is_stuck: bool,
}

impl DiskState {
    fn put(&mut self, name: &str, offset: usize, bytes: &[u8]) {
        let file = self.files.get_mut(name).unwrap();
        file.resize(file.len().max(offset + bytes.len()), 0);
        file[offset..][..bytes.len()].copy_from_slice(bytes);
    }
}

impl FragileDisk {
    const SECTOR_BYTES: usize = 64;

    pub fn with(files: Files) -> Arc<Self> {
        Arc::new(Self(Mutex::new(DiskState { files, ..DiskState::default() })))
    }

    pub fn files(&self) -> Files {
        self.0.lock().files.clone()
    }

    pub fn lose_power(&self) -> Files {
        let mut state = self.0.lock();
        state.is_off = true;
        if let Some((name, offset, bytes)) = state.writing.take() {
            for (i, sector) in bytes.chunks(Self::SECTOR_BYTES).enumerate().filter(|_| rand::random()) {
                state.put(&name, offset + i * Self::SECTOR_BYTES, sector);
            }
        }
        state.files.clone()
    }

    fn after_a_while(&self, finish: impl FnOnce(&mut DiskState)) -> io::Result<()> {
        std::thread::sleep(Duration::from_micros(rand::random_range(0..3000)));
        while self.0.lock().is_stuck {
            std::thread::sleep(Duration::from_millis(10));
        }
        let mut state = self.0.lock();
        if state.is_off {
            return Err(io::Error::other("no power"));
        }
        finish(&mut state);
        Ok(())
    }
}

impl Disk for FragileDisk {
    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        Ok(self.0.lock().files.get(name).cloned())
    }

    fn replace(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        self.after_a_while(|state| drop(state.files.insert(name.into(), contents.into())))
    }

    fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.lock().writing = Some((name.into(), offset as usize, bytes.into()));
        self.after_a_while(|state| {
            state.writing = None;
            state.put(name, offset as usize, bytes);
        })
    }
}

#[derive(Default)]
pub struct Wires {
    running: BTreeMap<MemberId, (Group<Ledger>, Handle)>,
    cut: BTreeSet<(MemberId, MemberId)>,
    /// All that these members send or receive is late.
    pub delays: BTreeMap<MemberId, Duration>,
}

#[derive(Clone)]
struct Wire {
    wires: Arc<Mutex<Wires>>,
    from: MemberId,
    to: MemberId,
}

impl Network for Wire {
    fn connect(&self, member: MemberId, _: &str) -> Box<dyn Connection> {
        Box::new(Self { to: member, ..self.clone() })
    }
}

impl Connection for Wire {
    fn call(&self, call: Call, timeout: Duration) -> BoxFuture<'_, Option<Response>> {
        let is_whole = |from, to| !self.wires.lock().cut.contains(&(from, to));
        let delay =
            [self.from, self.to].iter().filter_map(|end| self.wires.lock().delays.get(end).copied()).max();
        let travel = move || OptionFuture::from(delay.map(tokio::time::sleep));
        let call = async move {
            travel().await;
            let (group, runtime) = self.wires.lock().running.get(&self.to).cloned()?;
            is_whole(self.from, self.to).then_some(())?;
            let response = runtime.spawn(async move { group.0.receive(call).await }).await.ok()?;
            travel().await;
            is_whole(self.to, self.from).then_some(response)
        };
        async move { tokio::time::timeout(timeout, call).await.ok()? }.boxed()
    }
}

pub struct Cluster {
    pub clients: Runtime,
    pub wires: Arc<Mutex<Wires>>,
    /// What stopped members have on their disks.
    pub shelf: BTreeMap<MemberId, Files>,
    powered: BTreeMap<MemberId, (Runtime, Arc<FragileDisk>)>,
    runs: BTreeMap<MemberId, JoinHandle<anyhow::Result<()>>>,
    size: u64,
    /// Each cluster has credentials of its own.
    authority: [u8; 8],
}

pub fn name(member: MemberId) -> NodeName {
    NodeName::new(Role::Storage, member as u16)
}

fn runtime() -> Runtime {
    tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap()
}

#[track_caller]
pub fn wait_for<T>(what: &str, mut probe: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        if let Some(found) = probe() {
            return found;
        }
        assert!(Instant::now() < deadline, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

impl Wires {
    pub fn leaders(&self) -> impl Iterator<Item = (MemberId, Group<Ledger>)> {
        let groups = self.running.iter().map(|(member, (group, _))| (*member, group.clone()));
        groups.filter(|(_, group)| group.status().is_leader)
    }
}

impl Cluster {
    pub fn new(size: u64) -> Self {
        let mut cluster = Self {
            clients: runtime(),
            wires: Arc::default(),
            shelf: BTreeMap::new(),
            powered: BTreeMap::new(),
            runs: BTreeMap::new(),
            size,
            authority: rand::random(),
        };
        (0..size).for_each(|member| cluster.start(member));
        (0..3).for_each(|member| cluster.wait_until_caught_up(member));
        cluster
    }

    pub fn start(&mut self, member: MemberId) {
        let disk = FragileDisk::with(self.shelf.remove(&member).unwrap_or_default());
        let replica = Arc::new(
            Replica::open(
                name(member),
                Default::default(),
                self.authority.into(),
                disk.clone(),
                Ledger::default(),
            )
            .unwrap(),
        );
        let runtime = runtime();
        self.wires.lock().running.insert(member, (Group(replica.clone()), runtime.handle().clone()));
        let network = Arc::new(Wire { wires: self.wires.clone(), from: member, to: member });
        let candidates = (0..self.size).map(|member| (member, String::new())).collect();
        self.group(member).set_roster([]);
        self.runs.insert(member, runtime.spawn(async move { replica.run(network, candidates).await }));
        self.powered.insert(member, (runtime, disk));
    }

    /// Waits until the replica stops of its own accord, and then starts it again if it asks for that.
    pub fn wait_until_it_stops(&mut self, member: MemberId) -> anyhow::Result<()> {
        let run = self.runs.remove(&member).unwrap();
        wait_for("a replica to stop", || run.is_finished().then_some(()));
        let outcome = self.clients.block_on(run).unwrap();
        self.switch_off(&[member]);
        outcome.map(|()| self.start(member))
    }

    pub fn proceed_without(&self, missing: MemberId, members: &[MemberId]) {
        for &member in members {
            self.clients.block_on(self.group(member).0.handle(Request::ProceedWithout(missing)));
        }
    }

    /// They all lose power at the same moment.
    pub fn switch_off(&mut self, members: &[MemberId]) {
        for member in members {
            self.shelf.insert(*member, self.powered[member].1.lose_power());
        }
        for member in members {
            self.wires.lock().running.remove(member);
            self.powered.remove(member).unwrap().0.shutdown_timeout(Duration::from_secs(5));
        }
    }

    pub fn set_disk_stuck(&self, member: MemberId, is_stuck: bool) {
        self.powered[&member].1.0.lock().is_stuck = is_stuck;
    }

    /// While the member runs.
    pub fn edit_file(&self, member: MemberId, name: &str, edit: impl FnOnce(&mut Vec<u8>)) {
        edit(self.powered[&member].1.0.lock().files.get_mut(name).unwrap());
    }

    pub fn back_up(&self, member: MemberId) -> Files {
        self.powered[&member].1.files()
    }

    pub fn cut_one_way(&self, from: MemberId, to: MemberId) {
        self.wires.lock().cut.insert((from, to));
    }

    pub fn cut(&self, one: MemberId, other: MemberId) {
        self.cut_one_way(one, other);
        self.cut_one_way(other, one);
    }

    pub fn heal(&self) {
        self.wires.lock().cut.clear();
    }

    pub fn group(&self, member: MemberId) -> Group<Ledger> {
        self.wires.lock().running[&member].0.clone()
    }

    pub fn has_leader(&self) -> bool {
        self.wires.lock().leaders().next().is_some()
    }

    /// The leader, and the two other founders.
    pub fn roles(&self) -> (MemberId, MemberId, MemberId) {
        let leader = wait_for("a leader", || Some(self.wires.lock().leaders().next()?.0));
        (leader, (leader + 1) % 3, (leader + 2) % 3)
    }

    pub fn commit(&self, number: u64) {
        wait_for("a commit", || {
            let leaders: Vec<_> = self.wires.lock().leaders().collect();
            leaders.iter().find_map(|(_, leader)| self.clients.block_on(leader.propose(&number)).ok())
        });
    }

    pub fn wait_until_caught_up(&self, member: MemberId) {
        wait_for("a member to catch up", || self.group(member).status().caught_up.then_some(()));
    }

    pub fn ledger(&self, member: MemberId) -> Vec<u64> {
        self.group(member).read_local(|ledger| ledger.0.clone())
    }

    pub fn wait_until_it_has(&self, member: MemberId, number: u64) {
        wait_for("a commit to spread", || self.ledger(member).contains(&number).then_some(()));
    }
}
