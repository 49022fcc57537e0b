use sk_protocol::ids::Role;
use sk_protocol::view::MemberState::{Fenced, Suspected, Up};

use super::watched::Watched;
use super::*;

#[test]
fn a_compute_node_may_be_silent_for_over_three_seconds_and_keep_its_jobs() {
    let mut watched = Watched::new();
    watched.silent.insert(name("compute-0"));
    watched.run(3400);
    assert_eq!(watched.state("compute-0"), Suspected);
    watched.silent.clear();
    watched.run(50);
    assert_eq!(watched.state("compute-0"), Up);
}

#[test]
fn an_election_does_not_delay_a_fence_and_nothing_undoes_one() {
    let mut watched = Watched::new();
    watched.silent.insert(name("compute-0"));
    watched.has_leader = false;
    watched.run(2500);
    watched.has_leader = true;
    watched.run(1000);
    assert_eq!(watched.state("compute-0"), Fenced);
    watched.silent.clear();
    watched.run(500);
    watched.rack.change(MemberChange::Restore(watched.rack.id("compute-0")));
    assert_eq!(watched.state("compute-0"), Fenced);
}

#[test]
fn the_managers_own_pause_is_nobodys_silence() {
    let mut watched = Watched::new();
    watched.silent = watched.rack.state.members.view.members.keys().copied().collect();
    watched.now += Duration::from_secs(60);
    watched.run(500);
    assert_eq!([watched.state("compute-0"), watched.state("memory-0")], [Up, Up]);
}

#[test]
fn after_an_outage_of_the_managers_every_node_gets_time_to_reconnect() {
    let mut watched = Watched::new();
    watched.silent.insert(name("compute-0"));
    watched.has_leader = false;
    watched.run(20_000);
    watched.has_leader = true;
    watched.run(3000);
    assert_eq!(watched.state("compute-0"), Suspected);
}

#[test]
fn a_leader_that_was_briefly_cut_off_blames_nobody_for_the_silence() {
    let mut watched = Watched::new();
    watched.silent.extend(watched.rack.state.members.view.members.keys());
    watched.run(1000);
    watched.has_leader = false;
    watched.run(2000);
    // It leads again before the nodes have reconnected.
    watched.has_leader = true;
    watched.run(2000);
    assert_eq!(watched.state("compute-0"), Suspected);
}

#[test]
fn a_silent_memory_node_keeps_its_data_for_the_grace_time() {
    let mut watched = Watched::new();
    watched.silent.insert(name("memory-0"));
    watched.run(1000);
    assert_eq!(watched.state("memory-0"), Suspected);
    watched.rack.finish_copying();
    watched.run(29_900);
    assert_eq!(watched.state("memory-0"), Suspected);
    watched.run(100);
    assert_eq!(watched.state("memory-0"), Fenced);
}

#[test]
fn a_refusal_fences_that_incarnation_at_once_and_no_other() {
    let mut watched = Watched::new();
    let crashed = watched.rack.id("memory-0");
    watched.detector.refused(crashed);
    assert!(
        matches!(watched.detector.verdicts(&watched.rack.state.members)[..], [MemberChange::Fence { node, .. }] if node == crashed)
    );
    watched.rack.join("memory-0", 4);
    watched.run(50);
    watched.detector.refused(crashed);
    assert!(watched.detector.verdicts(&watched.rack.state.members).is_empty());
}

#[test]
fn a_loss_shows_before_the_replicas_have_agreed_on_it() {
    for node in ["memory-0", "storage-0"] {
        let mut watched = Watched::new();
        assert!(watched.fully_replicated());
        watched.detector.refused(watched.rack.id(node));
        assert!(!watched.fully_replicated());
        watched.rack.fence(node);
        assert!(!watched.fully_replicated(), "the others' claims are older than the loss");
    }
}

#[test]
fn a_frozen_peer_is_no_cut() {
    let mut watched = Watched::new();
    watched.silent.insert(name("memory-0"));
    watched.cut("compute-0", "memory-0");
    watched.run(20_000);
    watched.silent.clear();
    watched.run(300);
    watched.cuts.clear();
    watched.run(700);
    assert_eq!([watched.state("compute-0"), watched.state("memory-0")], [Up, Up]);
}

#[test]
fn a_complaint_that_outlasts_a_freeze_by_a_second_costs_no_job_and_no_page() {
    let mut watched = Watched::new();
    watched.silent.insert(name("memory-0"));
    watched.cut("compute-0", "memory-0");
    watched.run(20_000);
    watched.silent.clear();
    watched.run(1000);
    assert_eq!(watched.state("compute-0"), Up);
    assert_ne!(watched.state("memory-0"), Fenced);
    watched.cuts.clear();
    watched.run(100);
    assert_eq!([watched.state("compute-0"), watched.state("memory-0")], [Up, Up]);
}

#[test]
fn a_repeated_application_does_not_fence_its_own_node() {
    let mut rack = Rack::default();
    let join = |token| {
        let name = name("compute-0");
        Command::Join(Application {
            at_least: Incarnation(0),
            is_returning: false,
            isolation_limit: Default::default(),
            token: Token(token),
            name,
            address: String::new(),
            capacity_bytes: 1,
            cpus: 1,
        })
    };
    let (first, second) = (rack.apply(join(1)), rack.apply(join(2)));
    assert_eq!((rack.apply(join(1)), rack.apply(join(2))), (first, second.clone()));
    assert_eq!(Reply::Joined(rack.id("compute-0")), second);
}

#[test]
fn silent_storage_nodes_outside_the_names_group_delay_no_fence() {
    let mut rack = Rack::new(2, &[4, 4, 4]);
    let spares: Vec<_> = (3..7).map(|index| rack.join(&format!("storage-{index}"), 4).name).collect();
    let mut watched = Watched::of(rack, 3);
    watched.spares.extend(&spares);
    watched.run(500);
    watched.silent.extend(spares.into_iter().chain([name("compute-0")]));
    watched.run(4000);
    assert_eq!(watched.state("compute-0"), Fenced);
}

#[test]
fn replicas_that_are_cut_off_together_fence_only_the_compute_nodes_that_stay_silent_afterwards() {
    let mut watched = Watched::of(Rack::new(2, &[4, 4, 4]), 3);
    watched.silent.extend(watched.rack.state.members.view.members.keys());
    watched.run(10_000);
    watched.silent.retain(|node| node.role == Role::Compute);
    watched.run(2000);
    assert_eq!([watched.state("compute-0"), watched.state("compute-1")], [Suspected; 2]);
    watched.silent.remove(&name("compute-0"));
    watched.run(600);
    assert_eq!([watched.state("compute-0"), watched.state("compute-1")], [Up, Fenced]);
}

#[test]
fn a_node_counts_against_the_leader_only_if_another_manager_hears_it() {
    let mut watched = Watched::of(Rack::new(3, &[4, 4, 4]), 3);
    let worst_handicap = |watched: &mut Watched| {
        let after_a_tick = |_| {
            watched.run(50);
            watched.detector.handicap(&watched.rack.state.members.view)
        };
        (0..30).map(after_a_tick).max()
    };
    watched.silent.extend(["compute-0", "memory-0"].map(name));
    assert_eq!(worst_handicap(&mut watched), Some(0));
    watched.unheard_by_leader.insert(name("compute-1"));
    assert_eq!(worst_handicap(&mut watched), Some(1));
}
