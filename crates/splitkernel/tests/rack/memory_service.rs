//! Real memory nodes, with the test itself as their compute node.

use std::io::{Read, Write};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use sk_memory_client::{JobPages, MemoryLost, Urgency};
use sk_memory_link::{Dialer, LinkOwner, Parcel, Standby};
use sk_protocol::ids::{AttemptId, JobId, NodeId, NodeName, Role};
use sk_protocol::memory::{
    DEMAND_READS, Downstream, JobKey, MemoryRpc, Query, ReadEntry, ReadRequest, Upstream,
};
use sk_protocol::page::{PAGE_BYTES, PageNumber, SpaceId};
use sk_protocol::size::{ByteSize, MIB};
use sk_testkit::stand_in::{Pages, StandIn};
use sk_testkit::{Rack, TIMEOUT, wait_until};
use zerocopy::IntoBytes;

const PARENT: SpaceId = SpaceId(1);
const CHILD: SpaceId = SpaceId(2);
const PLENTY: u64 = 1 << 40;

fn stand_in(rack: &Rack, name: &str) -> StandIn {
    rack.kill(name);
    StandIn::join(rack.dir(), name)
}

#[track_caller]
fn wait_until_holding(rack: &Rack, job: &JobPages, pages: u64) {
    job.flush().unwrap();
    wait_until("each frame is held twice", || rack.used_bytes("memory") == 2 * pages * PAGE_BYTES as u64);
}

#[test]
fn frames_are_shared_by_a_fork_and_freed_by_their_last_user() {
    // Encrypted, since most other tests are not.
    let rack = Rack::up("--encrypt");
    let compute = stand_in(&rack, "compute-0");
    let (job, mut reader) = (compute.open_job(1, PLENTY), compute.client.reader(Urgency::Demand));
    let (old, new) = (Pages::new(0..3000, 1), Pages::new((0..3000).step_by(3), 2));
    old.write(&job, PARENT);
    job.fork(PARENT, CHILD);
    wait_until_holding(&rack, &job, 3000);
    new.write(&job, PARENT);
    wait_until_holding(&rack, &job, 4000);
    old.read_back(&mut reader, &job).unwrap();
    new.read_back(&mut reader, &job).unwrap();
    job.drop_space(CHILD);
    job.discard(PARENT, PageNumber(100)..PageNumber(2900));
    wait_until_holding(&rack, &job, 200);
    assert!(old.read_back(&mut reader, &job).is_err(), "a discarded page came back");
    job.close();
    wait_until_holding(&rack, &job, 0);
}

#[test]
fn a_compute_node_reaches_only_its_own_jobs_and_only_until_it_is_fenced() {
    let rack = Rack::up("--compute 2 --memory 2");
    let (owner, intruder) = (stand_in(&rack, "compute-0"), stand_in(&rack, "compute-1"));
    let (job, pages) = (owner.open_job(1, PLENTY), Pages::new([7], 1));
    pages.write(&job, PARENT).recv().unwrap().unwrap();

    let namesake = intruder.open_job(1, PLENTY);
    assert!(pages.read_back(&mut intruder.client.reader(Urgency::Demand), &namesake).is_err());
    Pages::new([7], 2).write(&namesake, PARENT).recv().unwrap().unwrap();
    namesake.close();
    wait_until_holding(&rack, &namesake, 1);
    let (node, attempt) = (NodeName::new(Role::Memory, 0), AttemptId { job: JobId(1), attempt: 0 });
    let (address, key) =
        (&rack.config().nodes[&node].address, JobKey { attempt, owner: owner.membership.id() });
    let client = intruder.endpoint.client::<MemoryRpc>(node, address);
    for query in [
        Query::Pull { job: key, pages: pages.versions.clone() },
        Query::Peek { job: key, space: PARENT, region: 0 },
    ] {
        assert!(intruder.runtime.block_on(async { client.call(query, TIMEOUT).await }).unwrap().is_err());
    }

    let fetch_as_owner = || {
        let mut link = owner.endpoint.connect_blocking(node, address, DEMAND_READS, TIMEOUT)?.into_sync()?;
        let (request, entry) = (ReadRequest::new(attempt, 1), ReadEntry::from(pages.versions[0]));
        link.write_all(
            &[&key.owner.incarnation.0.to_le_bytes(), request.as_bytes(), entry.as_bytes()].concat(),
        )?;
        let mut answer = [0; 8 + PAGE_BYTES];
        link.read_exact(&mut answer).map(|()| answer[8..] == pages.contents)
    };
    assert!(fetch_as_owner().unwrap());
    let _successor = owner.runtime.block_on(owner.membership.rejoin()).unwrap();
    wait_until("the fenced node's memory is reclaimed", || rack.used_bytes("memory") == 0);
    assert!(fetch_as_owner().is_err());
    let late = Pages::new([8], 1).write(&job, PARENT);
    assert_eq!(late.recv_timeout(Duration::from_millis(500)), Err(RecvTimeoutError::Timeout));
}

#[test]
fn an_answer_that_nobody_reads_keeps_no_frames_of_a_job_that_has_ended() {
    let rack = Rack::up("--memory 2");
    let compute = stand_in(&rack, "compute-0");
    let (job, pages) = (compute.open_job(1, PLENTY), Pages::new(0..512, 1));
    pages.write(&job, PARENT).recv().unwrap().unwrap();

    // As a reader does that gives up on a slow node, and has nothing more to read.
    let node = NodeName::new(Role::Memory, 0);
    let link =
        compute.endpoint.connect_blocking(node, &rack.config().nodes[&node].address, DEMAND_READS, TIMEOUT);
    let mut link = link.unwrap().into_sync().unwrap();
    let entries: Vec<_> = pages.versions.iter().map(|&page| ReadEntry::from(page)).collect();
    let request = ReadRequest::new(AttemptId { job: JobId(1), attempt: 0 }, entries.len());
    link.write_all(&compute.membership.id().incarnation.0.to_le_bytes()).unwrap();
    link.write_all(&[request.as_bytes(), entries.as_bytes()].concat().repeat(8)).unwrap();
    link.read_exact(&mut [0; PAGE_BYTES]).unwrap();

    job.close();
    wait_until_holding(&rack, &job, 0);
}

#[test]
fn unread_answers_that_hold_a_full_nodes_last_frames_stop_no_later_read() {
    let rack = Rack::up("--memory 2 --node-memory 64M --node-spill 448M");
    let compute = stand_in(&rack, "compute-0");
    let job = compute.open_job(1, PLENTY);
    let all: Vec<_> = (0..96).map(|index| Pages::new(index * 512..(index + 1) * 512, 1)).collect();
    all.iter().for_each(|pages| pages.write(&job, PARENT).recv().unwrap().unwrap());
    rack.kill("memory-1");

    let node = NodeName::new(Role::Memory, 0);
    let address = &rack.config().nodes[&node].address;
    let ask = |pages: &Arc<Pages>| {
        let link = compute.endpoint.connect_blocking(node, address, DEMAND_READS, TIMEOUT);
        let mut link = link.unwrap().into_sync().unwrap();
        let entries: Vec<_> = pages.versions.iter().map(|&page| ReadEntry::from(page)).collect();
        let request = ReadRequest::new(AttemptId { job: JobId(1), attempt: 0 }, entries.len());
        link.write_all(&compute.membership.id().incarnation.0.to_le_bytes()).unwrap();
        link.write_all(&[request.as_bytes(), entries.as_bytes()].concat().repeat(16)).unwrap();
        link
    };
    drop(Vec::from_iter(all.iter().map(ask)));
    crate::memory_room::assert_right(&compute, &job, &all);
}

#[test]
fn without_the_manager_reads_outlive_a_memory_node_and_writes_wait_for_a_second_copy() {
    let rack = Rack::up("--memory 3");
    let compute = stand_in(&rack, "compute-0");
    let (job, mut reader) = (compute.open_job(1, PLENTY), compute.client.reader(Urgency::Demand));
    let spread = || (0..200).map(|region| region * 512);
    let managers = ["manager-0", "manager-1", "manager-2"];
    managers.into_iter().for_each(|node| rack.freeze(node));
    let (old, new) = (Pages::new(spread(), 1), Pages::new(spread(), 2));
    old.write(&job, PARENT).recv().unwrap().unwrap();

    rack.kill("memory-1");
    old.read_back(&mut reader, &job).unwrap();
    let written = new.write(&job, PARENT);
    assert_eq!(written.recv_timeout(Duration::from_secs(1)), Err(RecvTimeoutError::Timeout));
    managers.into_iter().for_each(|node| rack.resume(node));
    written.recv_timeout(TIMEOUT).unwrap().unwrap();
    new.read_back(&mut reader, &job).unwrap();
}

#[test]
fn a_full_node_refuses_only_the_job_that_is_over_its_reservation() {
    let rack = Rack::up("--memory 2 --node-memory 64M");
    let compute = stand_in(&rack, "compute-0");
    let (greedy, modest) = (compute.open_job(1, 8 << 20), compute.open_job(2, 8 << 20));
    let kept = Pages::new(0..1024, 1);
    kept.write(&modest, PARENT);
    let write =
        |region: u64| Pages::new(region * 512..(region + 1) * 512, 1).write(&greedy, PARENT).recv().unwrap();
    let refusal = (0..64).try_for_each(write).unwrap_err();
    assert!(matches!(refusal, MemoryLost::OverReservation { .. }), "{refusal}");
    wait_until_holding(&rack, &modest, 1024);
    kept.read_back(&mut compute.client.reader(Urgency::Prefetch), &modest).unwrap();
}

#[test]
fn lent_pages_that_were_reused_while_a_node_was_frozen_do_not_end_their_job() {
    let rack = Rack::up("--memory 3");
    let compute = stand_in(&rack, "compute-0");
    let job = compute.open_job(1, PLENTY);
    // One in each of many regions, so that every node heads some chain.
    let regions = |version| (0..32).map(move |region| Pages::new(region * 512..region * 512 + 8, version));
    regions(1).for_each(|pages| pages.write(&job, PARENT).recv_timeout(TIMEOUT).unwrap().unwrap());

    rack.freeze("memory-0");
    let mut lent: Vec<_> = regions(2).collect();
    let written: Vec<_> = lent.iter().flat_map(|pages| [(); 2].map(|()| pages.write(&job, PARENT))).collect();
    written.iter().for_each(|outcome| outcome.recv_timeout(TIMEOUT).unwrap().unwrap());
    let mut free: Vec<_> = lent.iter_mut().filter_map(Arc::get_mut).collect();
    assert!(!free.is_empty());
    free.iter_mut().for_each(|pages| pages.contents.fill(0));
    rack.resume("memory-0");

    rack.wait_for_state("memory-0", "up");
    regions(3).for_each(|pages| pages.write(&job, PARENT).recv_timeout(TIMEOUT).unwrap().unwrap());
}

#[test]
fn a_page_that_goes_bad_before_it_is_stored_ends_only_its_own_job() {
    let rack = Rack::up("--memory 2");
    let compute = stand_in(&rack, "compute-0");
    let (unlucky, other) = (compute.open_job(1, PLENTY), compute.open_job(2, PLENTY));
    let mut bad = Pages::new(0..100, 1);
    Arc::get_mut(&mut bad).unwrap().contents[50 * PAGE_BYTES] ^= 1;
    let (refused, good) = (bad.write(&unlucky, PARENT), Pages::new(0..100, 2));
    good.write(&other, PARENT);
    assert!(matches!(refused.recv_timeout(TIMEOUT).unwrap(), Err(MemoryLost::Damaged { .. })));
    wait_until_holding(&rack, &other, 100);
    good.read_back(&mut compute.client.reader(Urgency::Demand), &other).unwrap();
}

#[test]
fn thousands_of_pages_in_flight_to_a_node_that_dies_end_up_with_two_copies() {
    let rack = Rack::up("--memory 3");
    let compute = stand_in(&rack, "compute-0");
    let job = compute.open_job(1, PLENTY);
    let spread = || (0..6000).map(|page| page * 16);
    let (old, new) = (Pages::new(spread(), 1), Pages::new(spread(), 2));
    old.write(&job, PARENT).recv().unwrap().unwrap();

    rack.freeze("memory-0");
    job.fork(PARENT, CHILD);
    new.write(&job, PARENT);
    job.discard(CHILD, PageNumber(1000 * 16)..PageNumber(6000 * 16));
    rack.kill("memory-0");
    wait_until_holding(&rack, &job, 7000);
    rack.wait_until_replicated();

    rack.kill("memory-1");
    let mut reader = compute.client.reader(Urgency::Demand);
    new.read_back(&mut reader, &job).unwrap();
    Pages::new(spread().take(1000), 1).read_back(&mut reader, &job).unwrap();
}

#[test]
fn repair_is_shared_by_all_survivors_and_keeps_to_its_rate() {
    let rack = Rack::up("--memory 4");
    rack.reconfigure(|config| config.repair_rate = ByteSize(4 * MIB));
    let compute = stand_in(&rack, "compute-0");
    let job = compute.open_job(1, PLENTY);
    Pages::new((0..8192).map(|page| page * 32), 1).write(&job, PARENT);
    wait_until_holding(&rack, &job, 8192);

    let (lost_bytes, began) = (rack.node("memory-0").used_bytes, Instant::now());
    rack.kill("memory-0");
    rack.wait_for_state("memory-0", "down");
    rack.wait_until_replicated();
    // A busy machine can only make it take longer.
    let allowed_bytes = began.elapsed().as_secs_f64() * (3 * 4 * MIB) as f64 + MIB as f64;
    assert!(lost_bytes as f64 <= allowed_bytes, "{lost_bytes} bytes in {:?}", began.elapsed());
    wait_until_holding(&rack, &job, 8192);
    let nodes = rack.json("nodes");
    for survivor in
        nodes.as_array().unwrap().iter().filter(|node| node["role"] == "memory" && node["state"] == "up")
    {
        assert!(survivor["details"]["repaired_bytes"].as_u64().unwrap() > lost_bytes / 8, "{survivor}");
    }
}

/// Notes what happens on a dialer's links.
struct Witness(mpsc::Sender<&'static str>);

impl LinkOwner for Witness {
    fn receive(&self, _: NodeId, _: Upstream) {
        let _ = self.0.send("answered");
    }

    fn connected(&self, _: NodeId, open: &mut dyn FnMut() -> bool) {
        open();
        let _ = self.0.send("connected");
    }
}

/// A memory node that rejoins forgets its links, which may just have dialled under its new name.
#[test]
fn a_link_that_follows_a_forgotten_one_is_welcome_at_the_first_try() {
    let rack = Rack::up("--memory 2");
    let compute = stand_in(&rack, "compute-0");
    let name = NodeName::new(Role::Memory, 0);
    let peer = NodeId { name, incarnation: compute.membership.view().members[&name].incarnation };
    let (witness, events) = mpsc::channel();
    let witness: Arc<dyn LinkOwner> = Arc::new(Witness(witness));
    let runtime = compute.runtime.handle().clone();
    let reactor = Standby::start(&runtime).unwrap().reactor.clone();
    let dialer =
        Dialer::new(compute.endpoint, compute.membership, runtime, reactor, Arc::downgrade(&witness));
    let next_event = || events.recv_timeout(TIMEOUT).unwrap();

    for _ in 0..3 {
        dialer.queue(peer, Parcel::of(&Downstream::Ping));
        // The link before may have had a ping of its own answered.
        while next_event() != "connected" {}
        assert_eq!(next_event(), "answered");
        dialer.forget(|_| true);
    }
}

#[test]
fn pages_that_are_queued_for_a_suspected_node_are_let_go() {
    struct Held(Arc<Pages>);
    impl sk_memory_link::PageSource for Held {
        fn page(&self, index: usize) -> &[u8] {
            self.0.page(index)
        }
    }
    let rack = Rack::up("--memory 3");
    let compute = crate::memory_room::stand_in(&rack);
    let name = "memory-0".parse().unwrap();
    rack.freeze("memory-0");
    wait_until("it has left its groups", || {
        compute
            .membership
            .view()
            .placement
            .groups
            .iter()
            .all(|group| group.chain().all(|node| node.name != name))
    });
    let node = NodeId { name, incarnation: compute.membership.view().members[&name].incarnation };
    let (owner, pages) = (Arc::new(Witness(mpsc::channel().0)), Pages::new([0], 0));
    let weak = Arc::downgrade(&owner);
    let runtime = compute.runtime.handle().clone();
    let reactor = Standby::start(&runtime).unwrap().reactor.clone();
    let dialer = Dialer::new(compute.endpoint.clone(), compute.membership.clone(), runtime, reactor, weak);
    dialer.queue(node, Parcel::raw(Vec::new()).with_pages(1, Held(pages.clone())));
    wait_until("the pages are let go", || Arc::strong_count(&pages) == 1);
    rack.resume("memory-0");
}
