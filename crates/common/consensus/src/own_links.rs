//! What a replica does about its links to the other voters, so that a handover is quick when one is due.

use std::time::Duration;

use futures::future::join_all;
use openraft::Raft;
use tokio::time::{Instant, sleep};

use crate::machine::{Driver, StateMachine};
use crate::messages::Request;
use crate::network::{Connector, Purpose};
use crate::replica::Replica;
use crate::{Succession, Types};

const OPEN_TIMEOUT: Duration = Duration::from_secs(4);
/// The peer may have restarted.
const REOPEN_EVERY: Duration = Duration::from_secs(10);
const DOUBTFUL_DELAY: Duration = Duration::from_millis(25);
const PROBE_EVERY: Duration = Duration::from_secs(1);

impl<S: StateMachine> Replica<S> {
    /// Never returns.
    pub async fn look_after_links(
        &self,
        raft: &Raft<Types, Driver<S>>,
        connector: &Connector,
    ) -> anyhow::Result<()> {
        tokio::join!(
            self.keep_handover_links_open(raft, connector),
            self.examine_slow_links(raft, connector)
        );
        Ok(())
    }

    async fn keep_handover_links_open(&self, raft: &Raft<Types, Driver<S>>, connector: &Connector) {
        loop {
            let voters = self.other_voters(raft);
            let links: Vec<_> = voters
                .iter()
                .map(|(&member, address)| connector.standing(member, address, Purpose::Handover))
                .collect();
            let answers = join_all(links.iter().map(|link| link.call(Request::Fitness, OPEN_TIMEOUT))).await;
            let until = Instant::now()
                + if answers.iter().all(Option::is_some) { REOPEN_EVERY } else { REOPEN_EVERY / 10 };
            while Instant::now() < until && self.other_voters(raft) == voters {
                sleep(REOPEN_EVERY / 20).await;
            }
        }
    }

    /// Round trips alone cannot tell a slow link from a busy host, and a narrow link with a short queue adds little to them.
    async fn examine_slow_links(&self, raft: &Raft<Types, Driver<S>>, connector: &Connector) {
        let mut next_probe = Instant::now();
        loop {
            sleep(Succession::TICK).await;
            let delay = self.succession.lock().fitness(self.started.elapsed()).delay;
            if !self.status.borrow().is_leader || delay < DOUBTFUL_DELAY {
                self.succession.lock().set_network_at_fault(false);
                continue;
            }
            let voters = self.other_voters(raft);
            let links: Vec<_> = voters
                .iter()
                .map(|(&member, address)| connector.standing(member, address, Purpose::Timing))
                .collect();
            if Instant::now() >= next_probe {
                next_probe = Instant::now() + PROBE_EVERY;
                links.iter().for_each(|link| link.connection.report_trouble());
            }
            let answers = join_all(links.iter().map(|link| link.connection.ping())).await;
            self.succession.lock().set_network_at_fault(!answers.contains(&true));
        }
    }
}
