//! Each manager keeps the position of the storage nodes' log, as a witness for their census.
//!
//! A group cannot tell by itself that most of its disks are old. The position is in a file of its own and not in the
//! managers' log, so a manager can testify while its own group has no leader.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sk_protocol::ids::LogMark;

use crate::disk::Disk;
use crate::log_file;
use crate::messages::{Call, Request, Response, Testimony};
use crate::network::Connection;

const POSITION_FILE: &str = "position";
const TIMEOUT: Duration = Duration::from_secs(1);

pub async fn ask(witness: &dyn Connection) -> Option<Testimony> {
    match witness.call(Call { group: None, request: Request::Testify }, TIMEOUT).await? {
        Response::Testimony(testimony) => Some(testimony),
        _ => None,
    }
}

/// The last command that this node knows the storage nodes to have committed.
pub struct Position {
    disk: Arc<dyn Disk>,
    known: Mutex<Option<LogMark>>,
    /// What the file has. It is locked while the file is written.
    saved: Mutex<Option<LogMark>>,
}

impl Position {
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let saved = log_file::read_records(&*disk, POSITION_FILE)?.pop();
        Ok(Self { disk, known: Mutex::new(saved), saved: Mutex::new(saved) })
    }

    pub fn testimony(&self) -> Testimony {
        Testimony { position: *self.known.lock() }
    }

    /// Takes a mark from a storage leader's answer, and writes the file if the position has moved.
    ///
    /// Another group can have a leader only if the operator has accepted the loss of the last, so its mark counts as later.
    pub async fn advance(self: Arc<Self>, mark: LogMark) -> io::Result<()> {
        let is_later = |known: LogMark| known.group != mark.group || known.rank() < mark.rank();
        {
            let mut known = self.known.lock();
            *known = if known.is_none_or(is_later) { Some(mark) } else { *known };
        }
        tokio::task::spawn_blocking(move || self.save()).await?
    }

    fn save(&self) -> io::Result<()> {
        let mut saved = self.saved.lock();
        let known = *self.known.lock();
        if let Some(mark) = known.filter(|_| known != *saved) {
            let mut file = log_file::header();
            log_file::push_record(&mut file, &mark);
            self.disk.replace(POSITION_FILE, &file)?;
            *saved = known;
        }
        Ok(())
    }
}
