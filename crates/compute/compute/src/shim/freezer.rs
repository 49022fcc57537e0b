//! Freezes and thaws a shim's job, in the order in which the monitor asks.

use std::sync::Arc;
use std::time::Duration;

use sk_supervisor::Supervisor;
use tokio::sync::mpsc;

use super::messages::{Answer, FromShim};

const FREEZE_TIMEOUT: Duration = Duration::from_secs(2);
const ORDERS_MAX: usize = 8;

pub enum Order {
    Freeze,
    Thaw,
}

/// It works beside the shim's main loop, which must go on hearing that the job may run.
pub struct Freezer(mpsc::Sender<(u64, Order)>);

impl Freezer {
    pub fn start(supervisor: Arc<Supervisor>, outbox: mpsc::Sender<FromShim>) -> Self {
        let (orders, mut received) = mpsc::channel(ORDERS_MAX);
        tokio::spawn(async move {
            let mut hold = None;
            while let Some((number, order)) = received.recv().await {
                let answer = match order {
                    Order::Freeze => {
                        if hold.is_none() {
                            let supervisor = supervisor.clone();
                            let freezing =
                                tokio::task::spawn_blocking(move || supervisor.freeze(FREEZE_TIMEOUT));
                            hold = freezing.await.ok().flatten();
                        }
                        let refusal = || {
                            format!(
                                "one of its threads did not pause within {FREEZE_TIMEOUT:?}, so it runs on"
                            )
                        };
                        hold.as_ref().map(|_| Answer::Frozen).ok_or_else(refusal)
                    }
                    Order::Thaw => {
                        hold = None;
                        Ok(Answer::Thawed)
                    }
                };
                _ = outbox.send(FromShim::Answer(number, answer)).await;
            }
        });
        Self(orders)
    }

    /// The answer goes to the outbox, with this `number`.
    pub fn order(&self, number: u64, order: Order) -> anyhow::Result<()> {
        self.0
            .try_send((number, order))
            .map_err(|_| anyhow::anyhow!("too many such orders are waiting; try again"))
    }
}
