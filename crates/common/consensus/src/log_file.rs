//! Checksummed records on disk, and the thread that makes many of them durable with one sync.

use std::fmt::Display;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use openraft::storage::IOFlushed;
use serde::Serialize;
use serde::de::DeserializeOwned;
use sk_protocol::codec;
use sk_sys::shortage::is_shortage;
use tokio::sync::mpsc;
use twox_hash::XxHash3_64;

use crate::Types;
use crate::disk::Disk;

pub const LOG_FILE: &str = "log";
/// Of the framing and of the encoding, and not of what the records hold, which may gain fields.
///
/// 1: the first. 2: logs and snapshots name their group. 3: and the leaders that wrote them. 4: records have tagged fields.
pub const FORMAT: u8 = 4;
const QUEUED_WRITES_MAX: usize = 1024;
/// The file grows by this many zeros at a time, because a sync that changes no size skips the file system's journal.
const GROWTH_BYTES: usize = 1 << 20;

/// The start of every file. It has a checksum too, so damage is not mistaken for another format.
pub fn header() -> Vec<u8> {
    let mut bytes = Vec::new();
    push_body(&mut bytes, &[FORMAT]);
    bytes
}

/// A whole file.
pub fn file_of(records: impl IntoIterator<Item = impl Serialize>) -> Vec<u8> {
    let mut file = header();
    records.into_iter().for_each(|record| push_record(&mut file, &record));
    file
}

pub fn push_record(file: &mut Vec<u8>, record: &impl Serialize) {
    push_body(file, &codec::encode(record));
}

pub fn push_body(file: &mut Vec<u8>, body: &[u8]) {
    file.extend((body.len() as u64).to_le_bytes());
    file.extend(XxHash3_64::oneshot(body).to_le_bytes());
    file.extend(body);
}

fn take_body<'a>(file: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (length, rest) = file.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let (body, rest) = rest.split_at_checked(u64::from_le_bytes(*length) as usize)?;
    if XxHash3_64::oneshot(body) != u64::from_le_bytes(*checksum) {
        return None;
    }
    *file = rest;
    Some(body)
}

/// The bodies up to the first torn or damaged record, beginning with the header's, and the bytes that are left.
pub fn intact_records(mut file: &[u8]) -> (Vec<&[u8]>, &[u8]) {
    (std::iter::from_fn(|| take_body(&mut file)).collect(), file)
}

/// How much of the file a start would find, unless that cannot be told just now.
pub fn intact_bytes(disk: &dyn Disk, name: &str) -> Option<usize> {
    let contents = match disk.read(name) {
        Err(error) if is_shortage(&error) => return None,
        other => other.ok().flatten().unwrap_or_default(),
    };
    Some(contents.len() - intact_records(&contents).1.len())
}

/// Reads up to the first torn or damaged record. What is left is an old disk, which a replica must expect anyway.
///
/// A record with a right checksum is as it was written. If it cannot be decoded, the whole file is refused.
pub fn read_records<T: DeserializeOwned>(disk: &dyn Disk, name: &str) -> io::Result<Vec<T>> {
    let Some(contents) = disk.read(name)? else { return Ok(Vec::new()) };
    let (bodies, rest) = intact_records(&contents);
    match bodies.first() {
        None | Some([FORMAT]) => {}
        Some([other]) => {
            return Err(io::Error::other(format!(
                "its {name} file has disk format {other}, and this program reads format {FORMAT}; \
                 run the release that wrote it"
            )));
        }
        Some(_) => return Err(undecodable(format_args!("its {name} file"), "an unknown header")),
    }
    let decode = |(number, body): (usize, &&[u8])| {
        codec::decode_stored(body)
            .map_err(|error| undecodable(format_args!("record {number} of its {name} file"), error))
    };
    let records = bodies.iter().enumerate().skip(1).map(decode).collect::<io::Result<_>>()?;
    if rest.iter().any(|&byte| byte != 0) {
        tracing::warn!("the {name} file is torn or damaged; keeping the rest of it as {name}.damaged");
        disk.keep_if_possible(&format!("{name}.damaged"), rest);
    }
    Ok(records)
}

/// The refusal of bytes that are intact, but mean nothing to this build.
pub fn undecodable(what: impl Display, cause: impl Display) -> io::Error {
    let advice = "a later release has probably written it, so run that one; nothing was dropped";
    io::Error::new(io::ErrorKind::InvalidData, format!("{what} cannot be decoded ({cause:#}); {advice}"))
}

pub enum Write {
    Append(Vec<u8>),
    Replace(Vec<u8>),
}

/// Writes reach the disk in the order in which they were queued.
#[derive(Clone)]
pub struct Writer {
    queue: mpsc::Sender<(Write, IOFlushed<Types>)>,
    progress: Arc<Progress>,
}

#[derive(Default)]
struct Progress {
    file_bytes: AtomicUsize,
    /// Where the durable records end.
    end: AtomicUsize,
    /// Counts the beginnings and ends of writes, so it is odd during one.
    steps: AtomicUsize,
}

impl Writer {
    /// The file is replaced by `contents` together with the first write, so this does not wait for a full disk.
    pub fn start(disk: Arc<dyn Disk>, contents: Vec<u8>) -> io::Result<Self> {
        let mut file = LogFile { disk, end: contents.len(), size: contents.len() };
        let (sender, mut queue) = mpsc::channel::<(Write, IOFlushed<Types>)>(QUEUED_WRITES_MAX);
        let mut first = Some(Write::Replace(contents));
        let progress = Arc::new(Progress { file_bytes: file.size.into(), ..Progress::default() });
        let shown = progress.clone();
        std::thread::Builder::new().name("raft-log".into()).spawn(move || {
            let mut batch = Vec::new();
            while queue.blocking_recv_many(&mut batch, QUEUED_WRITES_MAX) > 0 {
                let (writes, waiters): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
                shown.steps.fetch_add(1, Ordering::Relaxed);
                let result =
                    file.write(first.take().into_iter().chain(writes)).map_err(|error| error.to_string());
                shown.steps.fetch_add(1, Ordering::Relaxed);
                shown.file_bytes.store(file.size, Ordering::Relaxed);
                shown.end.store(file.end, Ordering::Release);
                for waiter in waiters {
                    waiter.io_completed(result.clone().map_err(io::Error::other));
                }
                if result.is_err() {
                    return;
                }
            }
        })?;
        Ok(Self { queue: sender, progress })
    }

    pub fn file_bytes(&self) -> usize {
        self.progress.file_bytes.load(Ordering::Relaxed)
    }

    /// It may also say so of a file that is just being replaced by a shorter one.
    pub fn is_damaged(&self, disk: &dyn Disk) -> bool {
        let end = || self.progress.end.load(Ordering::Acquire);
        let before = end();
        intact_bytes(disk, LOG_FILE).is_some_and(|intact| intact < before.min(end()))
    }

    /// Does nothing if the queue is full.
    pub fn try_to_replace(&self, contents: Vec<u8>) {
        _ = self.queue.try_send((Write::Replace(contents), IOFlushed::noop()));
    }

    /// Tells one write from the next.
    pub fn write_under_way(&self) -> Option<usize> {
        Some(self.progress.steps.load(Ordering::Relaxed)).filter(|steps| steps % 2 == 1)
    }

    pub async fn queue(&self, write: Write, done: IOFlushed<Types>) -> io::Result<()> {
        self.queue
            .send((write, done))
            .await
            .map_err(|_| io::Error::other("an earlier write to the log failed"))
    }
}

struct LogFile {
    disk: Arc<dyn Disk>,
    end: usize,
    size: usize,
}

impl LogFile {
    fn write(&mut self, writes: impl Iterator<Item = Write>) -> io::Result<()> {
        let mut tail = Vec::new();
        for write in writes {
            match write {
                Write::Append(bytes) => tail.extend(bytes),
                Write::Replace(contents) => {
                    self.disk.replace(LOG_FILE, &contents)?;
                    tail.clear();
                    (self.end, self.size) = (contents.len(), contents.len());
                }
            }
        }
        if tail.is_empty() {
            return Ok(());
        }
        let offset = self.end;
        self.end += tail.len();
        if self.end > self.size {
            tail.resize(tail.len() + GROWTH_BYTES, 0);
            self.size = offset + tail.len();
        }
        self.disk.write_at(LOG_FILE, offset as u64, &tail)
    }
}
