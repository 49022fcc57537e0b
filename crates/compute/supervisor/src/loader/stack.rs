//! The tables that a new program finds on its stack. See "Process Initialization" in the x86-64 psABI, and getauxval(3).

use std::fs;
use std::io;

use libc::*;
use rustix::rand::{GetRandomFlags, getrandom};
use sk_sys::ptrace::Tracee;
use zerocopy::IntoBytes;

use super::image::Image;
use crate::procfs;

/// Among the fields of proc_pid_stat(5).
const ARGUMENTS_START: usize = 48;
const PLATFORM: &[u8] = b"x86_64\0";
const RANDOM_BYTES: usize = 16;
const ALIGNMENT: u64 = 16;

pub struct Stack {
    pub pointer: u64,
    pub auxiliary_vector: Vec<u8>,
    /// Where the arguments begin, then the environment, and then the program's path.
    strings: [u64; 3],
}

impl Stack {
    /// Writes the tables below the strings that the kernel has put on the stack.
    pub fn build(
        tracee: Tracee,
        variables: usize,
        program: &Image,
        interpreter: Option<&Image>,
    ) -> io::Result<Self> {
        let mappings = procfs::mappings(tracee.0)?;
        let named = |name| mappings.iter().find(|it| it.name == name).ok_or(io::ErrorKind::NotFound);
        let strings = find_strings(tracee, named("[stack]")?.range.end)?;
        let count = strings.len().checked_sub(variables + 1).ok_or(io::ErrorKind::InvalidData)?;
        let (arguments, environment, path) =
            (&strings[..count], &strings[count..][..variables], strings[count + variables]);

        let (platform, mut seed) = (strings[0] - PLATFORM.len() as u64, [0; RANDOM_BYTES]);
        let random = platform - RANDOM_BYTES as u64;
        getrandom(&mut seed, GetRandomFlags::empty())?;
        tracee.patch(random, &[&seed, PLATFORM].concat())?;

        let ids = procfs::Fields::of(tracee.0, "status")?.credentials()?;
        let vector = auxiliary_vector(&[
            (AT_SYSINFO_EHDR, named("[vdso]")?.range.start),
            (AT_PHDR, program.headers_address),
            (AT_PHNUM, program.header_count),
            (AT_BASE, interpreter.map_or(0, |it| it.bias)),
            (AT_ENTRY, program.entry),
            (AT_UID, ids.users[0].into()),
            (AT_EUID, ids.users[1].into()),
            (AT_GID, ids.groups[0].into()),
            (AT_EGID, ids.groups[1].into()),
            (AT_SECURE, (ids.users[0] != ids.users[1] || ids.groups[0] != ids.groups[1]).into()),
            (AT_RANDOM, random),
            (AT_EXECFN, path),
            (AT_PLATFORM, platform),
        ])?;
        let tables = [&[count as u64], arguments, &[0], environment, &[0], &vector].concat();
        let pointer = (random - tables.as_bytes().len() as u64) / ALIGNMENT * ALIGNMENT;
        // Unlike other writes from outside, this one can grow the stack.
        tracee.patch(pointer, tables.as_bytes())?;
        Ok(Self {
            pointer,
            auxiliary_vector: vector.as_bytes().into(),
            strings: [strings[0], strings[count], path],
        })
    }

    /// The last five addresses of a `struct prctl_mm_map`.
    pub fn landmarks(&self) -> [u64; 5] {
        let [arguments, environment, path] = self.strings;
        [self.pointer, arguments, environment, environment, path]
    }
}

/// The address of each. One empty word lies between the last and the stack's `end`.
fn find_strings(tracee: Tracee, end: u64) -> io::Result<Vec<u64>> {
    let mut next = procfs::stat(tracee.0)?[ARGUMENTS_START];
    let length = (end - size_of::<u64>() as u64).checked_sub(next).filter(|_| next != 0);
    let mut bytes = vec![0; length.ok_or(io::ErrorKind::InvalidData)? as usize];
    tracee.read(next, &mut bytes)?;
    let address_of = |string: &[u8]| {
        next += string.len() as u64;
        next - string.len() as u64
    };
    Ok(bytes.split_inclusive(|&byte| byte == 0).map(address_of).collect())
}

/// Our own, which describes the machine, with these entries for the program.
fn auxiliary_vector(entries: &[(u64, u64)]) -> io::Result<Vec<u64>> {
    let own = fs::read("/proc/self/auxv")?;
    let mut words: Vec<_> = own.as_chunks().0.iter().map(|&word| u64::from_ne_bytes(word)).collect();
    for [kind, value] in words.as_chunks_mut().0 {
        *value = entries.iter().find(|it| it.0 == *kind).map_or(*value, |it| it.1);
    }
    Ok(words)
}
