//! The front of a core file, for x86-64: its header, its table of segments and its notes. See elf(5).

use std::ops::Range;
use std::{fs, io};

use linux_raw_sys::elf_uapi::{
    NT_AUXV, NT_FILE, NT_PRFPREG, NT_PRPSINFO, NT_PRSTATUS, NT_SIGINFO, NT_X86_XSTATE,
};
use sk_sys::ptrace::Tracee;

use super::CrashedProcess;
use super::destination::own_id;
use crate::addresses::PAGE;
use crate::procfs::Mapping;

const HEADER_BYTES: u16 = size_of::<libc::Elf64_Ehdr>() as u16;
const SEGMENT_HEADER_BYTES: u16 = size_of::<libc::Elf64_Phdr>() as u16;

/// Memory whose contents follow the front, in the order of the segments.
pub struct Segment {
    pub range: Range<u64>,
    pub protection: i32,
}

#[derive(Default)]
pub struct Notes(Vec<u8>);

impl Notes {
    pub fn of<'a>(crashed: &CrashedProcess, mappings: impl Iterator<Item = &'a Mapping>) -> io::Result<Self> {
        let (mut notes, first) = (Self::default(), crashed.threads[0]);
        notes.add_thread(first, crashed.signal)?;
        notes.add("CORE", NT_PRPSINFO, &process_information(first.0)?);
        if let Some(information) = crashed.signal_information {
            notes.add("CORE", NT_SIGINFO, &words(information));
        }
        notes.add("CORE", NT_AUXV, &fs::read(format!("/proc/{}/auxv", first.0))?);
        notes.add("CORE", NT_FILE, &mapped_files(mappings.filter(|mapping| mapping.inode != 0).collect()));
        crashed.threads[1..].iter().try_for_each(|&thread| notes.add_thread(thread, crashed.signal))?;
        Ok(notes)
    }

    fn add_thread(&mut self, thread: Tracee, signal: i32) -> io::Result<()> {
        // `struct elf_prstatus`.
        let mut status = vec![0; 112];
        put(&mut status, 0, &signal.to_le_bytes());
        put(&mut status, 12, &(signal as u16).to_le_bytes());
        put(&mut status, 32, &own_id(thread.0, "NSpid:")?.to_le_bytes());
        status.extend(thread.register_set(NT_PRSTATUS)?);
        // It has floating-point registers.
        status.extend(1u64.to_le_bytes());
        self.add("CORE", NT_PRSTATUS, &status);
        self.add("CORE", NT_PRFPREG, &thread.register_set(NT_PRFPREG)?);
        if let Ok(vectors) = thread.register_set(NT_X86_XSTATE) {
            self.add("LINUX", NT_X86_XSTATE, &vectors);
        }
        Ok(())
    }

    fn add(&mut self, owner: &str, kind: u32, contents: &[u8]) {
        self.0.extend(
            [owner.len() as u32 + 1, contents.len() as u32, kind].into_iter().flat_map(u32::to_le_bytes),
        );
        for part in [&[owner.as_bytes(), &[0]].concat(), contents] {
            self.0.extend(part);
            self.0.resize(self.0.len().next_multiple_of(4), 0);
        }
    }
}

/// `struct elf_prpsinfo`.
fn process_information(pid: i32) -> io::Result<Vec<u8>> {
    let mut information = vec![0; 136];
    put(&mut information, 24, &own_id(pid, "NStgid:")?.to_le_bytes());
    for (file, offset, room) in [("comm", 40, 15), ("cmdline", 56, 79)] {
        let text = fs::read(format!("/proc/{pid}/{file}"))?;
        let text: Vec<_> = text.iter().take(room).map(|&byte| if byte == 0 { b' ' } else { byte }).collect();
        put(&mut information, offset, text.trim_ascii_end());
    }
    Ok(information)
}

fn mapped_files(mappings: Vec<&Mapping>) -> Vec<u8> {
    let places = mappings.iter().flat_map(|it| [it.range.start, it.range.end, it.offset / PAGE]);
    let mut note = words([mappings.len() as u64, PAGE].into_iter().chain(places));
    note.extend(mappings.iter().flat_map(|mapping| mapping.name.bytes().chain([0])));
    note
}

/// It is padded to whole pages.
pub fn front(Notes(notes): &Notes, segments: &[Segment]) -> io::Result<Vec<u8>> {
    let count = u16::try_from(segments.len() + 1).ok().filter(|&count| count < u16::MAX);
    let count = count.ok_or_else(|| io::Error::other("it has too many mappings"))?;
    let mut front = b"\x7fELF\x02\x01\x01\0\0\0\0\0\0\0\0\0".to_vec();
    front.extend([libc::ET_CORE, libc::EM_X86_64, 1, 0].into_iter().flat_map(u16::to_le_bytes));
    front.extend(words([0, HEADER_BYTES.into(), 0]));
    front.extend(
        [0, 0, HEADER_BYTES, SEGMENT_HEADER_BYTES, count, 0, 0, 0].into_iter().flat_map(u16::to_le_bytes),
    );

    let notes_offset = u64::from(HEADER_BYTES) + u64::from(count) * u64::from(SEGMENT_HEADER_BYTES);
    let length = (notes_offset + notes.len() as u64).next_multiple_of(PAGE);
    front.extend(words([libc::PT_NOTE.into(), notes_offset, 0, 0, notes.len() as u64, 0, 4]));
    let mut offset = length;
    for Segment { range, protection } in segments {
        let rights =
            [(libc::PROT_READ, libc::PF_R), (libc::PROT_WRITE, libc::PF_W), (libc::PROT_EXEC, libc::PF_X)];
        let flags: u32 =
            rights.iter().filter(|(right, _)| protection & right != 0).map(|(_, flag)| flag).sum();
        let (kind_and_flags, bytes) =
            (u64::from(libc::PT_LOAD) | u64::from(flags) << 32, range.end - range.start);
        front.extend(words([kind_and_flags, offset, range.start, 0, bytes, bytes, PAGE]));
        offset += bytes;
    }
    front.extend(notes);
    front.resize(length as usize, 0);
    Ok(front)
}

fn words(words: impl IntoIterator<Item = u64>) -> Vec<u8> {
    words.into_iter().flat_map(u64::to_le_bytes).collect()
}

fn put(structure: &mut [u8], offset: usize, field: &[u8]) {
    structure[offset..][..field.len()].copy_from_slice(field);
}
