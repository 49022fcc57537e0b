//! Who is blamed when a machine fails by halves.

use sk_protocol::view::MemberState::{self, Fenced, Suspected, Up};

use super::watched::Watched;
use super::*;

fn watched() -> Watched {
    Watched::of(Rack::new(3, &[4, 4, 4, 4]), 3)
}

fn only(node: &str, state: MemberState) -> [(String, MemberState); 1] {
    [(node.into(), state)]
}

#[track_caller]
fn assert_says(watched: &Watched, words: &str) {
    let problems = watched.status().problems;
    assert!(problems.iter().any(|problem| problem.contains(words)), "{problems:?}");
}

#[test]
fn a_leaders_word_alone_condemns_nobody() {
    let mut watched = watched();
    watched.unheard_by_leader.extend(watched.rack.state.members.view.members.keys());
    watched.run(40_000);
    watched.detector.refused(watched.rack.id("compute-0"));
    watched.run(1000);
    assert_eq!(watched.out(), []);
}

#[test]
fn witnesses_do_not_delay_a_fence() {
    let mut watched = watched();
    watched.silent.insert(name("compute-0"));
    watched.run(3500);
    assert_eq!(watched.out(), only("compute-0", Fenced));
}

#[test]
fn a_lasting_cut_takes_the_memory_node_out_of_service_until_it_heals() {
    let mut watched = watched();
    watched.cut("compute-0", "memory-0");
    watched.run(500);
    assert_eq!(watched.out(), []);
    watched.run(200);
    assert_eq!(watched.out(), only("memory-0", Suspected));
    watched.run(60_000);
    assert_eq!(watched.out(), only("memory-0", Suspected));
    assert_says(&watched, "memory-0 is sick, and gets no work: its links to compute-0 are cut or slow");
    watched.cuts.clear();
    watched.run(100);
    assert_eq!(watched.out(), []);
}

#[test]
fn a_cut_never_costs_the_last_copy() {
    let mut watched = Watched::new();
    watched.rack.fence("memory-1");
    watched.cut("compute-0", "memory-0");
    watched.run(60_000);
    let groups = &watched.rack.state.members.view.placement.groups;
    assert!(watched.state("memory-0") != Fenced && groups.iter().all(|group| group.lost_with.is_empty()));
}

#[test]
fn a_last_copy_is_kept_while_any_compute_node_may_reach_it() {
    let mut watched = Watched::new();
    watched.silent.extend(["memory-0", "memory-1", "memory-2"].map(name));
    watched.cut("compute-0", "memory-0");
    watched.run(100_000);
    assert_eq!(watched.state("memory-0"), Suspected);
    watched.cut("compute-1", "memory-0");
    watched.run(29_000);
    assert_eq!(watched.state("memory-0"), Suspected);
    watched.run(1100);
    assert_eq!(watched.state("memory-0"), Fenced, "or new jobs would wait for it for ever");
}

#[test]
fn a_compute_node_that_loses_one_memory_node_after_another_is_the_one_that_goes() {
    let mut watched = watched();
    watched.cut("compute-0", "memory-0");
    watched.run(13_000);
    watched.cut("compute-0", "memory-1");
    watched.run(1000);
    assert_eq!(watched.out(), only("compute-0", Suspected));
    watched.run(2100);
    assert_eq!(watched.out(), only("compute-0", Fenced));

    watched.rack.join("compute-0", 1);
    watched.rack.change(MemberChange::Ready(watched.rack.id("compute-0"), false));
    watched.run(60_000);
    assert_eq!(watched.out(), only("compute-0", Suspected), "it stays out, and is not fenced over and over");
}

#[test]
fn a_slow_node_goes_and_none_of_those_that_it_complains_of() {
    let mut watched = watched();
    ["memory-0", "memory-1", "memory-3"].into_iter().for_each(|peer| watched.slow_down("memory-2", peer));
    watched.run(60_000);
    assert_eq!(watched.out(), only("memory-2", Suspected));

    watched.cuts.clear();
    ["memory-0", "memory-1"].into_iter().for_each(|peer| watched.slow_down("compute-1", peer));
    watched.run(60_000);
    assert_eq!(watched.out(), only("compute-1", Suspected), "its jobs are slow, but live");
}

#[test]
fn when_every_link_is_slow_nobody_is_blamed() {
    let mut watched = watched();
    for (compute, memory) in (0..3).flat_map(|compute| (0..4).map(move |memory| (compute, memory))) {
        watched.slow_down(&format!("compute-{compute}"), &format!("memory-{memory}"));
    }
    watched.run(10_000);
    assert_eq!(watched.out(), []);
    assert_says(
        &watched,
        "compute-0 and 2 more: the link to memory-0, memory-1, memory-2 and 1 more is slow",
    );
}

#[test]
fn a_last_copy_on_a_sick_node_is_repaired_to_one_that_it_reaches() {
    let mut watched = watched();
    watched.cut("memory-0", "memory-2");
    watched.run(1000);
    watched.cut("memory-0", "memory-3");
    watched.run(1000);
    assert_eq!(watched.out(), only("memory-0", Suspected));
    let groups = &watched.rack.state.members.view.placement.groups;
    let mut last_copies =
        groups.iter().filter(|group| group.holders == [watched.rack.id("memory-0")]).peekable();
    assert!(last_copies.peek().is_some());
    assert!(last_copies.all(|group| group.incoming == Some(watched.rack.id("memory-1"))));
}

#[test]
fn a_compute_node_is_fenced_if_it_is_cut_from_all_storage_but_not_from_some() {
    let mut watched = watched();
    watched.cut("compute-0", "storage-0");
    watched.run(10_000);
    assert_eq!(watched.out(), []);
    assert_says(&watched, "compute-0: the link to storage-0 is cut");
    watched.cut("compute-0", "storage-1");
    watched.run(10_000);
    assert_eq!(watched.out(), only("compute-0", Suspected));
    watched.cut("compute-0", "storage-2");
    watched.run(3100);
    assert_eq!(watched.out(), only("compute-0", Fenced));
}

#[test]
fn a_node_that_keeps_failing_stays_out_twice_as_long_each_time() {
    let mut watched = watched();
    let fail_and_count_seconds_out = |watched: &mut Watched| {
        watched.silent.insert(name("memory-0"));
        watched.run(1500);
        watched.silent.clear();
        watched.run(200);
        let mut seconds = 0;
        while watched.state("memory-0") != Up {
            watched.run(1000);
            seconds += 1;
        }
        seconds
    };
    assert_eq!([(); 5].map(|()| fail_and_count_seconds_out(&mut watched)), [0, 2, 4, 8, 16]);
    watched.run(61_000);
    assert_eq!(fail_and_count_seconds_out(&mut watched), 0);
}

#[test]
fn a_node_that_is_fenced_and_joins_again_between_two_ticks_must_still_prove_itself() {
    let mut watched = watched();
    watched.cut("compute-0", "memory-0");
    watched.cut("compute-0", "memory-1");
    watched.run(1000);
    watched.rack.fence("compute-0");
    watched.cuts.clear();
    let (token, name) = (Token(1), name("compute-0"));
    watched.rack.apply(Command::Join(Application {
        at_least: Incarnation(0),
        is_returning: false,
        isolation_limit: Default::default(),
        token,
        name,
        address: String::new(),
        capacity_bytes: GIB,
        cpus: 4,
    }));
    watched.run(1000);
    assert_eq!(watched.out(), only("compute-0", Suspected));
    watched.run(1500);
    assert_eq!(watched.out(), []);
}

#[test]
fn a_sick_node_is_not_taken_back_because_a_late_heartbeat_has_come() {
    let mut watched = watched();
    watched.slow_down("compute-0", "memory-0");
    watched.run(1000);
    watched.silent.insert(name("memory-0"));
    watched.run(800);
    watched.silent.clear();
    watched.run(50);
    assert_eq!(watched.out(), only("memory-0", Suspected));
}

#[test]
fn a_node_with_a_last_copy_is_not_held_out() {
    let mut watched = watched();
    watched.silent.insert(name("memory-0"));
    watched.run(1500);
    watched.silent.clear();
    watched.run(200);
    watched.rack.finish_copying();
    watched.rack.fence("memory-2");
    watched.silent.insert(name("memory-0"));
    watched.run(1500);
    watched.silent.clear();
    watched.run(200);
    assert_eq!(watched.state("memory-0"), Up);
}

#[test]
fn one_memory_node_returns_if_both_ends_of_a_cut_between_shared_machines_are_out() {
    let mut watched = Watched::of(Rack::new(3, &[4, 4, 4]), 3);
    for node in ["memory-0", "memory-1"] {
        watched.silent.insert(watched.rack.id(node).name);
        watched.run(1500);
    }
    assert_eq!(watched.out().len(), 2);
    for (from, to) in [("compute-0", "memory-1"), ("memory-0", "memory-1"), ("compute-1", "memory-0")] {
        watched.cut(from, to);
    }
    watched.silent.clear();
    watched.run(60_000);
    assert_eq!(watched.out(), only("memory-0", Suspected));
}

#[test]
fn a_cut_between_two_shared_machines_costs_one_memory_node_and_no_job() {
    for (near, far) in [(0, 1), (1, 0)] {
        let [near_compute, near_memory, far_compute, far_memory] =
            [("compute", near), ("memory", near), ("compute", far), ("memory", far)]
                .map(|(role, index)| format!("{role}-{index}"));
        let mut watched = Watched::of(Rack::new(3, &[4, 4, 4]), 3);
        for (from, to) in
            [(&near_compute, &far_memory), (&near_memory, &far_memory), (&far_compute, &near_memory)]
        {
            watched.cut(from, to);
            watched.run(400);
        }
        watched.run(1000);
        watched.rack.finish_copying();
        watched.run(60_000);
        assert_eq!(watched.out(), only(&far_memory, Suspected));
        assert_eq!(watched.rack.state.members.admission_hold(), None);
        assert_says(&watched, &format!("{far_compute}: the link to {near_memory} is cut"));
        let groups = &watched.rack.state.members.view.placement.groups;
        assert!(
            groups
                .iter()
                .all(|group| group.holders == ["memory-2", &near_memory].map(|it| watched.rack.id(it)))
        );

        watched.cuts.clear();
        watched.run(200);
        assert_eq!(watched.out(), []);
        assert!(watched.rack.state.members.view.members.values().all(|member| member.cut_from.is_empty()));
    }
}

#[test]
fn a_compute_node_that_has_no_way_round_such_a_cut_is_fenced() {
    let mut watched = Watched::of(Rack::new(3, &[4, 4]), 3);
    for (from, to) in [("compute-0", "memory-1"), ("memory-0", "memory-1"), ("compute-1", "memory-0")] {
        watched.cut(from, to);
    }
    watched.run(4000);
    assert_eq!(watched.out(), [("compute-0".into(), Fenced), ("memory-0".into(), Suspected)]);
}

#[test]
fn slow_links_never_leave_too_few_nodes_for_new_jobs() {
    let mut watched = Watched::of(Rack::new(3, &[4, 4, 4]), 3);
    for peer in ["memory-0", "memory-1"] {
        (0..3).for_each(|compute| watched.slow_down(&format!("compute-{compute}"), peer));
        watched.run(2000);
    }
    watched.rack.finish_copying();
    assert_eq!(watched.out(), only("memory-0", Suspected));

    watched.silent.insert(name("memory-2"));
    watched.run(4000);
    assert_eq!(watched.out(), only("memory-2", Suspected));
}

/// Three machines, each with that many memory nodes.
fn with_shared_machines(each: usize) -> Watched {
    let mut rack = Rack::new(2, &vec![4; 3 * each]);
    for index in 0..3 * each {
        let node = rack.id(&format!("memory-{index}"));
        rack.change(MemberChange::Domain { node, domain: format!("machine-{}", index / each) });
    }
    rack.finish_copying();
    Watched::of(rack, 3)
}

#[test]
fn a_compute_node_is_not_blamed_for_missing_all_the_memory_nodes_of_one_machine() {
    let mut watched = with_shared_machines(2);
    ["memory-2", "memory-3"].iter().for_each(|node| watched.cut("compute-0", node));
    watched.run(10_000);
    assert_eq!(watched.out(), ["memory-2", "memory-3"].map(|node| (node.into(), Suspected)));
}

#[test]
fn all_the_memory_nodes_of_a_machine_that_is_cut_off_leave_service() {
    let mut watched = with_shared_machines(4);
    for (own, other) in (4..8).flat_map(|own| (0..4).chain(8..12).map(move |other| (own, other))) {
        watched.cut(&format!("memory-{own}"), &format!("memory-{other}"));
    }
    watched.run(1500);
    assert_eq!(watched.out(), [4, 5, 6, 7].map(|index| (format!("memory-{index}"), Suspected)));
}

#[test]
fn sick_memory_nodes_that_hold_nothing_keep_no_other_from_going_out() {
    let mut watched = Watched::of(Rack::new(1, &[4; 10]), 3);
    for cut in 0..4 {
        watched.cut(&format!("memory-{cut}"), &format!("memory-{}", 9 - cut));
        watched.run(2000);
        assert_eq!(watched.out().len(), cut + 1);
        watched.rack.finish_copying();
    }
}

#[test]
fn a_domain_of_compute_nodes_that_is_cut_from_memory_nodes_is_the_one_that_goes() {
    let mut watched = watched();
    for node in ["compute-0", "compute-1"] {
        watched.domains.insert(name(node), "shelf".into());
        ["memory-0", "memory-1"].into_iter().for_each(|peer| watched.cut(node, peer));
    }
    watched.run(1000);
    assert_eq!(watched.out(), [only("compute-0", Suspected), only("compute-1", Suspected)].concat());
}

#[test]
fn a_late_memory_node_keeps_its_copies_for_a_while_if_several_are_starved_but_not_on_one_nodes_word() {
    for (starved, early) in [(1, Suspected), (2, Up)] {
        let mut watched = watched();
        watched.starved.extend((0..starved).map(|index| name(&format!("memory-{index}"))));
        watched.run(200);
        watched.silent.insert(name("memory-0"));
        watched.run(8000);
        assert_eq!(watched.state("memory-0"), early);
        watched.run(3000);
        assert_eq!(watched.out(), only("memory-0", Suspected));
    }
}

#[test]
fn full_links_take_no_node_out_but_one_nodes_word_does_not_excuse_it() {
    for (congested, out) in [(1, &only("memory-0", Suspected)[..]), (2, &[])] {
        let mut watched = watched();
        watched.congested.extend((0..congested).map(|index| name(&format!("memory-{index}"))));
        ["compute-0", "compute-1", "memory-2"]
            .into_iter()
            .for_each(|peer| watched.slow_down(peer, "memory-0"));
        watched.run(60_000);
        assert_eq!(watched.out(), out);
    }
}

#[test]
fn a_full_link_may_seem_cut_again_and_again_but_one_that_stays_cut_takes_its_node_out() {
    let mut watched = watched();
    watched.congested.extend(["memory-0", "memory-1"].map(name));
    for report in [Watched::slow_down, Watched::cut].repeat(3) {
        watched.cuts.clear();
        report(&mut watched, "compute-0", "memory-0");
        watched.run(2000);
        assert_eq!(watched.out(), []);
    }
    assert_says(&watched, "the links of memory-0");
    watched.run(800);
    assert_eq!(watched.out(), only("memory-0", Suspected));
}

mod known_issues {
    use super::*;

    #[test]
    fn a_slow_link_takes_neither_of_the_last_two_memory_nodes_out() {
        let mut watched = Watched::of(Rack::new(3, &[4, 4]), 3);
        watched.slow_down("compute-0", "memory-0");
        watched.run(2000);
        sk_testkit::must_fail_with("Suspected", || assert_eq!(watched.out(), []));
    }
}
