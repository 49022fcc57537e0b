//! Copies what tasks print to where their step's output goes.
//!
//! Every write is made on a thread that may wait. The main thread keeps the time limit, and passes signals on.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{BoxFuture, FutureExt, Shared};
use tokio::io::AsyncReadExt;
use tokio::net::unix::pipe;
use tokio::sync::{Mutex, watch};
use tokio::task::{JoinSet, spawn_blocking};

use crate::job::stdio;
use crate::output;

/// A longer line is passed on in pieces.
const LINE_BYTES_MAX: usize = 64 << 10;
const PIECE_BYTES: usize = 64 << 10;
/// The news of a task's failure waits so long for the task's last words. A process that it has left may hold its pipes.
const LAST_WORDS_TIMEOUT: Duration = Duration::from_secs(5);
/// Counted in ticks and not by the clock, since the job may be suspended meanwhile.
const STALLED_TICKS: u32 = 3;
const TICK: Duration = Duration::from_secs(1);

/// What is done to a task's output on its way.
#[derive(Clone)]
pub struct Lines {
    pub prefix: String,
    /// The start of a line waits for its rest, so that nothing of another writer's comes between.
    pub are_kept_whole: bool,
}

/// Is ready once all of one task's output has been copied.
pub type Copied = Shared<BoxFuture<'static, ()>>;

pub struct Copies {
    running: JoinSet<io::Result<()>>,
    /// One write at a time goes to each file, by its device and inode.
    turns: HashMap<(u64, u64), Arc<Mutex<()>>>,
    traffic: Arc<Traffic>,
    cut_off: watch::Sender<bool>,
    errors: Sink,
}

/// Of the writes that depend on a reader.
#[derive(Default)]
struct Traffic {
    under_way: AtomicU64,
    progress: AtomicU64,
}

#[derive(Clone)]
struct Sink {
    file: Arc<File>,
    turn: Arc<Mutex<()>>,
    /// `None` for a regular file.
    traffic: Option<Arc<Traffic>>,
}

impl Copies {
    pub fn new() -> io::Result<Self> {
        let (running, mut turns, traffic, cut_off) = Default::default();
        let errors =
            Sink::new(File::from(io::stderr().as_fd().try_clone_to_owned()?).into(), &mut turns, &traffic)?;
        Ok(Self { running, turns, traffic, cut_off, errors })
    }

    /// Copies from a pipe's read end.
    pub fn start(&mut self, source: OwnedFd, file: Arc<File>, lines: Lines) -> io::Result<Copied> {
        let (source, sink) =
            (pipe::Receiver::from_owned_fd(source)?, Sink::new(file, &mut self.turns, &self.traffic)?);
        let (cut_off, (done, is_done)) = (self.cut_off.subscribe(), tokio::sync::oneshot::channel::<()>());
        self.running.spawn(copy(source, sink, lines, cut_off).inspect(|_| drop(done)));
        Ok(is_done.map(drop).boxed().shared())
    }

    /// For a file that a task writes to itself. Closing a rack's file tells of any write to it that has failed.
    pub fn check_at_end(&mut self, file: Arc<File>) {
        let mut cut_off = self.cut_off.subscribe();
        self.running.spawn(async move {
            _ = cut_off.wait_for(|&is_time| is_time).await;
            spawn_blocking(move || output::flush(&*file)).await?
        });
    }

    /// Says this on our standard error, once those copies are done.
    pub fn notice(&mut self, message: String, after: Vec<Copied>) {
        let errors = self.errors.clone();
        self.running.spawn(async move {
            _ = tokio::time::timeout(LAST_WORDS_TIMEOUT, futures::future::join_all(after)).await;
            _ = errors.write(format!("splitkernel: {}\n", output::harmless(&message)).into()).await;
            Ok(())
        });
    }

    /// Call it once the step's processes are gone. Returns whether all has been written that a reader still wants.
    pub async fn finish(&mut self) -> bool {
        self.cut_off.send_replace(true);
        let mut is_complete = true;
        while let Some(copied) = self.running.join_next().await {
            if let Err(error) = copied.map_err(io::Error::from).flatten()
                && error.kind() != io::ErrorKind::BrokenPipe
            {
                self.notice(format!("the step's output could not be written: {error}"), Vec::new());
                is_complete = false;
            }
        }
        is_complete
    }

    /// Is ready once a reader has taken nothing for a while, though we have more for it.
    pub fn stalls(&self) -> impl Future<Output = ()> + use<> {
        let traffic = self.traffic.clone();
        async move {
            let mut ticks = 0;
            while ticks < STALLED_TICKS {
                let before = traffic.progress.load(Relaxed);
                tokio::time::sleep(TICK).await;
                let is_stuck =
                    traffic.under_way.load(Relaxed) > 0 && traffic.progress.load(Relaxed) == before;
                ticks = if is_stuck { ticks + 1 } else { 0 };
            }
        }
    }
}

impl Sink {
    fn new(
        file: Arc<File>,
        turns: &mut HashMap<(u64, u64), Arc<Mutex<()>>>,
        traffic: &Arc<Traffic>,
    ) -> io::Result<Self> {
        let found = file.metadata()?;
        let turn = turns.entry((found.dev(), found.ino())).or_default().clone();
        Ok(Self { file, turn, traffic: (!found.is_file()).then(|| traffic.clone()) })
    }

    async fn write(&self, data: Vec<u8>) -> io::Result<()> {
        self.in_turn(move |file, on_progress| stdio::write_records(file.as_fd(), &data, on_progress)).await
    }

    async fn in_turn(
        &self,
        work: impl FnOnce(&File, &dyn Fn()) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let (_turn, Self { file, traffic, .. }) = (self.turn.lock().await, self.clone());
        spawn_blocking(move || {
            traffic.iter().for_each(|it| _ = it.under_way.fetch_add(1, Relaxed));
            let done = work(&file, &|| traffic.iter().for_each(|it| _ = it.progress.fetch_add(1, Relaxed)));
            traffic.iter().for_each(|it| _ = it.under_way.fetch_sub(1, Relaxed));
            done
        })
        .await?
    }
}

/// After `cut_off`, it copies only what the pipe holds by then. A process outside the step may have been given its other end.
async fn copy(
    source: pipe::Receiver,
    sink: Sink,
    Lines { prefix, are_kept_whole }: Lines,
    mut cut_off: watch::Receiver<bool>,
) -> io::Result<()> {
    let (mut source, mut piece) = (source.take(u64::MAX), Vec::with_capacity(PIECE_BYTES));
    let (mut held, mut is_at_start, mut is_cut_off) = (Vec::new(), true, false);
    loop {
        piece.clear();
        let length = tokio::select! {
            length = source.read_buf(&mut piece) => length?,
            _ = cut_off.wait_for(|&is_time| is_time), if !is_cut_off => {
                is_cut_off = true;
                source.set_limit(rustix::io::ioctl_fionread(source.get_ref())?);
                continue;
            }
        };
        if length == 0 {
            sink.write(held).await?;
            return sink.in_turn(|file, _| output::flush(file)).await;
        }
        let mut whole = 0;
        for line in piece.split_inclusive(|&byte| byte == b'\n') {
            held.extend(prefix.bytes().filter(|_| is_at_start));
            held.extend_from_slice(line);
            is_at_start = line.ends_with(b"\n");
            if is_at_start || !are_kept_whole || held.len() - whole >= LINE_BYTES_MAX {
                whole = held.len();
            }
        }
        if whole > 0 {
            let rest = held.split_off(whole);
            sink.write(std::mem::replace(&mut held, rest)).await?;
        }
    }
}
