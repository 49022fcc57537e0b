//! The calls that it takes to start a job, and that no library offers safely.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};

fn checked(result: libc::c_long) -> io::Result<libc::c_long> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}

/// Forks. Returns the child's pid in the parent, and `None` in the child.
///
/// # Panics
/// If the process has ever had another thread, whose locks the child could inherit.
pub fn fork_single_threaded() -> io::Result<Option<i32>> {
    assert_single_threaded();
    // SAFETY: there is one thread, so the child gets a consistent copy of everything.
    let pid = checked(unsafe { libc::fork() }.into())?;
    Ok((pid != 0).then_some(pid as i32))
}

/// Like [`fork_single_threaded`], but the new process is a child of the caller's parent, has a copy of its mount namespace,
/// and is pid 1 of a new pid namespace.
pub fn fork_sibling_as_init() -> io::Result<Option<i32>> {
    assert_single_threaded();
    // The C library keeps the thread's id there, and its own `fork` has the kernel update it in the same way.
    let mut id_place: *mut libc::c_int = std::ptr::null_mut();
    // SAFETY: the kernel writes one pointer.
    checked(unsafe { libc::prctl(libc::PR_GET_TID_ADDRESS, &raw mut id_place) }.into())?;
    let flags = libc::CLONE_PARENT | libc::CLONE_NEWPID | libc::CLONE_NEWNS;
    let flags = flags | libc::CLONE_CHILD_SETTID | libc::CLONE_CHILD_CLEARTID | libc::SIGCHLD;
    // SAFETY: with no stack given and no memory shared, the child goes on in a consistent copy of its only thread.
    let pid = checked(unsafe { libc::syscall(libc::SYS_clone, flags as u64, 0u64, 0u64, id_place, 0u64) })?;
    Ok((pid != 0).then_some(pid as i32))
}

fn assert_single_threaded() {
    // Asking not to share memory is a no-op for a lone thread, and fails for any other (unshare(2)).
    // SAFETY: the call takes no pointers and changes nothing.
    assert_eq!(unsafe { libc::unshare(libc::CLONE_VM) }, 0, "forked with several threads");
}

/// Makes sure that no descriptor above standard error survives an `exec`.
pub fn close_others_on_exec() -> io::Result<()> {
    // SAFETY: this only sets a flag, so every owned descriptor stays valid.
    checked(unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC) }).map(drop)
}

/// Closes every descriptor, and exits once the child has. It leaves the child unreaped, for the caller's own reaper.
pub fn exit_after(child: i32) -> ! {
    assert_single_threaded();
    // SAFETY: no code that owns a descriptor runs again, and `waitid` takes null for a result that is not wanted.
    unsafe {
        libc::syscall(libc::SYS_close_range, 0, u32::MAX, 0);
        let wait =
            || libc::waitid(libc::P_PID, child as u32, std::ptr::null_mut(), libc::WEXITED | libc::WNOWAIT);
        while wait() < 0 && io::Error::last_os_error().kind() == io::ErrorKind::Interrupted {}
        libc::_exit(0)
    }
}

/// Adds `MOUNT_ATTR_*` restrictions to a mount and all below it, and cuts them off from mount propagation.
pub fn restrict_mounts(tree: BorrowedFd<'_>, attributes: u32) -> io::Result<()> {
    let change = libc::mount_attr {
        attr_set: attributes.into(),
        attr_clr: 0,
        propagation: libc::MS_PRIVATE,
        userns_fd: 0,
    };
    let flags = libc::AT_EMPTY_PATH | libc::AT_RECURSIVE;
    // SAFETY: the path is a C string, and `change` is as large as the size that is passed.
    checked(unsafe {
        libc::syscall(
            libc::SYS_mount_setattr,
            tree.as_raw_fd(),
            c"".as_ptr(),
            flags,
            &raw const change,
            size_of_val(&change),
        )
    })
    .map(drop)
}

/// `kill(2)`, for any signal number, real-time ones too.
pub fn send_signal(target: i32, signal: i32) -> io::Result<()> {
    // SAFETY: the call takes no pointers.
    checked(unsafe { libc::kill(target, signal) }.into()).map(drop)
}

/// Reaps any child that has ended. Gives its pid, its status, and what it and its waited-for descendants have used.
pub fn try_reap() -> io::Result<Option<(i32, std::process::ExitStatus, libc::rusage)>> {
    // SAFETY: `rusage` is plain numbers, for which zeros are valid.
    let (mut status, mut usage) = (0, unsafe { std::mem::zeroed::<libc::rusage>() });
    // SAFETY: both pointers are to live values of the types that the call writes.
    let pid = checked(unsafe { libc::wait4(-1, &raw mut status, libc::WNOHANG, &raw mut usage) }.into())?;
    Ok((pid != 0).then(|| (pid as i32, std::os::unix::process::ExitStatusExt::from_raw(status), usage)))
}

/// The command's program gets this limit on its descriptors, whatever ours is.
pub fn limit_descriptors(command: &mut std::process::Command, limit: rustix::process::Rlimit) {
    let set = move || Ok(rustix::process::setrlimit(rustix::process::Resource::Nofile, limit)?);
    // SAFETY: `set` makes one system call, and takes no lock and no memory.
    unsafe { std::os::unix::process::CommandExt::pre_exec(command, set) };
}

/// The kernel's own `struct sigaction`. The C library's wrapper refuses the signals that it reserves.
#[repr(C)]
#[derive(Default)]
struct Action {
    handler: usize,
    flags: u64,
    restorer: usize,
    mask: u64,
}

fn exchange_action(signal: i32, handler: Option<usize>) -> usize {
    let new = handler.map(|handler| Action { handler, ..Action::default() });
    let new = new.as_ref().map_or(std::ptr::null(), std::ptr::from_ref);
    let mut old = Action::default();
    // SAFETY: both point to whole actions or are null, and callers install only SIG_DFL or SIG_IGN.
    unsafe { libc::syscall(libc::SYS_rt_sigaction, signal, new, &raw mut old, size_of::<u64>()) };
    old.handler
}

fn unblock_signals() {
    let none = 0_u64;
    // SAFETY: `none` is a whole kernel signal set.
    unsafe {
        libc::syscall(libc::SYS_rt_sigprocmask, libc::SIG_SETMASK, &raw const none, 0, size_of::<u64>())
    };
}

/// The signals that this process ignores. Bit 0 is signal 1.
pub fn ignored_signals() -> u64 {
    (1..=64)
        .filter(|&signal| exchange_action(signal, None) == libc::SIG_IGN)
        .map(|signal| 1 << (signal - 1))
        .sum()
}

/// Unblocks every signal, ignores those in the set, and gives the others their default action.
pub fn reset_signals(ignored: u64) {
    for signal in 1..=64 {
        let handler = if ignored >> (signal - 1) & 1 == 1 { libc::SIG_IGN } else { libc::SIG_DFL };
        exchange_action(signal, Some(handler));
    }
    unblock_signals();
}

/// Undoes an inherited `SIG_IGN` for `SIGCHLD`, under which children vanish as they end and `wait` fails.
pub fn keep_ended_children() {
    exchange_action(libc::SIGCHLD, Some(libc::SIG_DFL));
}

/// Ends this process with the signal, so that its parent's `waitpid` sees it. It leaves no core file.
pub fn die_of(signal: i32) -> ! {
    exchange_action(signal, Some(libc::SIG_DFL));
    unblock_signals();
    // SAFETY: neither call takes pointers.
    unsafe {
        libc::prctl(libc::PR_SET_DUMPABLE, 0);
        libc::syscall(libc::SYS_tgkill, libc::getpid(), libc::gettid(), signal);
    }
    std::process::exit(128 + signal)
}

/// Undoes an inherited wish to have all memory merged with equal pages, which the pager cannot follow.
pub fn refuse_page_merging() {
    // SAFETY: takes no pointer, and changes no contents. It fails only on kernels that never merge so.
    unsafe { libc::prctl(libc::PR_SET_MEMORY_MERGE, 0u64, 0u64, 0u64, 0u64) };
}

/// Leaves the inherited session keyring, whose keys any holder may use, for a new and empty one (keyrings(7)).
pub fn join_new_session_keyring() -> io::Result<()> {
    // SAFETY: the name is null, which asks for a keyring without one.
    match checked(unsafe { libc::syscall(libc::SYS_keyctl, libc::KEYCTL_JOIN_SESSION_KEYRING, 0usize) }) {
        Err(error) if error.raw_os_error() != Some(libc::ENOSYS) => Err(error),
        _ => Ok(()),
    }
}
