//! Installs seccomp filters, and hands descriptors to the tasks under them.

use std::cell::RefCell;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};

pub use libc::sock_filter as Instruction;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::{Errno, retry_on_intr};

/// Adds a filter to the calling thread, for good, and returns the descriptor of its [`NotificationFd`].
///
/// It needs `CAP_SYS_ADMIN` or `no_new_privs`.
pub fn install(program: &[Instruction]) -> io::Result<OwnedFd> {
    let program = libc::sock_fprog {
        len: program.len().try_into().map_err(io::Error::other)?,
        filter: program.as_ptr().cast_mut(),
    };
    // Without the first flag some kernels turn on speculation barriers, which slow the program down.
    let flags = libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW | libc::SECCOMP_FILTER_FLAG_NEW_LISTENER;
    // Or a stop or a freeze would withdraw a call that we are in the middle of answering.
    let flags = flags | libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV;
    // SAFETY: the kernel only reads the program, which outlives the call.
    match unsafe { libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &program) } {
        ..0 => Err(io::Error::last_os_error()),
        // SAFETY: the descriptor is new, and nothing else knows of it.
        listener => Ok(unsafe { OwnedFd::from_raw_fd(listener as i32) }),
    }
}

/// A `sock_fprog` and then the program that it points to, for another process to have at `address`.
pub fn encode(program: &[Instruction], address: u64) -> Vec<u8> {
    let header = [program.len() as u64, address + 16];
    let instructions = program.iter().map(|it| {
        u64::from(it.code) | u64::from(it.jt) << 16 | u64::from(it.jf) << 24 | u64::from(it.k) << 32
    });
    header.into_iter().chain(instructions).flat_map(u64::to_le_bytes).collect()
}

/// A filter's listener (seccomp_unotify(2)), used only to hand over descriptors. No socket carries an io_uring.
///
/// A job has a listener for each process that has installed the filter for itself.
pub struct NotificationFd(RefCell<Vec<Listener>>);

struct Listener(OwnedFd);

impl NotificationFd {
    /// The call with which a task asks for descriptors. Linux has never had one of this number.
    pub const CALL: i64 = libc::SYS_tuxcall;

    pub fn new(listener: OwnedFd) -> Self {
        Self(vec![Listener::new(listener)].into())
    }

    pub fn add_listener(&self, listener: OwnedFd) {
        self.close_unused();
        self.0.borrow_mut().push(Listener::new(listener));
    }

    /// Waits for the task to make [`NotificationFd::CALL`], and gives it each file under its number.
    pub fn add_descriptors(
        &self,
        pid: i32,
        pidfd: BorrowedFd,
        files: &[(BorrowedFd, u64)],
    ) -> io::Result<()> {
        loop {
            let listeners = self.0.borrow();
            let sources = [pidfd].into_iter().chain(listeners.iter().map(|it| it.0.as_fd()));
            let mut sources: Vec<_> = sources.map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN)).collect();
            retry_on_intr(|| poll(&mut sources, None))?;
            if !sources[0].revents().is_empty() {
                return Err(io::Error::other("the agent is dead"));
            }
            for (listener, source) in listeners.iter().zip(&sources[1..]) {
                // A signal that ends the wait for the listener's lock shows as `POLLERR`.
                if source.revents().contains(PollFlags::IN) && listener.serve(pid, files)? {
                    return Ok(());
                }
            }
            if sources.iter().any(|source| source.revents().contains(PollFlags::HUP)) {
                drop(listeners);
                self.close_unused();
            }
        }
    }

    /// A listener hangs up once no task has its filter.
    fn close_unused(&self) {
        self.0.borrow_mut().retain(|listener| {
            let mut source = [PollFd::new(&listener.0, PollFlags::IN)];
            _ = poll(&mut source, Some(&Default::default()));
            !source[0].revents().contains(PollFlags::HUP)
        });
    }
}

impl Listener {
    fn new(listener: OwnedFd) -> Self {
        // SAFETY: this request takes a plain number. It only makes waking cheaper, so it may fail.
        unsafe {
            libc::ioctl(
                listener.as_raw_fd(),
                libc::SECCOMP_IOCTL_NOTIF_SET_FLAGS,
                u64::from(linux_raw_sys::ptrace::SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP),
            )
        };
        Self(listener)
    }

    /// Takes one call that is waiting, and says whether it was that task's.
    fn serve(&self, pid: i32, files: &[(BorrowedFd, u64)]) -> io::Result<bool> {
        // SAFETY: it is all integers.
        let mut caller: libc::seccomp_notif = unsafe { std::mem::zeroed() };
        // SAFETY: this request fills a `seccomp_notif`.
        match unsafe { self.request(libc::SECCOMP_IOCTL_NOTIF_RECV, &mut caller) } {
            Err(error) if error.raw_os_error() == Some(libc::ENOENT) => return Ok(false),
            received => received?,
        }
        let id = caller.id;
        if caller.pid != pid as u32 {
            _ = self.answer(id, -libc::ENOSYS);
            return Ok(false);
        }
        let handed = files.iter().try_for_each(|(file, number)| {
            let (flags, srcfd) = (libc::SECCOMP_ADDFD_FLAG_SETFD as u32, file.as_raw_fd() as u32);
            let mut addition =
                libc::seccomp_notif_addfd { id, flags, srcfd, newfd: *number as u32, newfd_flags: 0 };
            // SAFETY: this request reads a `seccomp_notif_addfd`.
            unsafe { self.request(libc::SECCOMP_IOCTL_NOTIF_ADDFD, &mut addition) }
        });
        handed.and(self.answer(id, 0)).map(|()| true)
    }

    fn answer(&self, id: u64, error: i32) -> io::Result<()> {
        let mut answer = libc::seccomp_notif_resp { id, val: 0, error, flags: 0 };
        // SAFETY: this request reads a `seccomp_notif_resp`.
        unsafe { self.request(libc::SECCOMP_IOCTL_NOTIF_SEND, &mut answer) }
    }

    /// # Safety
    /// `request` must take a pointer to one `T`.
    unsafe fn request<T>(&self, request: libc::Ioctl, argument: &mut T) -> io::Result<()> {
        // A signal ends even the wait for the listener's lock, before anything has been done.
        Ok(retry_on_intr(|| {
            // SAFETY: by the caller's promise.
            match unsafe { libc::ioctl(self.0.as_raw_fd(), request, std::ptr::from_mut(argument)) } {
                ..0 => Err(Errno::from_io_error(&io::Error::last_os_error()).unwrap_or(Errno::IO)),
                _ => Ok(()),
            }
        })?)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::{Duration, Instant};

    use rustix::process::{Pid, PidfdFlags, pidfd_open};
    use rustix::thread::{gettid, set_no_new_privs};

    use super::*;
    use crate::alarm::Alarm;

    /// Asks for descriptors until the listener is closed, and is interrupted all the while.
    fn keep_asking(report: mpsc::Sender<(OwnedFd, Pid)>) -> io::Result<()> {
        let instruction = |code: u32, jf, k| Instruction { code: code as u16, jt: 0, jf, k };
        let filter = [
            instruction(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0),
            instruction(libc::BPF_JMP | libc::BPF_JEQ, 1, NotificationFd::CALL as u32),
            instruction(libc::BPF_RET, 0, libc::SECCOMP_RET_USER_NOTIF),
            instruction(libc::BPF_RET, 0, libc::SECCOMP_RET_ALLOW),
        ];
        set_no_new_privs(true)?;
        report.send((install(&filter)?, gettid())).unwrap();
        // SAFETY: the call has no arguments, and the kernel does nothing for it.
        let ask = || match unsafe { libc::syscall(NotificationFd::CALL) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        };
        Alarm::for_this_thread()?.limit(Instant::now(), || {
            while !ask().is_err_and(|error| error.kind() != io::ErrorKind::Interrupted) {}
            Ok(())
        })
    }

    fn start_asker() -> (NotificationFd, i32, OwnedFd) {
        let (report, reported) = mpsc::channel();
        std::thread::spawn(|| keep_asking(report));
        let (listener, task) = reported.recv().unwrap();
        let pidfd = pidfd_open(task, PidfdFlags::from_bits_retain(libc::PIDFD_THREAD)).unwrap();
        (NotificationFd::new(listener), task.as_raw_pid(), pidfd)
    }

    #[test]
    fn a_signal_during_the_wait_for_the_listeners_lock_is_not_taken_for_the_tasks_death() {
        let (notifications, pid, pidfd) = start_asker();
        let listener = &notifications.0.borrow()[0];
        let (mut alarm, place) = (Alarm::for_this_thread().unwrap(), pidfd.try_clone().unwrap());
        let file = (pidfd.as_fd(), place.as_raw_fd() as u64);
        for newfd in [100, 200, 400, 800] {
            // SAFETY: it is all integers.
            let mut caller: libc::seccomp_notif = unsafe { std::mem::zeroed() };
            // SAFETY: this request fills a `seccomp_notif`.
            while unsafe { listener.request(libc::SECCOMP_IOCTL_NOTIF_RECV, &mut caller) }.is_err() {}
            let (flags, srcfd) = (libc::SECCOMP_ADDFD_FLAG_SETFD as u32, pidfd.as_raw_fd() as u32);
            let mut addition =
                libc::seccomp_notif_addfd { id: caller.id, flags, srcfd, newfd, newfd_flags: 0 };
            std::thread::scope(|scope| {
                scope.spawn(|| {
                    // The task grows its table of descriptors, and sleeps for milliseconds with the lock.
                    // SAFETY: this request reads a `seccomp_notif_addfd`.
                    _ = unsafe { listener.request(libc::SECCOMP_IOCTL_NOTIF_ADDFD, &mut addition) };
                    listener.answer(caller.id, 0)
                });
                alarm
                    .limit(Instant::now(), || notifications.add_descriptors(pid, pidfd.as_fd(), &[file]))
                    .unwrap();
            });
        }
    }

    #[test]
    fn a_task_gets_its_descriptors_though_it_is_interrupted_as_it_waits_for_them() {
        let (listener, pid, pidfd) = start_asker();
        let place = pidfd.try_clone().unwrap();
        let files = [(pidfd.as_fd(), place.as_raw_fd() as u64)];
        let end = Instant::now() + Duration::from_millis(500);
        while Instant::now() < end {
            listener.add_descriptors(pid, pidfd.as_fd(), &files).unwrap();
        }
    }
}
