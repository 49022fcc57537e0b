//! Tests on the running kernel the two undocumented things that a recall rests on, before anything is lent.
//!
//! Opening an inode by its file handle must expire its name. Dropping an inode's attributes must void an answer that is
//! under way. The lender tries both on a folder that only it can see, and counts the requests that reach us.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use rustix::fs::{Mode, OFlags, ResolveFlags, openat2};
use sk_protocol::storage::{Attributes, InodeId};

use super::Loans;
use super::expirer::expire_name;

use crate::inode::lease_state::Asker;
use crate::inode::{Inode, Sharing, directory};

/// The top of the mount has no such name, and can get none.
const NAME: &[u8] = b"trial";
/// No inode ever has so high a number.
const INODE: InodeId = InodeId(i64::MAX as u64);
const LIFETIME: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Trial {
    requests: AtomicU32,
}

/// It follows no link and enters no other mount, and sends us no request but lookups and checks of permission.
pub fn locate(folder: impl AsFd, path: &[u8]) -> io::Result<OwnedFd> {
    let within = ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV;
    Ok(openat2(folder, path, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty(), within)?)
}

impl Trial {
    pub fn run(&self, top: &File) -> io::Result<()> {
        let pinned = locate(top, NAME)?;
        self.expect(0, "a name with a lifetime was looked up again", || locate(top, NAME))?;
        expire_name(top, INODE);
        self.expect(1, "opening an inode by its handle did not expire its name", || locate(top, NAME))?;
        let ask = || rustix::fs::fstat(&pinned);
        self.expect(2, "dropping attributes did not void an answer", || Ok(ask().and_then(|_| ask())?))
    }

    fn expect<T>(
        &self,
        requests: u32,
        complaint: &str,
        call: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<()> {
        self.requests.store(0, Ordering::SeqCst);
        call()?;
        if self.requests.load(Ordering::SeqCst) == requests {
            Ok(())
        } else {
            Err(io::Error::other(complaint))
        }
    }

    fn answer(&self) -> (Attributes, Duration) {
        self.requests.fetch_add(1, Ordering::SeqCst);
        (directory(INODE, 0o700), LIFETIME)
    }
}

impl Loans {
    /// If the lookup is the trial's, gives its answer and the name's lifetime.
    pub fn for_trial_lookup(
        &self,
        parent: InodeId,
        name: &[u8],
        thread: u32,
    ) -> Option<(Attributes, Duration)> {
        (parent == InodeId::ROOT && name == NAME && self.asker(thread) == Asker::Lender)
            .then(|| self.trial.answer())
    }

    /// If the `getattr` is the trial's, gives its answer and lifetime, which should be void.
    pub fn for_trial_getattr(&self, id: InodeId) -> Option<(Attributes, Duration)> {
        let answer = (id == INODE).then(|| self.trial.answer())?;
        self.kernel_cache.drop_attributes(&Inode::new(answer.0, Sharing::Shared, std::time::Instant::now()));
        Some(answer)
    }
}
