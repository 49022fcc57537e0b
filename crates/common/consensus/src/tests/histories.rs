//! Replicas that come with a history that is not the group's.

use std::time::UNIX_EPOCH;

use openraft::raft::AppendEntriesRequest;
use sk_protocol::ids::{GroupId, LogMark};

use super::cluster::{Cluster, FragileDisk, Ledger, name, wait_for};
use crate::messages::{Call, Request, Response};
use crate::replica::Replica;
use crate::{MemberId, Vote};

/// Commits numbers that only `absent` keeps, in its snapshot. The two others go on without it.
fn lose_commits_by_an_override(cluster: &mut Cluster, [absent, wiped, behind]: [MemberId; 3]) {
    cluster.switch_off(&[behind]);
    (1000..1400).for_each(|number| cluster.commit(number));
    wait_for("a snapshot", || cluster.back_up(absent).contains_key("snapshot").then_some(()));
    cluster.switch_off(&[wiped]);
    cluster.shelf.remove(&wiped);
    [wiped, behind].into_iter().for_each(|other| cluster.cut(absent, other));
    [wiped, behind].into_iter().for_each(|member| cluster.start(member));
    cluster.proceed_without(absent, &[wiped, behind]);
    cluster.commit(7);
}

#[test]
fn a_member_with_commits_that_an_override_gave_up_drops_them_whether_or_not_it_was_restarted() {
    for is_restarted in [false, true] {
        let mut cluster = Cluster::new(3);
        lose_commits_by_an_override(&mut cluster, [0, 1, 2]);
        if is_restarted {
            cluster.switch_off(&[0]);
            cluster.start(0);
        }
        cluster.heal();
        cluster.wait_until_it_stops(0).unwrap();
        cluster.wait_until_it_has(0, 7);
        assert!(!cluster.ledger(0).contains(&1000));
    }
}

#[test]
fn the_history_after_a_second_override_beats_that_after_a_first_of_which_it_never_heard() {
    let mut cluster = Cluster::new(3);
    cluster.switch_off(&[0, 1, 2]);
    for (absent, present, overrides, number) in [(2, 0, 3, 8), (0, 2, 1, 9)] {
        cluster.shelf.remove(&1);
        for _ in 0..overrides {
            [present, 1].into_iter().for_each(|member| cluster.start(member));
            cluster.proceed_without(absent, &[present, 1]);
            cluster.commit(number);
            let era = cluster.group(cluster.roles().0).status().era();
            cluster.switch_off(&[present, 1]);
            wait_for("the clock to pass the era", || {
                (UNIX_EPOCH.elapsed().unwrap().as_secs() > era).then_some(())
            });
        }
    }
    (0..3).for_each(|member| cluster.start(member));
    (0..3).for_each(|member| cluster.wait_until_it_has(member, 9));
}

#[test]
fn a_leader_that_was_only_cut_off_makes_way_after_an_override() {
    let mut cluster = Cluster::new(3);
    let (leader, restarted, _) = cluster.roles();
    cluster.switch_off(&[restarted]);
    cluster.cut(leader, restarted);
    cluster.start(restarted);
    cluster.proceed_without(leader, &[restarted]);
    wait_for("the census", || cluster.group(restarted).0.raft.get().map(drop));
    cluster.heal();
    cluster.commit(7);
    (0..3).for_each(|member| cluster.wait_until_it_has(member, 7));
}

#[test]
fn a_disk_from_another_group_is_refused_with_or_without_a_leader() {
    let other = Cluster::new(3);
    (1000..1400).for_each(|number| other.commit(number));
    let foreign = other.back_up(other.roles().0);
    drop(other);
    for stopped in [&[0][..], &[0, 1, 2]] {
        let mut cluster = Cluster::new(3);
        cluster.commit(7);
        (0..3).for_each(|member| cluster.wait_until_it_has(member, 7));
        cluster.switch_off(stopped);
        cluster.shelf.insert(0, foreign.clone());
        stopped.iter().for_each(|&member| cluster.start(member));
        let refusal = cluster.wait_until_it_stops(0).unwrap_err();
        assert!(refusal.to_string().contains("another rack"), "{refusal}");
        cluster.shelf.remove(&0);
        cluster.start(0);
        (0..3).for_each(|member| cluster.wait_until_it_has(member, 7));
    }
}

#[test]
fn a_member_follows_no_leader_of_another_group() {
    let cluster = Cluster::new(3);
    let vote = Vote::new_committed(1000, 1);
    let request = AppendEntriesRequest { vote, prev_log_id: None, entries: Vec::new(), leader_commit: None };
    let call = Call { group: Some(GroupId(1)), request: Request::Append(request) };
    assert!(matches!(cluster.clients.block_on(cluster.group(0).0.receive(call)), Response::Abstained));
}

#[test]
fn a_log_is_not_opened_beside_another_groups_snapshot() {
    let other = Cluster::new(3);
    (0..200).for_each(|number| other.commit(number));
    let snapshot = wait_for("a snapshot", || other.back_up(0).remove("snapshot"));
    let mut files = Cluster::new(3).back_up(0);
    files.insert("snapshot".into(), snapshot);
    let refusal =
        Replica::open(name(0), Default::default(), Vec::new(), FragileDisk::with(files), Ledger::default())
            .err();
    assert!(refusal.is_some_and(|error| error.to_string().contains("different racks")));
}

#[test]
fn a_mark_that_old_disks_have_lost_begins_one_era_though_the_log_has_passed_it_again() {
    let mut cluster = Cluster::new(3);
    cluster.commit(7);
    (0..3).for_each(|member| cluster.wait_until_it_has(member, 7));
    let backups = [0, 1].map(|member| (member, cluster.back_up(member)));
    let kept = cluster.group(0).mark();
    cluster.switch_off(&[2]);
    cluster.commit(8);
    cluster.wait_until_it_has(0, 8);
    let lost = cluster.group(0).mark();
    cluster.switch_off(&[0, 1]);
    cluster.shelf.extend(backups);
    (0..3).for_each(|member| cluster.start(member));
    // The history is then in a snapshot.
    (1000..1200).for_each(|number| cluster.commit(number));
    cluster.switch_off(&[0, 1, 2]);
    (0..3).for_each(|member| cluster.start(member));

    let era_after = |mark| {
        wait_for("a leader to account for it", || {
            let leader = cluster.group(cluster.roles().0);
            cluster.clients.block_on(leader.confirm(mark)).ok().map(|()| leader.status().era())
        })
    };
    assert_eq!(era_after(kept), 0);
    assert_eq!(era_after(LogMark { group: GroupId(1), ..lost }), 0);
    let era = era_after(lost);
    assert!(era > 0 && era_after(lost) == era);
    cluster.commit(9);
}
