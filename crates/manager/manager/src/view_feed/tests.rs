use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use sk_protocol::ids::{AttemptId, Incarnation, JobId, NodeId, Role};
use sk_protocol::placement::Filled;
use sk_protocol::view::{Member, MemberState};

use super::*;

fn id(role: Role, index: u16) -> NodeId {
    NodeId { name: NodeName::new(role, index), incarnation: Incarnation(1) }
}

fn checkpoint(job: u64, owner: u16) -> JobKey {
    JobKey { attempt: AttemptId { job: JobId(job), attempt: 0 }, owner: id(Role::Compute, owner) }
}

#[derive(Default)]
struct Replica {
    view: RackView,
    editions: Editions,
}

impl Replica {
    /// With four compute nodes for every three memory nodes and one storage node.
    fn of(nodes: u16) -> Self {
        let mut replica = Self::default();
        for (role, eighths) in [(Role::Compute, 4), (Role::Memory, 3), (Role::Storage, 1)] {
            (0..nodes / 8 * eighths).for_each(|index| replica.set(id(role, index), MemberState::Up));
        }
        replica.publish();
        while replica.fill_a_group() {}
        replica.publish();
        replica
    }

    fn set(&mut self, NodeId { name, incarnation }: NodeId, state: MemberState) {
        let (address, cut_from) = (format!("{name}.example.org:7000"), BTreeSet::new());
        let member = Member { incarnation, address, state, capacity_bytes: 1 << 38, cpus: 0, cut_from };
        self.view.members.insert(name, member);
    }

    fn fill_a_group(&mut self) -> bool {
        let (epoch, map) = (self.view.epoch, &mut self.view.placement);
        let next = map.iter().find_map(|(id, group)| Some((group.incoming?, id, group.changed)));
        next.is_some_and(|(node, group, changed)| {
            map.record_filled(epoch, node, &[Filled { group, changed }])
        })
    }

    fn publish(&mut self) {
        let view = &mut self.view;
        view.epoch.0 += 1;
        view.placement.reconcile(view.epoch, &view.members, &view.domains, view.version);
        self.editions.add(Arc::new(view.clone()));
    }

    fn hear(&self, feed: &mut Feed, node: &Node) {
        feed.heard((node.view.epoch, Some(node.digest)), || self.editions.find(node.view.epoch));
    }

    fn echo(&self, feed: &mut Feed) -> Echo {
        let mut echo = Echo { view: None, update: None, managers: Vec::new() };
        feed.fill(&self.editions.latest(), &mut echo);
        echo
    }

    fn join(&self, name: NodeName) -> (Node, Feed) {
        let (node, mut feed) =
            (Node { digest: ViewDigest::of(&self.view), view: self.view.clone() }, Feed::new(name));
        self.hear(&mut feed, &node);
        (node, feed)
    }
}

struct Node {
    view: RackView,
    digest: ViewDigest,
}

impl Node {
    fn receive(&mut self, echo: Echo) {
        if let Some(update) = echo.update
            && let Some(view) = update.apply(&self.view, self.digest).unwrap()
            && view.epoch > self.view.epoch
        {
            (self.view, self.digest) = (view, update.digest);
        }
    }
}

#[test]
fn losing_a_memory_node_of_a_rack_of_512_sends_under_5_mb_of_views() {
    let mut replica = Replica::of(512);
    let (mut node, mut feed) = replica.join(id(Role::Compute, 0).name);
    replica.set(id(Role::Memory, 7), MemberState::Fenced);
    let mut bytes = 0;
    // At worst, each group is reported as filled in a view of its own.
    while bytes == 0 || replica.fill_a_group() {
        replica.publish();
        let echo = replica.echo(&mut feed);
        bytes += 512 * codec::encode(&echo).len();
        node.receive(echo);
    }
    assert!(node.view == replica.view && node.view.placement.fully_replicated());
    assert!(bytes < 5_000_000, "{bytes}");
}

#[test]
fn a_checkpoint_is_news_only_to_its_owner_until_that_is_fenced() {
    let mut replica = Replica::of(16);
    let names = [id(Role::Compute, 0), id(Role::Compute, 1), id(Role::Memory, 0)].map(|node| node.name);
    let mut nodes = names.map(|name| replica.join(name));
    replica.view.checkpoints.insert(checkpoint(1, 0));
    replica.publish();
    assert_eq!(
        nodes.each_ref().map(|(_, feed)| feed.has_news(&replica.editions.latest())),
        [true, false, false]
    );
    let mut listed = |replica: &Replica| {
        nodes.each_mut().map(|(node, feed)| {
            node.receive(replica.echo(feed));
            node.view.checkpoints.len()
        })
    };
    assert_eq!(listed(&replica), [1, 0, 0]);
    replica.set(id(Role::Compute, 0), MemberState::Fenced);
    replica.publish();
    assert_eq!(listed(&replica), [1, 1, 1]);
}

#[test]
fn a_node_whose_view_only_has_the_same_epoch_gets_a_whole_one() {
    let (mut replica, other) = (Replica::of(16), Replica::of(24));
    let ((mut node, _), mut feed) =
        (other.join(id(Role::Compute, 0).name), Feed::new(id(Role::Compute, 0).name));
    assert_eq!(node.view.epoch, replica.view.epoch);
    replica.hear(&mut feed, &node);
    replica.publish();
    node.receive(replica.echo(&mut feed));
    assert_eq!(node.view, replica.view);
}

#[test]
fn a_node_of_the_last_release_gets_whole_views() {
    let (mut replica, mut feed) = (Replica::of(16), Feed::new(id(Role::Memory, 0).name));
    feed.heard((replica.view.epoch, None), || replica.editions.find(replica.view.epoch));
    replica.view.checkpoints.insert(checkpoint(1, 0));
    replica.publish();
    assert!(feed.has_news(&replica.editions.latest()));
    let echo = replica.echo(&mut feed);
    assert!(echo.update.is_none() && codec::decode::<RackView>(&echo.view.unwrap()).unwrap() == replica.view);
}

#[test]
fn a_node_that_several_replicas_feed_over_slow_links_has_only_true_views_and_at_last_the_newest() {
    for seed in 0..20 {
        let (mut random, mut replica) = (SmallRng::seed_from_u64(seed), Replica::of(16));
        let name = id(Role::Compute, 0).name;
        let (mut node, _) = replica.join(name);
        let mut links = [(); 3].map(|()| (Feed::new(name), VecDeque::new(), VecDeque::new()));
        for step in 0..1500 {
            let (feed, echoes, beats) = &mut links[random.random_range(0..3)];
            match random.random_range(0..7) {
                0 if step < 600 => {
                    let other = id(Role::Memory, random.random_range(0..6));
                    replica
                        .set(other, if random.random() { MemberState::Up } else { MemberState::Suspected });
                    replica.view.retired =
                        random.random_bool(0.5).then_some(other.name).into_iter().collect();
                    replica.view.domains.0 = [(other.name, step.to_string())].into();
                    replica.publish();
                }
                1 => echoes.push_back(replica.echo(feed)),
                2 => beats.push_back((node.view.epoch, Some(node.digest))),
                3 | 4 => echoes.pop_front().into_iter().for_each(|echo| node.receive(echo)),
                _ => beats
                    .pop_front()
                    .into_iter()
                    .for_each(|it| feed.heard(it, || replica.editions.find(it.0))),
            }
            assert!(step % 10 != 0 || ViewDigest::of(&node.view) == node.digest, "seed {seed}");
        }
        assert_eq!(node.view, replica.view, "seed {seed}");
    }
}
