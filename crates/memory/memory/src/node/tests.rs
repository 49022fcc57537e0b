//! One node's answers to scripted messages.
//!
//! A job's own writer and its monitor use different links, so their messages arrive in any order.

use std::time::Duration;

use sk_protocol::ids::{AttemptId, Epoch, Incarnation, JobId, NodeName};
use sk_protocol::memory::{Edit, Session, Step};
use sk_protocol::page::{DigestKey, PAGE_BYTES, PageNumber, SpaceId};
use sk_protocol::placement::{PlacementMap, Pressure, RETURNS_SINCE, Room};
use sk_protocol::size::MIB;
use sk_protocol::view::{Member, MemberState};

use super::*;

type TestNode = Node<Arc<Vec<u8>>>;

const KEY: DigestKey = DigestKey([1; 16]);
const COMPUTE: NodeId = NodeId { name: NodeName::new(Role::Compute, 0), incarnation: Incarnation(1) };

fn lone_holder() -> TestNode {
    let me = NodeId { name: NodeName::new(Role::Memory, 0), incarnation: Incarnation(1) };
    let mut placement = PlacementMap::with_groups(1);
    placement.groups[0].holders = vec![me];
    Node::new(me, Arc::new(RackView { placement, ..RackView::default() }), Arc::new(Store::on_the_heap()))
}

fn job(id: u64) -> JobKey {
    JobKey { attempt: AttemptId { job: JobId(id), attempt: 0 }, owner: COMPUTE }
}

fn link(of: Option<JobKey>) -> Hello {
    Hello { node: COMPUTE, job: of.map(|job| job.attempt), session: Session(0) }
}

/// Returns whether the link stays open.
fn send(node: &mut TestNode, from: Hello, job: JobKey, edit: Edit) -> bool {
    let frames = edit.pages().iter().map(|_| Arc::new(vec![7; PAGE_BYTES])).collect();
    node.handle(from, Downstream::Change(change(job, 1, edit)), frames)
}

fn change(job: JobKey, sequence: u64, edit: Edit) -> Change {
    let steps = vec![Step { group: GroupId(0), sequence: Sequence(sequence), is_oldest: true }];
    Change { epoch: Epoch(0), job, digest_key: KEY, reservation_bytes: 0, steps, edit, is_repeat: false }
}

fn write() -> Edit {
    let page =
        PageVersion { number: PageNumber(0), digest: Digest::of(KEY, PageNumber(0), &[7; PAGE_BYTES]) };
    Edit::Write { spaces: vec![SpaceId(0)], pages: vec![page] }
}

#[test]
fn a_write_that_comes_after_the_monitor_has_closed_its_job_leaves_nothing() {
    let (mut node, monitor, own) = (lone_holder(), link(None), link(Some(job(1))));
    assert!(node.greet(monitor) && node.greet(own));
    send(&mut node, monitor, job(1), Edit::Close);
    assert!(!send(&mut node, own, job(1), write()));
    assert!(!node.greet(Hello { session: Session(1), ..own }));
    assert_eq!(node.store.frame_count(job(1)), 0);
}

#[test]
fn a_jobs_writer_hears_its_own_answers_and_can_change_no_other_job() {
    let (mut node, first, second) = (lone_holder(), link(Some(job(1))), link(Some(job(2))));
    assert!(node.greet(first) && node.greet(second));
    send(&mut node, first, job(1), write());
    send(&mut node, second, job(1), Edit::Close);
    assert!(matches!(node.take_actions()[..], [Action::Reply { to, .. }] if to == first.writer()));
    assert_eq!(node.store.frame_count(job(1)), 1);
}

#[test]
fn a_late_list_of_a_nodes_jobs_spares_one_that_began_since() {
    let (mut node, monitor, own) = (lone_holder(), link(None), link(Some(job(1))));
    assert!(node.greet(monitor) && node.greet(own));
    send(&mut node, own, job(1), write());
    send(&mut node, monitor, job(0), Edit::KeepOnly { jobs: Vec::new() });
    assert_eq!(node.store.frame_count(job(1)), 1);
}

#[test]
fn tables_of_any_size_go_in_small_messages_and_hold_up_only_their_own_job() {
    let (source, large, small) = (lone_holder(), link(Some(job(1))), link(Some(job(2))));
    let version = |number, byte| PageVersion { number: PageNumber(number), digest: Digest([byte; 12]) };
    let mut shard = crate::store::Shard::new(KEY);
    for space in 0..200 {
        let pages = Vec::from_iter((0..512).map(|number| version(number, space as u8)));
        shard.write(&[SpaceId(space)], &pages, &vec![Arc::default(); 512]);
    }
    source.store.shards_mut(GroupId(0)).insert(job(1), shard);
    let next = NodeId { name: NodeName::new(Role::Memory, 1), ..source.me };
    let mut view = RackView { epoch: Epoch(1), ..RackView::clone(&source.view) };
    view.placement.groups[0].incoming = Some(next);
    let mut source = Node { view: Arc::new(view), ..source };
    source.restart_handover(GroupId(0));
    let mut incoming = TestNode::new(next, source.view.clone(), Arc::new(Store::on_the_heap()));
    let between = Hello { node: source.me, job: None, session: Session(0) };
    assert!(source.greet(large) && source.greet(small) && incoming.greet(between));

    source.hand_over_next(|_| true);
    send(&mut source, large, job(1), Edit::DropSpace { space: SpaceId(0) });
    send(&mut source, small, job(2), write());
    while source.hand_over_next(|_| true) {}
    let (mut forwarded, mut is_asked_again) = (Vec::new(), false);
    for action in source.take_actions() {
        match action {
            Action::Forward { message, frames, .. } => {
                assert!(sk_memory_link::Parcel::of(&message).bytes() < 2 * PART_BYTES);
                forwarded.extend(if let Downstream::Change(change) = &message {
                    Some(change.job)
                } else {
                    None
                });
                incoming.handle(between, message, frames);
            }
            Action::Reply { to, message } => {
                is_asked_again |= to == large.writer() && matches!(message, Upstream::Resend { .. })
            }
        }
    }
    assert!(forwarded == [job(2)] && is_asked_again);
    assert_eq!(incoming.store.frame_count(job(1)), 200 * 512);
}

#[test]
fn a_full_node_ends_the_idle_job_that_is_over_its_share_and_the_one_that_waits_only_if_none_is() {
    const GRACE: Duration = Duration::from_secs(30);
    let fill = Fill {
        used_bytes: 0,
        space_bytes: 512 * MIB,
        dram_bytes: 128 * MIB,
        has_spilled: true,
        takes_writes: false,
        is_full_of_records: false,
    };
    for (pages_bytes, records_bytes, victim, when) in
        [(100, 120, 1, 1), (100, 100, 1, 10), (480, 1, 1, 10), (340, 1, 1, 30), (290, 8, 2, 30)]
    {
        let fill = Fill { is_full_of_records: records_bytes > 110, ..fill };
        let (mut node, waiting) = (lone_holder(), link(Some(job(2))));
        assert!(node.greet(waiting));
        let holding = Holding {
            pages: pages_bytes * MIB / PAGE_BYTES as u64,
            records_bytes: records_bytes * MIB,
            reservation_bytes: 300 * MIB,
            group: Some(GroupId(0)),
        };
        node.set_holdings([(job(1), holding)].into());
        let ended = (0..100).find_map(|seconds| {
            node.refuse(Duration::from_secs(seconds), GRACE, waiting, &change(job(2), 1, write()));
            node.review_room(Duration::from_secs(seconds), GRACE, fill);
            node.take_actions().into_iter().find_map(|action| match action {
                Action::Reply { message: Upstream::NoRoom { job, .. }, .. } => Some((job, seconds)),
                _ => None,
            })
        });
        assert_eq!(ended, Some((job(victim), when)));
    }
}

#[test]
fn a_writer_that_lies_can_neither_speak_for_another_job_nor_have_a_change_grow_on_its_way() {
    let (own, honest) = (link(Some(job(1))), change(job(1), 1, write()));
    assert_eq!(honest.flaw(own), None);
    assert!(change(job(2), 1, Edit::Close).flaw(own).is_some());
    let stranger = Hello { node: NodeId { name: NodeName::new(Role::Compute, 1), ..COMPUTE }, ..link(None) };
    assert!(change(job(1), 1, Edit::Close).flaw(stranger).is_some());
    assert!(Change { steps: honest.steps.repeat(2), ..honest }.flaw(own).is_some());
}

#[test]
fn a_node_may_blame_its_disk_only_for_a_write_that_it_still_refuses_while_the_others_have_room() {
    const GRACE: Duration = Duration::from_secs(30);
    for (pressure, when) in [(Pressure::High, Some(10)), (Pressure::Full, None), (Pressure::Failed, None)] {
        let (mut node, waiting) = (lone_holder(), link(Some(job(2))));
        let other = NodeId { name: NodeName::new(Role::Memory, 7), ..node.id() };
        let map = &mut Arc::make_mut(&mut node.view).placement;
        map.groups[0].holders.push(other);
        map.rooms.insert(other.name, Room { space_bytes: 0, pressure });
        assert!(node.greet(waiting));
        let blamed = (0..20).find(|&seconds| {
            node.refuse(Duration::from_secs(seconds), GRACE, waiting, &change(job(2), 1, write()));
            node.alone_starves_a_write(Duration::from_secs(seconds))
        });
        assert_eq!(blamed, when);
        assert!(!node.alone_starves_a_write(Duration::from_secs(25)));
    }
}

#[test]
fn a_filled_node_stays_filled_when_it_is_sent_the_tables_of_a_jobs_next_stay() {
    let (mut node, own) = (lone_holder(), link(Some(job(1))));
    assert!(node.greet(own));
    send(&mut node, own, job(1), write());
    let heir = node.store.shards(GroupId(0))[&job(1)].heir(None).unwrap();
    let next_stay = JobKey { attempt: AttemptId { job: JobId(1), attempt: 1 << 16 }, owner: COMPUTE };
    node.install_tables(node.me, GroupId(0), next_stay, heir.image_part(&mut heir.begin_image(), usize::MAX));
    assert_eq!((node.store.frame_count(next_stay), node.store.wanted_count(GroupId(0))), (1, 0));
}

/// An incoming node that has all of an empty group, and the holder that it replaces.
fn newcomer_after(state: MemberState) -> TestNode {
    let id = |index| NodeId { name: NodeName::new(Role::Memory, index), incarnation: Incarnation(1) };
    let (me, holder, absent) = (id(0), id(1), id(2));
    let mut view = RackView { version: RETURNS_SINCE, ..RackView::clone(&lone_holder().view) };
    let (incarnation, address, cut_from) = (absent.incarnation, String::new(), BTreeSet::new());
    let member = Member { incarnation, address, state, capacity_bytes: 1, cpus: 0, cut_from };
    view.members.insert(absent.name, member);
    view.placement.groups[0] = Group {
        holders: vec![holder],
        incoming: Some(me),
        former: Vec::from_iter((state != MemberState::Fenced).then_some(absent)),
        failed: vec![absent.name],
        ..Group::default()
    };
    let mut node = TestNode::new(me, Arc::new(view), Arc::new(Store::on_the_heap()));
    node.finish_tables(GroupId(0), &[]);
    node
}

#[test]
fn a_silent_holder_is_replaced_after_three_seconds_and_a_crashed_one_at_once() {
    let is_replaced_after = |node: &mut TestNode, milliseconds| {
        node.review_absences(Duration::from_millis(milliseconds));
        !node.filled().is_empty()
    };
    assert!(is_replaced_after(&mut newcomer_after(MemberState::Fenced), 0));
    let mut node = newcomer_after(MemberState::Suspected);
    assert_eq!([0, 2999, 3000, 9000].map(|at| is_replaced_after(&mut node, at)), [false, false, true, true]);
}

#[test]
fn a_silent_holder_is_replaced_at_once_if_a_compute_node_is_cut_from_the_other() {
    let mut node = newcomer_after(MemberState::Suspected);
    let (view, cut_from) = (Arc::make_mut(&mut node.view), BTreeSet::from([COMPUTE.name]));
    let absent = view.members.values().next().unwrap().clone();
    let holder = Member { state: MemberState::Up, cut_from, ..absent };
    view.members.insert(view.placement.groups[0].holders[0].name, holder);
    assert_eq!(node.review_absences(Duration::ZERO), None);
    assert_eq!(node.filled().len(), 1);
}

#[test]
fn a_node_that_has_missed_a_move_gives_the_jobs_later_stay_its_pages_and_no_other_job() {
    let (mut node, own) = (lone_holder(), link(Some(job(1))));
    assert!(node.greet(own));
    send(&mut node, own, job(1), write());
    let owner = NodeId { name: NodeName::new(Role::Compute, 1), ..COMPUTE };
    let finds = |attempt| {
        let (job, write) = (JobKey { attempt, owner }, write());
        let is_read = node.store.read(job, write.pages()).unwrap()[0].is_some();
        [is_read, node.store.read_checked(job, write.pages()).all(|page| page.is_ok())]
    };
    assert_eq!(finds(job(1).attempt.at_stay(2)), [true; 2]);
    assert_eq!(finds(job(1).attempt), [false; 2]);
    assert_eq!(finds(job(2).attempt.at_stay(2)), [false; 2]);
    assert_eq!(finds(AttemptId { attempt: 1, ..job(1).attempt }), [false; 2]);
}

#[test]
fn a_joining_node_keeps_an_ended_stay_until_it_has_the_tables_that_may_name_its_pages() {
    let mut node = newcomer_after(MemberState::Fenced);
    node.described.clear();
    let holder = Hello { node: node.previous_in(GroupId(0)).unwrap(), job: None, session: Session(0) };
    assert!(node.greet(holder));
    send(&mut node, holder, job(1), write());
    send(&mut node, holder, job(0), Edit::KeepOnly { jobs: Vec::new() });
    assert_eq!(node.store.frame_count(job(1)), 1);
    node.finish_tables(GroupId(0), &[]);
    assert_eq!(node.store.frame_count(job(1)), 0);
}

#[test]
fn a_requeued_job_keeps_its_checkpoint_but_not_the_pages_that_a_move_had_pinned() {
    use sk_protocol::checkpoints::Generation;
    for (is_requeued, kept) in [(false, [true, true]), (true, [true, false])] {
        let (mut node, own) = (lone_holder(), link(Some(job(1))));
        assert!(node.greet(own));
        send(&mut node, own, job(1), write());
        let generations = [Generation(0), Generation::PINNED];
        for (sequence, generation) in (2..).zip(generations) {
            node.handle(
                own,
                Downstream::Change(change(job(1), sequence, Edit::Keep(generation))),
                Vec::new(),
            );
        }
        let (checkpoints, requeued) = ([job(1)].into(), is_requeued.then_some(job(1)).into_iter().collect());
        node.follow(Arc::new(RackView {
            epoch: Epoch(1),
            checkpoints,
            requeued,
            ..RackView::clone(&node.view)
        }));
        let shards = node.store.shards(GroupId(0));
        assert_eq!(generations.map(|generation| shards[&job(1)].heir(Some(generation)).is_some()), kept);
    }
}
