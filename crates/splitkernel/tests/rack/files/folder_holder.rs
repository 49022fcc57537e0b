//! Keeps the kernel's lock on a folder or a file of the login mount for as long as a test likes.

use std::path::Path;

use sk_testkit::procfs::Signal;
use sk_testkit::{Rack, wait_until};

use super::{Puppet, SecondMount};

/// A program whose call has the lock, and waits for its buffer. That is a mapping of a file in a second mount, which is stopped.
pub struct Holder {
    mount: SecondMount,
    program: Puppet,
}

impl Holder {
    /// It lists the folder, so lookups go on until somebody wants the lock for themselves.
    pub fn of_folder(rack: &Rack, folder: &Path) -> Self {
        Self::begin(rack, &format!("open({folder:?}, O_RDONLY)"), libc::SYS_getdents64)
    }

    pub fn of_file(rack: &Rack, file: &Path) -> Self {
        Self::begin(rack, &format!("open({file:?}, O_RDWR)"), libc::SYS_write)
    }

    fn begin(rack: &Rack, open: &str, call: i64) -> Self {
        std::fs::write(rack.files().join("buffer"), [1; 4096]).unwrap();
        let (mount, mut program) = (SecondMount::of(rack), Puppet::on_login_machine());
        let buffer = mount.folder.join("buffer");
        program.run(&format!("f = {open}; m = mmap.mmap(open({buffer:?}, O_RDONLY), 0, mmap.MAP_PRIVATE)"));
        program.run("import ctypes as c; libc = c.CDLL(None); address = c.c_void_p(c.addressof(c.c_char.from_buffer(m)))");
        mount.signal(Signal::STOP);
        program.begin(&format!("libc.syscall({call}, f, address, 4096)"));
        await_call(&program, &[call]);
        Self { mount, program }
    }

    pub fn release(mut self) {
        self.mount.signal(Signal::CONT);
        // The call fails if the rack has given that mount up meanwhile. It has held the lock all the same.
        self.program.outcome();
    }
}

/// Until a program of the login machine waits for a page or a lock in one of these calls.
pub fn await_call(program: &Puppet, calls: &[i64]) {
    let read = |name| std::fs::read_to_string(format!("/proc/{}/{name}", program.0.pid())).unwrap();
    wait_until("the call waits", || {
        calls.iter().any(|call| read("syscall").starts_with(&format!("{call} ")))
            && read("stat").contains(") D ")
            && read("wchan") != "request_wait_answer"
    });
}
