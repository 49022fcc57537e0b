//! Groups whose members lose power, their links and their disks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::sleep;
use std::time::Duration;

use futures::FutureExt;
use openraft::{BasicNode, ChangeMembers};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::cluster::{Cluster, name, wait_for};
use crate::messages::Request;

/// Long enough for several elections.
const A_WHILE: Duration = Duration::from_millis(2500);

#[test]
fn a_wiped_member_does_not_help_elect_one_that_lacks_a_commit() {
    let mut cluster = Cluster::new(3);
    let (leader, witness, behind) = cluster.roles();
    cluster.cut(leader, behind);
    cluster.commit(7);
    cluster.switch_off(&[leader, witness]);
    cluster.shelf.remove(&witness);
    cluster.heal();
    cluster.start(witness);
    sleep(A_WHILE);
    assert!(!cluster.has_leader());
    let waiting = cluster.group(witness).status().waiting.unwrap();
    assert!(waiting.contains(&format!("splitkernel recover --without {}", name(leader))), "{waiting}");

    cluster.start(leader);
    (0..3).for_each(|member| cluster.wait_until_it_has(member, 7));
}

#[test]
fn having_heard_of_a_newer_log_a_member_votes_for_nothing_less() {
    let mut cluster = Cluster::new(3);
    let (leader, witness, behind) = cluster.roles();
    let old_disk = cluster.back_up(witness);
    cluster.cut(leader, behind);
    cluster.commit(7);
    cluster.switch_off(&[leader, witness]);
    cluster.shelf.insert(witness, old_disk);
    // Only its answer gets out: it cannot finish its own census while `behind` is out of reach.
    cluster.start(leader);
    cluster.start(witness);
    wait_for("the census", || cluster.group(witness).0.raft.get().map(drop));
    sleep(A_WHILE);
    assert!(!cluster.has_leader());

    cluster.heal();
    (0..3).for_each(|member| cluster.wait_until_it_has(member, 7));
}

#[test]
fn a_member_with_an_old_disk_does_not_acknowledge_a_deposed_leader() {
    let mut cluster = Cluster::new(3);
    let (deposed, one, other) = cluster.roles();
    let old_disk = cluster.back_up(one);
    cluster.cut(deposed, one);
    cluster.cut(deposed, other);
    cluster.commit(7);
    cluster.switch_off(&[one]);
    cluster.shelf.insert(one, old_disk);
    cluster.heal();
    cluster.cut(other, one);
    cluster.cut(other, deposed);
    cluster.start(one);
    sleep(A_WHILE);
    assert!(cluster.clients.block_on(cluster.group(deposed).propose(&8)).is_err());

    cluster.heal();
    (0..3).for_each(|member| cluster.wait_until_it_has(member, 7));
}

#[test]
fn having_heard_of_a_later_term_a_member_refuses_the_deposed_leader() {
    let mut cluster = Cluster::new(3);
    let (deposed, one, other) = cluster.roles();
    let old_disk = cluster.back_up(one);
    cluster.cut(deposed, one);
    cluster.cut(deposed, other);
    cluster.commit(7);
    cluster.switch_off(&[one, other]);
    cluster.shelf.insert(one, old_disk);
    cluster.heal();
    cluster.cut(deposed, other);
    cluster.start(other);
    cluster.start(one);
    wait_for("the census", || cluster.group(one).0.raft.get().map(drop));
    sleep(A_WHILE);
    assert!(cluster.clients.block_on(cluster.group(deposed).propose(&8)).is_err());

    cluster.heal();
    (0..3).for_each(|member| cluster.wait_until_it_has(member, 7));
}

#[test]
fn two_wiped_members_never_found_a_new_group() {
    let mut cluster = Cluster::new(3);
    cluster.commit(7);
    cluster.wait_until_it_has(2, 7);
    cluster.commit(8);
    cluster.wait_until_it_has(2, 8);
    cluster.switch_off(&[0, 1, 2]);
    for member in [0, 1] {
        cluster.shelf.remove(&member);
        cluster.start(member);
        cluster.clients.block_on(cluster.group(member).0.handle(Request::ProceedWithout(2)));
    }
    sleep(A_WHILE);
    assert!(!cluster.has_leader());

    cluster.start(2);
    (0..3).for_each(|member| cluster.wait_until_it_has(member, 7));
}

#[test]
fn the_operator_can_restart_a_group_without_a_missing_member() {
    let mut cluster = Cluster::new(3);
    cluster.commit(7);
    cluster.switch_off(&[0, 1, 2]);
    cluster.start(0);
    cluster.start(1);
    sleep(A_WHILE);
    assert!(!cluster.has_leader());

    for member in [0, 1] {
        cluster.clients.block_on(cluster.group(member).0.handle(Request::ProceedWithout(2)));
    }
    cluster.wait_until_it_has(0, 7);
}

#[test]
fn a_member_that_ran_all_along_learns_of_an_override_from_its_era() {
    let mut cluster = Cluster::new(3);
    cluster.commit(7);
    (0..3).for_each(|member| cluster.wait_until_it_has(member, 7));
    let (leader, wiped, running) = cluster.roles();
    cluster.switch_off(&[leader, wiped]);
    cluster.shelf.remove(&wiped);
    cluster.start(wiped);
    assert_eq!(cluster.group(running).watch().borrow().era(), 0);

    cluster.clients.block_on(cluster.group(wiped).0.handle(Request::ProceedWithout(leader)));
    cluster.commit(8);
    cluster.start(leader);
    (0..3).for_each(|member| cluster.wait_until_it_has(member, 8));
    wait_for("the new era", || (cluster.group(running).watch().borrow().era() > 0).then_some(()));
}

#[test]
fn an_idle_leader_refills_a_wiped_member_from_a_snapshot() {
    let mut cluster = Cluster::new(3);
    (0..400).for_each(|number| cluster.commit(number));
    let (leader, member, _) = cluster.roles();
    wait_for("a snapshot", || cluster.back_up(leader).contains_key("snapshot").then_some(()));
    cluster.switch_off(&[member]);
    cluster.shelf.remove(&member);
    cluster.start(member);
    cluster.wait_until_caught_up(member);
    assert_eq!(cluster.ledger(member), cluster.ledger(leader));
}

#[test]
fn files_that_rot_on_every_running_member_in_turn_are_mended_before_a_restart_needs_them() {
    const ROT: &[u8] = b"rotten";
    let mut cluster = Cluster::new(3);
    (0..200).for_each(|number| cluster.commit(number));
    for member in 0..3 {
        wait_for("a snapshot", || cluster.back_up(member).contains_key("snapshot").then_some(()));
        for name in ["log", "snapshot"] {
            cluster.edit_file(member, name, |file| file[40..][..ROT.len()].copy_from_slice(ROT));
            wait_for("the file to be mended", || {
                (!cluster.back_up(member)[name][40..].starts_with(ROT)).then_some(())
            });
        }
    }
    cluster.commit(1000);
    let ledger = cluster.ledger(cluster.roles().0);
    cluster.switch_off(&[0, 1, 2]);
    (0..3).for_each(|member| cluster.start(member));
    cluster.wait_until_it_has(0, 1000);
    assert!(cluster.ledger(0).starts_with(&ledger));
}

#[test]
fn a_spare_replaces_a_lost_member_and_the_group_restarts_without_it() {
    let mut cluster = Cluster::new(4);
    cluster.commit(7);
    let (one, other, lost) = cluster.roles();
    cluster.switch_off(&[lost]);
    let voters: BTreeMap<_, _> = [one, other, 3].map(|member| (name(member), String::new())).into();
    wait_for("the change", || {
        cluster.clients.block_on(cluster.group(cluster.roles().0).set_voters(voters.clone())).ok()
    });
    cluster.commit(8);

    cluster.switch_off(&[one, other, 3]);
    [one, other, 3].into_iter().for_each(|member| cluster.start(member));
    cluster.wait_until_it_has(3, 8);
    assert_eq!(cluster.ledger(3)[0], 7);
}

#[test]
fn a_change_of_members_is_finished_though_its_caller_and_its_leader_are_gone() {
    let mut cluster = Cluster::new(4);
    let voters_at = |cluster: &Cluster, member| cluster.group(member).status().voters;
    let (leader, staying, leaving) = cluster.roles();
    let wanted = BTreeSet::from([leader, staying, 3]);
    wait_for("the first step", || {
        let group = cluster.group(cluster.roles().0);
        let nodes = ChangeMembers::AddNodes([(3, BasicNode::default())].into());
        let change = ChangeMembers::Batch(vec![nodes, ChangeMembers::ReplaceAllVoters(wanted.clone())]);
        // One poll sends the first step, and nobody is left to send the second.
        cluster
            .clients
            .block_on(async { group.0.raft.get()?.change_membership(change, false).now_or_never() });
        sleep(Duration::from_millis(100));
        voters_at(&cluster, staying).contains(&name(3)).then_some(())
    });
    cluster.switch_off(&[leader]);
    cluster.start(leader);
    wait_for("the second step", || (!voters_at(&cluster, staying).contains(&name(leaving))).then_some(()));
}

/// `SEED` picks other faults, and `FAULTS` more of them.
#[test]
fn every_confirmed_command_keeps_its_place_through_power_loss_cuts_and_old_disks() {
    let setting = |name, default| std::env::var(name).map_or(default, |value| value.parse().unwrap());
    let mut random = StdRng::seed_from_u64(setting("SEED", 1));
    let mut cluster = Cluster::new(3);
    let confirmed = Arc::new(Mutex::new(Vec::new()));
    let next = Arc::new(AtomicU64::new(0));
    for _ in 0..8 {
        let (wires, confirmed, next) = (cluster.wires.clone(), confirmed.clone(), next.clone());
        cluster.clients.spawn(async move {
            loop {
                let leaders: Vec<_> = wires.lock().leaders().collect();
                for (_, leader) in leaders {
                    let number = next.fetch_add(1, Ordering::Relaxed);
                    let outcome =
                        tokio::time::timeout(Duration::from_millis(300), leader.propose(&number)).await;
                    if let Ok(Ok(place)) = outcome {
                        confirmed.lock().push((place, number));
                    }
                }
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        });
    }

    let mut backups: Vec<_> = (0..3).map(|member| cluster.back_up(member)).collect();
    for _ in 0..setting("FAULTS", 8) {
        sleep(Duration::from_millis(random.random_range(50..300)));
        let victim = if random.random() { cluster.roles().0 } else { random.random_range(0..3) };
        if random.random() {
            cluster.cut_one_way(random.random_range(0..3), random.random_range(0..3));
            sleep(Duration::from_millis(random.random_range(0..1300)));
        }
        let stopped = if random.random() { vec![0, 1, 2] } else { vec![victim] };
        cluster.switch_off(&stopped);
        let disk = cluster.shelf.get_mut(&victim).unwrap();
        match random.random_range(0..3) {
            0 => disk.clear(),
            1 => std::mem::swap(disk, &mut backups[victim as usize]),
            _ => {}
        }
        stopped.into_iter().for_each(|member| cluster.start(member));
        sleep(Duration::from_millis(random.random_range(0..300)));
        cluster.heal();
        // Only one disk may be behind at a time: two copies cannot survive the loss of both.
        (0..3).for_each(|member| cluster.wait_until_caught_up(member));
    }

    let confirmed = confirmed.lock().clone();
    assert!(confirmed.len() > 100);
    cluster.commit(u64::MAX);
    for member in 0..3 {
        cluster.wait_until_it_has(member, u64::MAX);
        let ledger = cluster.ledger(member);
        confirmed.iter().for_each(|&(place, number)| assert_eq!(ledger.get(place), Some(&number)));
    }
}

#[test]
fn members_do_not_wait_for_ever_for_a_log_that_was_lost_after_their_census() {
    for returns_empty in [true, false] {
        let mut cluster = Cluster::new(3);
        cluster.commit(7);
        (0..3).for_each(|member| cluster.wait_until_it_has(member, 7));
        let (ahead, one, other) = cluster.roles();
        [one, other].into_iter().for_each(|member| cluster.cut(ahead, member));
        cluster.switch_off(&[one, other]);
        _ = cluster.clients.block_on(
            cluster.group(ahead).0.raft.get().unwrap().client_write_ff(crate::Encoded::of(0, &8_u64), None),
        );
        let (log, machine) = (cluster.group(ahead).0.log.clone(), cluster.group(ahead).0.machine.clone());
        wait_for("an entry that only it has", || (log.last() > machine.applied.read().last).then_some(()));
        cluster.clients.block_on(log.flush()).unwrap();
        cluster.switch_off(&[ahead]);
        cluster.heal();

        // It answers the census, and cannot be elected.
        cluster.start(ahead);
        cluster.set_disk_stuck(ahead, true);
        [one, other].into_iter().for_each(|member| cluster.start(member));
        wait_for("their census", || {
            [one, other].iter().try_for_each(|&member| cluster.group(member).0.raft.get().map(drop))
        });
        cluster.switch_off(&[ahead]);
        cluster.shelf.remove(&ahead);
        if returns_empty {
            cluster.start(ahead);
        } else {
            wait_for("the override to be offered", || {
                cluster.group(one).status().waiting.filter(|words| words.contains("recover"))
            });
            wait_for("a leader", || {
                cluster.proceed_without(ahead, &[one, other]);
                cluster.has_leader().then_some(())
            });
            assert!(cluster.group(cluster.roles().0).status().era() > 0);
        }
        cluster.commit(9);
        cluster.wait_until_it_has(one, 9);
        assert_eq!(cluster.ledger(one)[0], 7);
    }
}
