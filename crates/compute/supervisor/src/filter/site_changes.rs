//! The calls that a read-only mount makes fail with `EROFS`. See [`crate::site_folders`].

use libc::*;
use linux_raw_sys::general::{__NR_file_setattr, __NR_removexattrat, __NR_setxattrat};
use sk_sys::seccomp::Instruction;

use super::bpf::Verdict::{Allow, Trap};
use super::bpf::{argument, compile};
use super::{Rules, always, any_of};

const WRITING_FLAGS: i32 = O_WRONLY | O_RDWR | O_CREAT | O_TRUNC;
/// `FS_IOC_SETFLAGS` and `FS_IOC_FSSETXATTR`, which `chattr` uses.
const CHANGING_COMMANDS: [i32; 2] = [0x4008_6602, 0x401c_5820];

/// Each with the argument whose bits say that it may write, and those bits.
const WITH_FLAGS: [(i64, u32, i32); 5] = [
    (SYS_open, 1, WRITING_FLAGS),
    (SYS_openat, 2, WRITING_FLAGS),
    (SYS_access, 1, W_OK),
    (SYS_faccessat, 2, W_OK),
    (SYS_faccessat2, 2, W_OK),
];

#[rustfmt::skip]
const OTHERS: &[i64] = &[
    SYS_creat, SYS_openat2, SYS_truncate, SYS_bind,
    SYS_mkdir, SYS_mkdirat, SYS_mknod, SYS_mknodat, SYS_link, SYS_linkat, SYS_symlink, SYS_symlinkat,
    SYS_rename, SYS_renameat, SYS_renameat2, SYS_unlink, SYS_unlinkat, SYS_rmdir,
    SYS_chmod, SYS_fchmod, SYS_fchmodat, SYS_fchmodat2, SYS_chown, SYS_fchown, SYS_lchown, SYS_fchownat,
    SYS_utime, SYS_utimes, SYS_futimesat, SYS_utimensat, __NR_file_setattr as i64,
    SYS_setxattr, SYS_lsetxattr, SYS_fsetxattr, __NR_setxattrat as i64,
    SYS_removexattr, SYS_lremovexattr, SYS_fremovexattr, __NR_removexattrat as i64,
];

pub fn program() -> Vec<Instruction> {
    let mut rules: Rules = OTHERS.iter().map(|&call| (call, always(Trap))).collect();
    rules.extend(WITH_FLAGS.map(|(call, index, bits)| (call, any_of([argument(index).has_any(bits)], Trap))));
    rules.push((SYS_ioctl, any_of(CHANGING_COMMANDS.map(|command| argument(1).is(command)), Trap)));
    compile(&rules, Allow)
}

pub fn may_change_files(call: i32) -> bool {
    let call = i64::from(call);
    call == SYS_ioctl || OTHERS.contains(&call) || WITH_FLAGS.iter().any(|&(it, ..)| it == call)
}
