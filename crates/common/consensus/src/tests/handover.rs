use std::thread::sleep;
use std::time::Duration;

use super::cluster::{Cluster, name, wait_for};

/// Also checks that the seat does not go back.
fn wait_until_led_by_another(cluster: &Cluster, old: u64) -> u64 {
    let new = wait_for("another leader", || Some(cluster.roles().0).filter(|&leader| leader != old));
    // By its term: while it still believes that it leads, `is_leader` comes and goes with its quorum's late answers.
    let term = cluster.group(new).status().term;
    wait_for("the old one to learn of it", || (cluster.group(old).status().term >= term).then_some(()));
    for number in 0..40 {
        cluster.commit(number);
        assert!(!cluster.group(old).status().is_leader);
        sleep(Duration::from_millis(100));
    }
    new
}

#[test]
fn a_slow_leader_hands_over() {
    let cluster = Cluster::new(3);
    let (slow, ..) = cluster.roles();
    cluster.wires.lock().delays.insert(slow, Duration::from_millis(250));
    wait_until_led_by_another(&cluster, slow);
}

#[test]
fn a_leader_hands_over_to_the_replica_with_the_least_handicap() {
    let cluster = Cluster::new(3);
    let (deaf, hard_of_hearing, best) = cluster.roles();
    cluster.group(hard_of_hearing).set_handicap(1);
    cluster.group(deaf).set_handicap(2);
    assert_eq!(wait_until_led_by_another(&cluster, deaf), best);
}

#[test]
fn a_follower_that_the_leader_cannot_reach_hears_of_a_handover_from_the_successor() {
    let cluster = Cluster::new(3);
    let (leader, successor, unreached) = cluster.roles();
    cluster.cut_one_way(leader, unreached);
    cluster.group(unreached).set_handicap(2);
    cluster.group(leader).set_handicap(1);
    let (_, told) = wait_for("the news", || *cluster.group(unreached).0.last_handover.lock());
    assert_eq!(told, successor);
}

#[test]
fn a_leader_whose_disk_is_stuck_hands_over_and_is_then_seen_to_lag() {
    let cluster = Cluster::new(3);
    let (stuck, ..) = cluster.roles();
    cluster.set_disk_stuck(stuck, true);
    cluster.commit(7);
    let lags =
        || cluster.wires.lock().leaders().any(|(_, leader)| leader.status().lagging.contains(&name(stuck)));
    wait_for("another leader to miss it", || lags().then_some(()));
    cluster.set_disk_stuck(stuck, false);
    cluster.commit(8);
    cluster.wait_until_it_has(stuck, 8);
}
