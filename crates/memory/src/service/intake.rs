//! A thread for links from compute nodes, which keeps polling for a while after each change.
//!
//! On one host it is the sender's CPU that pays for waking a sleeping receiver, and that CPU is the job's.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::runtime::{Builder, Handle};
use tokio::sync::watch;

const SPIN: Duration = Duration::from_millis(3);

#[derive(Clone)]
pub struct Intake {
    pub runtime: Handle,
    last_change: Arc<watch::Sender<Instant>>,
}

impl Intake {
    pub fn start() -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (last_change, mut changes) = watch::channel(Instant::now());
        let intake = Self { runtime: runtime.handle().clone(), last_change: Arc::new(last_change) };
        let spin = async move {
            while changes.changed().await.is_ok() {
                while changes.borrow_and_update().elapsed() < SPIN {
                    tokio::task::yield_now().await;
                    std::thread::yield_now();
                }
            }
        };
        std::thread::Builder::new().name("changes".into()).spawn(move || runtime.block_on(spin))?;
        Ok(intake)
    }

    pub fn stay_awake(&self) {
        self.last_change.send_replace(Instant::now());
    }
}
