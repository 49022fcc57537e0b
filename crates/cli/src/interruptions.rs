//! For commands that must clean up when they are told to stop.

use std::io;

use tokio::signal::unix::{Signal, SignalKind, signal};

pub struct Interruptions {
    interrupt: Signal,
    terminate: Signal,
    /// Absent under `nohup`.
    hangup: Option<Signal>,
}

impl Interruptions {
    /// From now on `SIGINT`, `SIGTERM` and `SIGHUP` do not end the process.
    pub fn catch() -> io::Result<Self> {
        let heeds_hangups =
            sk_sys::launch::ignored_signals() & (1 << (SignalKind::hangup().as_raw_value() - 1)) == 0;
        Ok(Self {
            hangup: heeds_hangups.then(|| signal(SignalKind::hangup())).transpose()?,
            interrupt: signal(SignalKind::interrupt())?,
            terminate: signal(SignalKind::terminate())?,
        })
    }

    /// Waits for any, and gives the word for what happened. Safe to cancel.
    pub async fn next(&mut self) -> &'static str {
        tokio::select! {
            _ = self.interrupt.recv() => "interrupted",
            _ = self.terminate.recv() => "terminated",
            Some(()) = async { self.hangup.as_mut()?.recv().await } => "hung up",
        }
    }
}
