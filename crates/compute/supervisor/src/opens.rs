//! Opens after which the kernel could write to a page behind our back, and opens that a fenced node would not refuse.
//!
//! They are judged by the file that they gave, since a name can reach it in any number of ways.

use std::io;

use sk_shared_memory::SharedFiles;
use sk_sys::ptrace::{Registers, Tracee};

use crate::filter::own::has_own_filter;
use crate::output_files::read_descriptor;
use crate::procfs;
use crate::registers::{answered, arguments, call_site, failure, replaced};
use crate::thread_memory::ThreadMemory;
use crate::uncached_mounts::is_read_directly;

/// A result that is to be stored here is thrown away, since no program has this address.
const NOWHERE: u64 = u64::MAX;

/// One more call that a thread makes for us before its own returns, and what to give back to it afterwards.
pub struct InjectedCall {
    registers: Registers,
    blocked_signals: u64,
    has_begun: bool,
    /// A call that is to be made next, once with each of these sets of arguments.
    series: Option<(i64, Vec<[u64; 3]>)>,
}

/// We make a memfd with `O_TMPFILE`, which `F_GETFL` then shows. If this opens one again with that flag, gives the call without it.
pub fn reopening_memfd(files: &SharedFiles, thread: &ThreadMemory, entry: &Registers) -> Option<Registers> {
    let (number, mut arguments, flag) = (entry.orig_rax as i64, arguments(entry), libc::O_TMPFILE as u64);
    let path = [libc::SYS_open, libc::SYS_openat].iter().position(|&it| it == number)?;
    (arguments[path + 1] & flag == flag).then_some(())?;
    let (holder, descriptor) = read_descriptor(thread, arguments[path])?;
    procfs::open_file(holder.0, descriptor).filter(|(kind, _)| kind.is_file())?;
    files.seals(&procfs::descriptor_path(holder.0, descriptor))?;
    arguments[path + 1] &= !flag;
    Some(replaced(entry, number, &arguments))
}

/// Looks at what an open has given. Returns the call that the thread is to make next, if there is one.
pub fn end(
    uncached_devices: &[u64],
    tracee: Tracee,
    entry: &Registers,
    result: u64,
    flags: i32,
) -> io::Result<Option<Box<InjectedCall>>> {
    if flags & (libc::O_DIRECT | libc::O_TMPFILE | libc::O_ASYNC) != 0 {
        // The first two may have been taken away, or the last was added for an output file.
        tracee.set_registers(&Registers { rax: result, ..*entry })?;
    }
    let descriptor = result as i32;
    if descriptor < 0 {
        return Ok(None);
    }
    let then = |result| tracee.registers().map(|exit| answered(&exit, result));
    let refuse =
        |errno| InjectedCall::begin(tracee, libc::SYS_close, &[result], then(failure(errno))?).map(Some);
    // Such a write holds its page for an instant with no call that we see, and an eviction then would lose it.
    if procfs::writes_to_memory(tracee.0, descriptor) {
        return refuse(libc::EACCES);
    }
    if is_read_directly(uncached_devices, tracee, descriptor) {
        return refuse(libc::EOPNOTSUPP);
    }
    // The kernel answers an `O_PATH` open from its cache of names. A `statfs` does ask the storage nodes, and on a
    // fenced node never returns. But a program's own filter might kill it for a call that it did not make, so for those
    // programs `file_calls` has made one.
    if flags & libc::O_PATH != 0 && procfs::is_path_only(tracee.0, descriptor) && !has_own_filter(tracee.0)? {
        return InjectedCall::begin(tracee, libc::SYS_fstatfs, &[result, NOWHERE], then(descriptor.into())?)
            .map(Some);
    }
    Ok(None)
}

impl InjectedCall {
    /// Sends the thread back to make this call, after which it goes on with `registers`. It may fault or wait for storage
    /// nodes on the way, so we must not wait for it.
    pub fn begin(
        tracee: Tracee,
        number: i64,
        arguments: &[u64],
        registers: Registers,
    ) -> io::Result<Box<Self>> {
        let (exit, blocked_signals) = (tracee.registers()?, tracee.blocked_signals()?);
        let call = answered(&replaced(&exit, number, arguments), number);
        tracee.set_blocked_signals(u64::MAX)?;
        tracee.set_registers(&Registers { rip: call_site(&exit), ..call })?;
        Ok(Box::new(Self { registers, blocked_signals, has_begun: false, series: None }))
    }

    /// The same, once with each set of `arguments`, in any order. Gives nothing if there is none.
    pub fn begin_series(
        tracee: Tracee,
        number: i64,
        mut arguments: Vec<[u64; 3]>,
        registers: Registers,
    ) -> io::Result<Option<Box<Self>>> {
        let Some(first) = arguments.pop() else { return Ok(None) };
        let call = Self::begin(tracee, number, &first, registers)?;
        Ok(Some(Box::new(Self { series: Some((number, arguments)), ..*call })))
    }

    /// The signals that the program has the thread block.
    pub fn own_mask(&self) -> u64 {
        self.blocked_signals
    }

    /// The thread stops on its way into that call, and on its way out, when this gives nothing back.
    pub fn follow(mut self: Box<Self>, tracee: Tracee) -> io::Result<Option<Box<Self>>> {
        if !std::mem::replace(&mut self.has_begun, true) {
            return Ok(Some(self));
        }
        tracee.set_registers(&self.registers)?;
        tracee.set_blocked_signals(self.blocked_signals)?;
        self.series
            .map_or(Ok(None), |(number, rest)| Self::begin_series(tracee, number, rest, self.registers))
    }
}
