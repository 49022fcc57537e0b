use futures::future::join_all;

use super::cluster::{Cluster, ONLY_ONCE, wait_for};
use crate::GroupError;

#[test]
fn a_command_that_panics_only_after_another_under_way_is_refused_and_stops_no_replica() {
    let mut cluster = Cluster::new(3);
    wait_for("a refusal", || {
        let leader = cluster.group(cluster.roles().0);
        let outcomes = cluster.clients.block_on(join_all((0..8).map(|_| leader.propose(&ONLY_ONCE))));
        outcomes.contains(&Err(GroupError::Panicked)).then_some(())
    });
    cluster.commit(1);
    cluster.switch_off(&[0, 1, 2]);
    (0..3).for_each(|member| cluster.start(member));
    cluster.commit(2);
    for member in 0..3 {
        cluster.wait_until_it_has(member, 2);
        assert_eq!(cluster.ledger(member)[..2], [ONLY_ONCE, 1]);
    }
}

#[test]
fn a_read_that_panics_fails_alone() {
    let cluster = Cluster::new(3);
    wait_for("a refusal", || {
        let outcome = cluster.clients.block_on(cluster.group(cluster.roles().0).read(|ledger| ledger.0[9]));
        (outcome == Err(GroupError::Panicked)).then_some(())
    });
    cluster.commit(1);
}
