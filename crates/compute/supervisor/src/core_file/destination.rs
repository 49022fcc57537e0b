//! Where a core file goes, by the machine's `core_pattern` (core(5)), and with whose rights it is made.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::mpsc::{self, Receiver};
use std::time::{SystemTime, UNIX_EPOCH};

use nix::unistd::{setfsgid, setfsuid};
use rustix::fs::{AtFlags, Mode, OFlags, ResolveFlags};
use rustix::thread::{Gid, set_thread_groups};

use crate::procfs;

/// The letters that give the kernel and us the same name.
const STEADY_LETTERS: &str = "%epiugsh";
/// For a machine that hands core files to a program. That one runs outside the job, and must not get the job's memory.
const FALLBACK: &str = "core.%p";

pub struct Pattern {
    text: String,
    /// The kernel's own file would be just where ours goes.
    pub is_kernels: bool,
}

impl Pattern {
    pub fn of_this_machine() -> Self {
        let setting = |name| fs::read_to_string(format!("/proc/sys/kernel/{name}")).unwrap_or_default();
        Self::new(setting("core_pattern").trim_end(), setting("core_uses_pid").trim() == "1")
    }

    pub fn in_working_directory() -> Self {
        Self { text: FALLBACK.into(), is_kernels: false }
    }

    fn new(text: &str, uses_pid: bool) -> Self {
        if text.is_empty() || text.starts_with(['|', '@']) {
            return Self::in_working_directory();
        }
        let letters = text.replace("%%", "");
        let is_kernels =
            letters.split('%').skip(1).all(|rest| rest.starts_with(|it| STEADY_LETTERS.contains(it)));
        Self {
            text: format!("{text}{}", if uses_pid && !letters.contains("%p") { ".%p" } else { "" }),
            is_kernels,
        }
    }

    /// Replaces whatever has that name, as the thread's user, and inside the job's root.
    ///
    /// That takes the folder's lock, which the job may hold in a page fault that waits for the tracer. So it comes later.
    pub fn create(&self, thread: i32, signal: i32) -> io::Result<Receiver<io::Result<File>>> {
        let name = self.expand(|letter| value_of(letter, thread, signal).unwrap_or_default());
        let start = if name.starts_with('/') { "root" } else { "cwd" };
        let start = rustix::fs::open(
            format!("/proc/{thread}/{start}"),
            OFlags::PATH | OFlags::CLOEXEC,
            Mode::empty(),
        )?;
        let (folder, name) = (Path::new(&name).parent(), Path::new(&name).file_name().unwrap_or_default());
        let folder = Path::new(".").join(folder.unwrap_or(Path::new("")));
        let name = name.to_owned();
        as_user_of(thread, move || {
            let folder =
                sk_sys::paths::locate(start, folder, ResolveFlags::IN_ROOT | ResolveFlags::NO_MAGICLINKS)?;
            _ = rustix::fs::unlinkat(&folder, &name, AtFlags::empty());
            let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
            Ok(rustix::fs::openat(&folder, name, flags, Mode::RUSR | Mode::WUSR)?.into())
        })
    }

    fn expand(&self, value_of: impl Fn(char) -> String) -> String {
        let (mut name, mut letters) = (String::new(), self.text.chars());
        while let Some(letter) = letters.next() {
            match (letter == '%').then(|| letters.next()) {
                None | Some(Some('%')) => name.push(letter),
                Some(letter) => name += &letter.map(&value_of).unwrap_or_default().replace('/', "!"),
            }
        }
        name
    }
}

fn value_of(letter: char, thread: i32, signal: i32) -> io::Result<String> {
    Ok(match letter {
        'p' | 'P' => own_id(thread, "NStgid:")?.to_string(),
        'i' | 'I' => own_id(thread, "NSpid:")?.to_string(),
        'u' => ids(thread, "Uid:")?[0].to_string(),
        'g' => ids(thread, "Gid:")?[0].to_string(),
        'e' | 'f' | 'E' => fs::read_to_string(format!("/proc/{thread}/comm"))?.trim_end_matches('\n').into(),
        's' => signal.to_string(),
        't' => SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs().to_string(),
        'h' => rustix::system::uname().nodename().to_string_lossy().into(),
        _ => String::new(),
    })
}

/// The last number of a line of its status. For `NSpid:` that is its id inside the job, and for `Uid:` its user for files.
pub fn own_id(thread: i32, label: &str) -> io::Result<u32> {
    ids(thread, label)?.pop().ok_or(io::ErrorKind::InvalidData.into())
}

fn ids(thread: i32, label: &str) -> io::Result<Vec<u32>> {
    Ok(procfs::status_field(thread, label)?.split_ascii_whitespace().flat_map(str::parse).collect())
}

/// On a thread of its own, which takes the user's rights to files and to nothing else.
fn as_user_of<T: Send + 'static>(
    thread: i32,
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<Receiver<io::Result<T>>> {
    let (uid, gid) = (own_id(thread, "Uid:")?, own_id(thread, "Gid:")?);
    let groups: Vec<_> = ids(thread, "Groups:")?.into_iter().map(Gid::from_raw).collect();
    let as_user = move || {
        set_thread_groups(&groups)?;
        setfsgid(gid.into());
        setfsuid(uid.into());
        // These calls tell of failure only by what the next one returns.
        if setfsgid(gid.into()).as_raw() != gid || setfsuid(uid.into()).as_raw() != uid {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        work()
    };
    let (tell, outcome) = mpsc::channel();
    sk_colocation::unpin();
    std::thread::Builder::new().spawn(move || drop(tell.send(as_user())))?;
    Ok(outcome)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_kernel_is_left_out_wherever_it_would_not_choose_our_name() {
        let read = |text, uses_pid| {
            let pattern = Pattern::new(text, uses_pid);
            (pattern.expand(|letter| format!("{letter}/")), pattern.is_kernels)
        };
        assert_eq!(read("core", true), ("core.p!".into(), true));
        assert_eq!(read("/cores/%e-%p%%t", true), ("/cores/e!-p!%t".into(), true));
        assert_eq!(read("core.%t", false), ("core.t!".into(), false));
        assert_eq!(read("|/lib/systemd/systemd-coredump %P", false), ("core.p!".into(), false));
    }
}
