//! The signals that `run` catches on its job's behalf.

use std::io;

use futures::stream::{self, BoxStream, SelectAll, StreamExt};
use libc::{
    SIGABRT, SIGALRM, SIGCONT, SIGHUP, SIGINT, SIGIO, SIGPROF, SIGPWR, SIGQUIT, SIGTERM, SIGTSTP, SIGURG,
    SIGUSR1, SIGUSR2, SIGVTALRM, SIGWINCH, SIGXCPU,
};
use sk_protocol::compute::{Relayed, STEP_RELAY_NAME};
use sk_sys::signal_queue;
use tokio::io::AsyncReadExt;
use tokio::net::unix::pipe;
use tokio::signal::unix::{SignalKind, signal};

const FATAL: [i32; 13] = [
    SIGHUP, SIGINT, SIGQUIT, SIGABRT, SIGUSR1, SIGUSR2, SIGALRM, SIGTERM, SIGXCPU, SIGVTALRM, SIGPROF, SIGIO,
    SIGPWR,
];
const HARMLESS: [i32; 4] = [SIGCONT, SIGTSTP, SIGURG, SIGWINCH];

pub enum Caught {
    Signal(i32),
    /// Only after [`Signals::become_relay`].
    Relayed(Relayed),
}

pub struct Signals {
    caught: SelectAll<BoxStream<'static, Caught>>,
    ignored: u64,
}

impl Signals {
    /// `ignored` is what the caller had us ignore. Those are passed on too, since the job may handle them.
    pub fn catch(ignored: u64) -> io::Result<Self> {
        let mut caught = SelectAll::new();
        for number in FATAL.into_iter().chain(HARMLESS).chain(libc::SIGRTMIN()..=libc::SIGRTMAX()) {
            let mut source = signal(SignalKind::from_raw(number))?;
            let numbers = stream::poll_fn(move |context| source.poll_recv(context))
                .map(move |()| Caught::Signal(number));
            caught.push(numbers.boxed());
        }
        Ok(Self { caught, ignored })
    }

    /// For the `run` command of a step on another node, once it is attached.
    pub fn become_relay(&mut self) -> io::Result<()> {
        let values = pipe::Receiver::from_owned_fd(signal_queue::receive(libc::SIGRTMAX())?)?;
        let caught = stream::unfold(values, |mut values| async {
            let relayed = Relayed::from_value(values.read_u64_le().await.ok()?);
            Some((relayed.map_or(Caught::Signal(libc::SIGRTMAX()), Caught::Relayed), values))
        });
        self.caught.push(caught.boxed());
        Ok(rustix::thread::set_name(STEP_RELAY_NAME)?)
    }

    /// Drops what is to be relayed, for a caller that has no link to pass it on by.
    pub async fn next(&mut self) -> i32 {
        loop {
            if let Caught::Signal(number) = self.next_caught().await {
                return number;
            }
        }
    }

    pub async fn next_caught(&mut self) -> Caught {
        self.caught.next().await.expect("signal streams last as long as the runtime")
    }

    /// Waits for a signal that would have ended this process. For when there is no job to take it.
    pub async fn next_fatal(&mut self) -> i32 {
        loop {
            let number = self.next().await;
            if self.is_fatal(number) {
                return number;
            }
            self.follow(number);
        }
    }

    pub fn is_fatal(&self, number: i32) -> bool {
        !HARMLESS.contains(&number) && !self.is_ignored(number)
    }

    pub fn is_a_stop(&self, number: i32) -> bool {
        number == SIGTSTP && !self.is_ignored(number)
    }

    /// Stops along with the job, so that a shell gets its terminal back after Ctrl-Z.
    pub fn follow(&self, number: i32) {
        if self.is_a_stop(number) {
            _ = rustix::process::kill_process(rustix::process::getpid(), rustix::process::Signal::STOP);
        }
    }

    fn is_ignored(&self, number: i32) -> bool {
        self.ignored >> (number - 1) & 1 == 1
    }
}
