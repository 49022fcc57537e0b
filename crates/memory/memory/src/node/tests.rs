//! A job's own writer and its monitor use different links, so their messages arrive in any order.

use sk_protocol::ids::{AttemptId, Epoch, Incarnation, JobId, NodeName};
use sk_protocol::memory::{Edit, Session, Step};
use sk_protocol::page::{DigestKey, PAGE_BYTES, PageNumber, SpaceId};
use sk_protocol::placement::PlacementMap;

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
    let steps =
        vec![Step { group: GroupId::home_of(job.attempt, 1), sequence: Sequence(1), is_oldest: true }];
    let change =
        Change { epoch: Epoch(0), job, digest_key: KEY, reservation_bytes: 0, steps, edit, is_repeat: false };
    node.handle(from, Downstream::Change(change), frames)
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
