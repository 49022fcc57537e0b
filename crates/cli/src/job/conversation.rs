//! What passes over a working link between `run` and its job: streams, signals and the outcome.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use rustix::stdio::{stderr, stdin, stdout};
use sk_compute::lines::ready_bytes;
use sk_compute::streams::Streams;
use sk_protocol::compute::{Flow, FromJob, Stream, ToJob};
use sk_protocol::job::{Exit, Outcome};
use sk_transport::Resumable;
use tokio::sync::mpsc;
use tokio::time::{Instant, Interval, MissedTickBehavior};

use super::signals::{Caught, Signals};
use super::{stdio, terminal};
use crate::output;

const TICK: Duration = Duration::from_secs(1);

pub type ToItsJob = Resumable<ToJob, FromJob>;

/// One link's streams, and what its two directions need to know of each other.
struct Conversation {
    streams: Arc<Streams>,
    has_terminal: bool,
    outcome: RefCell<Option<Outcome>>,
    last_signal: Cell<Option<i32>>,
    input_error: Cell<Option<io::Error>>,
    /// Counted in ticks and not by the clock, so that a `run` which was itself stopped draws no conclusions.
    ticks_without_output: Arc<AtomicU64>,
}

/// Gives nothing if the link failed before the outcome and all output had arrived.
pub async fn converse(
    link: &ToItsJob,
    signals: &mut Signals,
    has_terminal: bool,
    silence_ticks: impl Fn() -> u64,
) -> Option<Outcome> {
    let (streams, outbox) = Streams::new();
    let this = Conversation {
        streams,
        has_terminal,
        outcome: None.into(),
        last_signal: None.into(),
        input_error: None.into(),
        ticks_without_output: Arc::default(),
    };
    let send = async {
        tokio::join!(
            this.streams.send(Stream::Input, || this.read_input(link)),
            this.talk(link, outbox, signals)
        )
    };
    let receive = async {
        tokio::try_join!(this.listen(link, silence_ticks), async { Ok(this.deliver_output().await) })
    };
    let delivered = tokio::select! {
        received = receive => received.ok()?.1,
        () = this.abandon_output() => Ok(()),
        ((), never) = send => match never {},
    };
    let outcome = this.outcome.take()?;
    if let Some(error) = this.input_error.take().filter(|_| outcome.exit == Exit::KILLED) {
        return Some(Outcome { reason: Some(format!("its input could not be read: {error}")), ..outcome });
    }
    Some(match delivered {
        Err(error) if [Exit::Code(0), Exit::Signal(libc::SIGPIPE)].contains(&outcome.exit) => {
            let reason = Some(format!("its output could not be written: {error}"));
            Outcome { exit: Exit::Code(1), reason, ..outcome }
        }
        _ => outcome,
    })
}

impl Conversation {
    /// A pipe cannot pass an error on, and the job must not take a part of its input for the whole.
    async fn read_input(&self, link: &ToItsJob) -> Bytes {
        match stdio::read_piece(stdin()).await {
            Ok(piece) => return piece,
            Err(error) => self.input_error.set(Some(error)),
        }
        self.last_signal.set(Some(libc::SIGKILL));
        link.send(ToJob::Signal(libc::SIGKILL)).await;
        std::future::pending().await
    }

    async fn talk(
        &self,
        link: &ToItsJob,
        mut outbox: mpsc::Receiver<(Stream, Flow)>,
        signals: &mut Signals,
    ) -> Infallible {
        loop {
            tokio::select! {
                Some((stream, flow)) = outbox.recv() => link.send(ToJob::Stream(stream, flow)).await,
                caught = signals.next_caught() => {
                    let signal = match caught {
                        Caught::Signal(signal) => signal,
                        Caught::Relayed(relayed) => {
                            link.send(ToJob::Relayed(relayed)).await;
                            continue;
                        }
                    };
                    if self.outcome.borrow().is_some() && signals.is_fatal(signal) {
                        terminal::die_of(signal);
                    }
                    if self.has_terminal && signal == libc::SIGWINCH {
                        link.send(ToJob::Resize(terminal::size())).await;
                        continue;
                    }
                    self.last_signal.set(Some(signal));
                    link.send(ToJob::Signal(signal)).await;
                    signals.follow(signal);
                }
            }
        }
    }

    /// Succeeds once the outcome and the ends of both output streams have arrived.
    async fn listen(&self, link: &ToItsJob, silence_ticks: impl Fn() -> u64) -> io::Result<()> {
        let (mut ticks, mut silent_ticks, mut open_streams) = (ticks(), 0, 2);
        while open_streams > 0 || self.outcome.borrow().is_none() {
            tokio::select! {
                message = link.receive() => {
                    silent_ticks = 0;
                    match message.ok_or(io::ErrorKind::UnexpectedEof)? {
                        FromJob::Stream(stream, flow) => {
                            open_streams -= i32::from(flow == Flow::End);
                            self.streams.handle(stream, flow)?;
                        }
                        FromJob::Ended(outcome) => {
                            // Its last output may be just behind.
                            self.ticks_without_output.store(0, Relaxed);
                            *self.outcome.borrow_mut() = Some(*outcome);
                        }
                        FromJob::Alive => {}
                    }
                }
                _ = ticks.tick() => silent_ticks += 1,
            }
            if silent_ticks >= silence_ticks() {
                return Err(io::ErrorKind::TimedOut.into());
            }
        }
        Ok(())
    }

    /// A reader that has left is no error: the job gets its `SIGPIPE`, as it would have without us.
    async fn deliver_output(&self) -> io::Result<()> {
        let deliver = async |stream, to| {
            let write = |data| {
                let ticks = self.ticks_without_output.clone();
                stdio::write_all(to, data, move || ticks.store(0, Relaxed))
            };
            // Nobody waits for a prompt in a file, so there the start of a line can wait for its rest.
            let (is_file, mut held) = (stdio::is_file(to), BytesMut::new());
            let write_lines = |data: Bytes| {
                if !is_file {
                    return write(data);
                }
                held.extend_from_slice(&data);
                write(held.split_to(ready_bytes(&held, data.len())).freeze())
            };
            let mut delivered = self.streams.receive(stream, write_lines).await;
            if delivered.is_ok() {
                delivered = write(held.freeze()).await;
            }
            let delivered = delivered.and(stdio::flush(to).await);
            if stream == Stream::Output {
                stdio::close_output();
            }
            delivered
                .or_else(|error| if error.kind() == io::ErrorKind::BrokenPipe { Ok(()) } else { Err(error) })
        };
        let (output, errors) =
            tokio::join!(deliver(Stream::Output, stdout()), deliver(Stream::Error, stderr()));
        output.and(errors)
    }

    /// Returns if the job was killed on purpose and nobody reads what it left. The reader may be waiting
    /// for our death, which without us would have come at once.
    async fn abandon_output(&self) {
        self.stalls_after_a_kill().await;
        if [stdout(), stderr()].map(stdio::enlarge_pipe).contains(&true) {
            self.ticks_without_output.store(0, Relaxed);
            self.stalls_after_a_kill().await;
        }
        if stdio::has_room(stderr()) {
            output::notice("the job was killed, and what nobody has read of its output is dropped");
        }
    }

    async fn stalls_after_a_kill(&self) {
        let was_killed = |outcome: &Outcome| {
            outcome.reason.is_some() || self.last_signal.get().map(Exit::Signal) == Some(outcome.exit)
        };
        let mut ticks = ticks();
        while self.ticks_without_output.load(Relaxed) < 2
            || !self.outcome.borrow().as_ref().is_some_and(was_killed)
        {
            ticks.tick().await;
            self.ticks_without_output.fetch_add(1, Relaxed);
        }
    }
}

fn ticks() -> Interval {
    let mut ticks = tokio::time::interval_at(Instant::now() + TICK, TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    ticks
}
