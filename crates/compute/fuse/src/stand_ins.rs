//! Lets a supervisor that rebuilds a job make the kernel's own records of names, with no change to the file system.
//!
//! `/proc` shows an open file under the name by which the kernel found it, even once that has been removed. And only
//! making a name binds a socket to it. So the next request about a name gets an answer that was agreed beforehand.

use std::collections::VecDeque;
use std::ffi::OsStr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use fuser::{FileAttr, FileType, INodeNo};
use parking_lot::Mutex;
use sk_sys::stand_in::{Role, StandIn};

use crate::fresh_attributes;

/// One whose supervisor has died is forgotten after this long.
const LIFETIME: Duration = Duration::from_secs(60);
const FIRST_MADE_UP: u64 = u64::MAX - (1 << 32);
/// Each is needed only until the next name has been looked up in it.
const MADE_UP_MAX: usize = 1024;

#[derive(Default)]
pub struct StandIns {
    /// Spares ordinary requests the lock.
    has_any: AtomicBool,
    all: Mutex<Vec<Planned>>,
    /// The latest made-up folders, each with the nearest real one above it.
    made_up: Mutex<VecDeque<(INodeNo, INodeNo)>>,
}

struct Planned {
    stand_in: StandIn,
    thread: Option<u32>,
    since: Instant,
}

impl StandIns {
    /// With a `thread`, all others get the true answer. The caller must then drop the name from the kernel's cache.
    pub fn plan(&self, stand_in: StandIn, thread: Option<u32>) {
        let mut all = self.all.lock();
        all.retain(|it| {
            (it.stand_in.folder, &it.stand_in.name, it.thread) != (stand_in.folder, &stand_in.name, thread)
        });
        if stand_in.role != Role::Withdrawn {
            all.push(Planned { stand_in, thread, since: Instant::now() });
            self.has_any.store(true, Ordering::SeqCst);
        }
    }

    /// For a lookup, or for an `O_TMPFILE` with an empty `name`. A [`Role::Socket`] stays for the `mknod` that follows.
    pub fn for_lookup(&self, thread: u32, folder: INodeNo, name: &OsStr) -> Option<Role> {
        self.find(thread, folder, name, |role| role != Role::Socket)
    }

    /// Whether this `mknod` is to be answered as a lookup would be.
    pub fn is_rebinding(&self, thread: u32, folder: INodeNo, name: &OsStr) -> bool {
        self.find(thread, folder, name, |role| role == Role::Socket) == Some(Role::Socket)
    }

    /// Gives the attributes for a [`Role::Folder`] below the `real` one. No file system reaches its number.
    pub fn make_up_folder(&self, real: INodeNo) -> FileAttr {
        let mut made_up = self.made_up.lock();
        let number = INodeNo(made_up.back().map_or(FIRST_MADE_UP, |(last, _)| last.0 + 1));
        made_up.push_back((number, real));
        if made_up.len() > MADE_UP_MAX {
            made_up.pop_front();
        }
        FileAttr { nlink: 2, ..fresh_attributes(number, FileType::Directory, 0o700) }
    }

    /// The folder itself, or the nearest real one above it.
    pub fn real_folder(&self, folder: INodeNo) -> INodeNo {
        self.made_up.lock().iter().rfind(|it| it.0 == folder).map_or(folder, |it| it.1)
    }

    fn find(
        &self,
        thread: u32,
        folder: INodeNo,
        name: &OsStr,
        is_spent: impl Fn(Role) -> bool,
    ) -> Option<Role> {
        if !self.has_any.load(Ordering::SeqCst) {
            return None;
        }
        let mut all = self.all.lock();
        all.retain(|it| it.since.elapsed() < LIFETIME);
        self.has_any.store(!all.is_empty(), Ordering::SeqCst);
        let place = all.iter().position(|Planned { stand_in, thread: only, .. }| {
            (stand_in.folder, &*stand_in.name) == (folder.0, name) && only.is_none_or(|only| only == thread)
        })?;
        let role = all[place].stand_in.role;
        if is_spent(role) {
            all.swap_remove(place);
        }
        Some(role)
    }
}
