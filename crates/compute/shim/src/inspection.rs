//! Answers the questions by which a job's owner looks into it. The job can make each take long, so they get threads.

use std::io::ErrorKind;
use std::time::{Duration, Instant};

use anyhow::Context;
use sk_supervisor::Supervisor;
use sk_sys::ptrace::Tracee;
use tokio::sync::mpsc;

use super::messages::{Answer, FromShim};

const RETRY_PAUSE: Duration = Duration::from_millis(20);

pub fn answer_later(
    number: u64,
    outbox: mpsc::Sender<FromShim>,
    work: impl FnOnce() -> anyhow::Result<Answer> + Send + 'static,
) {
    tokio::task::spawn_blocking(move || {
        _ = outbox.blocking_send(FromShim::Answer(number, work().map_err(|error| format!("{error:#}"))));
    });
}

/// `pid` is as the job's `init` sees it.
pub fn admit_visitor(
    supervisor: Option<&Supervisor>,
    init: i32,
    pid: i32,
    patience: Duration,
) -> anyhow::Result<Answer> {
    let (supervisor, began) = (supervisor.context("it has yet to start")?, Instant::now());
    loop {
        match supervisor.admit_visitor(Tracee(Tracee(init).resolve(pid)?), patience) {
            Err(error) if error.kind() == ErrorKind::WouldBlock && began.elapsed() < patience => {
                std::thread::sleep(RETRY_PAUSE);
            }
            admitted => return Ok(admitted.map(|()| Answer::Visited)?),
        }
    }
}
