//! A trial: memory of our own whose faults are served in the faulting thread, by `SIGBUS`, or by a handler.

use std::cell::Cell;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::sync::atomic::{AtomicU64, Ordering};

use crate::userfaultfd::{Event, REGISTER, Userfaultfd};

const PAGE: usize = 4096;
const API: u64 = 0xC018_AA3F;
const FEATURE_SIGBUS: u64 = 1 << 7;

type Server<'a> = &'a mut dyn FnMut(usize);

thread_local! {
    static SERVER: Cell<*mut ()> = const { Cell::new(std::ptr::null_mut()) };
}

/// It is never unmapped, and is touched only by atomic loads and by the kernel.
pub struct SelfPaged {
    start: usize,
    pages: usize,
    uffd: Userfaultfd,
}

impl SelfPaged {
    pub fn new(pages: usize, in_thread: bool) -> io::Result<Self> {
        let (access, kind) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
        // SAFETY: a new mapping and a new descriptor. Each argument is as large as its request says.
        unsafe {
            let start = libc::mmap(std::ptr::null_mut(), pages * PAGE, access, kind, -1, 0) as usize;
            let uffd = libc::syscall(libc::SYS_userfaultfd, libc::O_NONBLOCK) as i32;
            let mut api = [0xAA, if in_thread { FEATURE_SIGBUS } else { 0 }, 0];
            let mut range = [start as u64, (pages * PAGE) as u64, 1, 0];
            if libc::ioctl(uffd, API, &raw mut api) < 0 || libc::ioctl(uffd, REGISTER, &raw mut range) < 0 {
                return Err(io::Error::last_os_error());
            }
            Ok(Self { start, pages, uffd: OwnedFd::from_raw_fd(uffd).into() })
        }
    }

    /// Has `serve` called with the address of each of this thread's faults during `body`.
    pub fn serving<T>(mut serve: Server, body: impl FnOnce() -> T) -> T {
        extern "C" fn on_signal(_: i32, info: &libc::siginfo_t, _: *mut ()) {
            // SAFETY: the signal comes only from `load`, so `serving` is further up this stack and no lock is held.
            unsafe { (*SERVER.get().cast::<Server>())(info.si_addr() as usize) }
        }
        // SAFETY: all zeros are a valid `sigaction`, and the handler has the signature that `SA_SIGINFO` needs.
        unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            (action.sa_sigaction, action.sa_flags) = (on_signal as *const () as usize, libc::SA_SIGINFO);
            libc::sigaction(libc::SIGBUS, &action, std::ptr::null_mut());
        }
        SERVER.set((&raw mut serve).cast());
        let result = body();
        SERVER.set(std::ptr::null_mut());
        result
    }

    pub fn load(&self, page: usize) -> u64 {
        // SAFETY: the address is mapped and aligned, and we make no other kind of access.
        unsafe { AtomicU64::from_ptr(self.address(page) as *mut u64) }.load(Ordering::SeqCst)
    }

    /// Writes a page's first word to `file`. The fallback is to touch the buffer and call again.
    pub fn write_to(&self, file: BorrowedFd, page: usize) -> io::Result<()> {
        // SAFETY: the kernel only reads.
        while unsafe { libc::pwrite(file.as_raw_fd(), self.address(page) as *const _, 8, 0) } < 0 {
            match io::Error::last_os_error() {
                error if error.raw_os_error() == Some(libc::EFAULT) => _ = self.load(page),
                error => return Err(error),
            }
        }
        Ok(())
    }

    pub fn next_fault(&self) -> Option<usize> {
        let Ok(Some(Event::Fault(fault))) = self.uffd.next_event() else { return None };
        Some(fault.address as usize)
    }

    pub fn page_at(&self, address: usize) -> usize {
        (address - self.start) / PAGE
    }

    pub fn install(&self, page: usize, contents: &[u8; PAGE]) {
        self.uffd.install(self.address(page) as u64, contents).expect("the page is missing");
    }

    pub fn wake(&self, page: usize) -> io::Result<()> {
        self.uffd.wake(self.address(page) as u64..(self.address(page) + PAGE) as u64)
    }

    pub fn drop_pages(&self) {
        // SAFETY: nothing refers to the contents.
        unsafe { libc::madvise(self.start as *mut _, self.pages * PAGE, libc::MADV_DONTNEED) };
    }

    fn address(&self, page: usize) -> usize {
        assert!(page < self.pages);
        self.start + page * PAGE
    }
}
