//! A replica whose disk is full of its own files cannot apply the deletions that would shrink them. So once the group's
//! state would fit again, it drops those files, and catches up as a replica with an empty disk does.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;

use crate::census::Answer;
use crate::disk::Disk;
use crate::log_file::LOG_FILE;
use crate::machine::{SNAPSHOT_FILE, StateMachine};
use crate::messages::{Call, Request, Response};
use crate::network::Network;
use crate::replica::{CENSUS_TIMEOUT, OBSOLETE_FILE, Replica};

const REVIEW_PAUSE: Duration = Duration::from_secs(2);
/// A replica that would have less than this to spare gains nothing by starting empty.
const SPARE_BYTES: u64 = 3 << 20;
/// The first records of a log name its group, and are kept.
const LOG_HEAD_BYTES: u64 = 4 << 10;

impl<S: StateMachine> Replica<S> {
    /// See [`Answer::needed_bytes`]. The next snapshot is written beside the last.
    pub fn needed_bytes(&self) -> u64 {
        (2 * self.machine.snapshot_bytes() + self.log.file_bytes()) as u64 + SPARE_BYTES
    }

    pub async fn await_reason_to_start_empty(&self, network: &dyn Network) {
        let mut status = self.status.subscribe();
        loop {
            _ = status.wait_for(|status| status.shortage.is_some()).await;
            sleep(REVIEW_PAUSE).await;
            if !self.disk.waits_for_space() {
                continue;
            }
            let ours = self.answer(false);
            let ask = async |(&member, address): (_, &String)| {
                let call = Call { group: None, request: Request::Census };
                match network.connect(member, address).call(call, CENSUS_TIMEOUT).await {
                    Some(Response::Census(answer)) => answer,
                    _ => Answer::default(),
                }
            };
            let mut questions = Vec::new();
            for voter in &ours.voters {
                questions.extend((*voter.0 != self.me).then(|| ask(voter)));
            }
            let others = join_all(questions).await;
            let room_bytes = self.disk.room_without(&[LOG_FILE, SNAPSHOT_FILE]).unwrap_or(0);
            if self.disk.waits_for_space() && should_start_empty(&self.answer(false), &others, room_bytes) {
                return;
            }
        }
    }

    /// A crash at any point leaves an old disk, which a replica must expect anyway.
    pub async fn drop_outgrown_files(&self) -> anyhow::Result<()> {
        tracing::warn!(
            "this replica's files have outgrown its disk, and the group's would fit; it starts empty"
        );
        let disk = self.disk.clone();
        let work = move || {
            let disk = disk.stop();
            disk.shorten(LOG_FILE, LOG_HEAD_BYTES)?;
            disk.shorten(SNAPSHOT_FILE, 0)?;
            disk.keep_if_possible(OBSOLETE_FILE, b"yes");
            anyhow::Ok(())
        };
        tokio::task::spawn_blocking(work).await?
    }
}

/// Whatever has been committed must stay on two disks, so every other voter must be ahead of us in a log that has a leader.
fn should_start_empty(ours: &Answer, others: &[Answer], room_bytes: u64) -> bool {
    let is_ahead = |other: &Answer| {
        other.group == ours.group && other.voters == ours.voters && other.last_log > ours.last_log
    };
    let leads_and_fits = |other: &Answer| {
        other.confirmed_leader && other.needed_bytes.is_some_and(|needed| needed <= room_bytes)
    };
    others.len() >= 2 && others.iter().all(is_ahead) && others.iter().any(leads_and_fits)
}

#[cfg(test)]
mod tests {
    use openraft::impls::leader_id_adv::LeaderId;

    use super::*;
    use crate::LogId;

    #[test]
    fn a_replica_starts_empty_only_if_that_helps_and_two_others_have_all_that_it_has() {
        let at = |index| Answer {
            last_log: Some(LogId::new(LeaderId { term: 1, node_id: 0 }, index)),
            ..Answer::default()
        };
        let leader = || Answer { confirmed_leader: true, needed_bytes: Some(100), ..at(9) };
        assert!(should_start_empty(&at(5), &[leader(), at(6)], 100));
        assert!(!should_start_empty(&at(5), &[leader(), at(6)], 99));
        for others in
            [vec![leader()], vec![leader(), at(4)], vec![leader(), Answer::default()], vec![at(9), at(9)]]
        {
            assert!(!should_start_empty(&at(5), &others, 100));
        }
    }
}
