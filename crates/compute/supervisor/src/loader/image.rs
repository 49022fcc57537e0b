//! Has a thread map the segments of a program or of its interpreter. See elf(5).

use std::fs::File;
use std::io;
use std::ops::Range;

use elf::endian::LittleEndian;
use elf::file::{Class, FileHeader, parse_ident};
use elf::segment::{ProgramHeader, SegmentTable};
use libc::*;
use sk_sys::seccomp::NotificationFd;

use crate::addresses::{ADDRESS_LIMIT, PAGE, page_start};
use crate::batch::Caller;

/// An ELF file that has been mapped.
pub struct Image {
    /// What has been added to the addresses that the file names.
    pub bias: u64,
    pub entry: u64,
    pub headers_address: u64,
    pub header_count: u64,
    pub code: Range<u64>,
    pub data: Range<u64>,
    /// The first page beyond all its segments.
    pub end: u64,
    /// A path, with its closing zero.
    pub interpreter: Option<Vec<u8>>,
}

impl Image {
    /// The thread's own program, whose first segment the kernel has put at `start`.
    ///
    /// We open it for a thread that may only execute it. No other process can reach that descriptor, since the kernel
    /// has made this one undumpable (`would_dump` in `fs/exec.c`), and it is closed before the program begins.
    pub fn load_program(caller: &mut Caller, listener: &NotificationFd, start: u64) -> io::Result<Self> {
        const PATH: &[u8] = b"/proc/self/exe\0";
        let file = match open(caller, PATH, O_NONBLOCK) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                let (place, program) =
                    (open(caller, PATH, O_PATH)?, format!("/proc/{}/exe", caller.tracee.0));
                caller.lend(listener, File::open(program)?.into(), place)?;
                place
            }
            opened => opened?,
        };
        Self::load(caller, file, Some(start))
    }

    pub fn load_interpreter(caller: &mut Caller, path: &[u8]) -> io::Result<Self> {
        let file = open(caller, path, O_NONBLOCK)?;
        Self::load(caller, file, None)
    }

    /// Closes the `file` afterwards.
    fn load(caller: &mut Caller, file: u64, start: Option<u64>) -> io::Result<Self> {
        let (header, headers) = read_headers(caller, file)?;
        let segments: Vec<_> = headers.iter().filter(|it| it.p_type == PT_LOAD).collect();
        let (first, last) = segments.first().zip(segments.last()).ok_or(io::ErrorKind::InvalidData)?;
        let span = page_start(first.p_vaddr)..(last.p_vaddr + last.p_memsz).next_multiple_of(PAGE);
        let start = match start {
            Some(start) => start,
            None if header.e_type == ET_EXEC => span.start,
            None => {
                let (bytes, flags) = (span.end.saturating_sub(span.start), MAP_PRIVATE | MAP_ANONYMOUS);
                caller.call(SYS_mmap, &[0, bytes, PROT_NONE as u64, flags as u64, u64::MAX])?
            }
        };
        let bias = start.wrapping_sub(span.start);
        let at = |address: u64| address.wrapping_add(bias);
        segments.iter().try_for_each(|it| map_segment(caller, file, it, at(it.p_vaddr) % ADDRESS_LIMIT))?;
        let interpreter = headers.iter().find(|it| it.p_type == PT_INTERP);
        let interpreter =
            interpreter.map(|it| read(caller, file, it.p_offset, it.p_filesz as u16)).transpose()?;
        caller.call(SYS_close, &[file])?;

        let contents = |it: &ProgramHeader| at(it.p_vaddr)..at(it.p_vaddr + it.p_filesz);
        let with_headers =
            segments.iter().find(|it| (it.p_offset..it.p_offset + it.p_filesz).contains(&header.e_phoff));
        Ok(Self {
            bias,
            entry: at(header.e_entry),
            headers_address: at(with_headers.map_or(0, |it| it.p_vaddr + header.e_phoff - it.p_offset)),
            header_count: header.e_phnum.into(),
            code: contents(segments.iter().find(|it| it.p_flags & PF_X != 0).unwrap_or(first)),
            data: contents(last),
            end: at(span.end),
            interpreter,
        })
    }
}

fn open(caller: &mut Caller, path: &[u8], flags: i32) -> io::Result<u64> {
    let mut batch = caller.batch();
    let path = batch.put(path);
    let open = batch.call(SYS_openat, &[AT_FDCWD as u64, path, flags as u64]);
    Ok(caller.run(batch)?.value(open))
}

/// The job may have written the file, so its numbers are checked to be small enough to add.
fn read_headers(
    caller: &mut Caller,
    file: u64,
) -> io::Result<(FileHeader<LittleEndian>, Vec<ProgramHeader>)> {
    let bytes = read(caller, file, 0, size_of::<Elf64_Ehdr>() as u16)?;
    let (identity, rest) = bytes.split_at(EI_NIDENT);
    let header =
        parse_ident(identity).and_then(|it| FileHeader::parse_tail(it, rest)).map_err(io::Error::other)?;
    let table = read(caller, file, header.e_phoff, header.e_phnum.saturating_mul(header.e_phentsize))?;
    let headers = Vec::from_iter(SegmentTable::new(LittleEndian, Class::ELF64, &table));
    let mut numbers = headers.iter().flat_map(|it| [it.p_vaddr, it.p_offset, it.p_filesz, it.p_memsz]);
    if numbers.all(|it| it < ADDRESS_LIMIT) {
        Ok((header, headers))
    } else {
        Err(io::ErrorKind::InvalidData.into())
    }
}

/// Gives zeros beyond the file's end.
fn read(caller: &mut Caller, file: u64, offset: u64, bytes: u16) -> io::Result<Vec<u8>> {
    let (mut batch, mut contents) = (caller.batch(), vec![0; bytes.into()]);
    let buffer = batch.put(&contents);
    batch.call(SYS_pread64, &[file, buffer, bytes.into(), offset]);
    caller.run(batch)?;
    caller.tracee.read(buffer, &mut contents).map(|()| contents)
}

fn map_segment(caller: &mut Caller, file: u64, segment: &ProgramHeader, address: u64) -> io::Result<()> {
    let rights = [(PF_R, PROT_READ), (PF_W, PROT_WRITE), (PF_X, PROT_EXEC)];
    let protection: i32 = rights.iter().filter(|it| segment.p_flags & it.0 != 0).map(|it| it.1).sum();
    let (start, zeros) = (page_start(address), address + segment.p_filesz..address + segment.p_memsz);
    let files_end = if segment.p_filesz == 0 { start } else { zeros.start.next_multiple_of(PAGE) };
    let parts = [
        (start..files_end, 0, file, page_start(segment.p_offset)),
        (files_end..zeros.end.next_multiple_of(PAGE), MAP_ANONYMOUS | MAP_NORESERVE, u64::MAX, 0),
    ];
    for (range, flags, file, offset) in parts.into_iter().filter(|it| !it.0.is_empty()) {
        let flags = (flags | MAP_PRIVATE | MAP_FIXED) as u64;
        caller.call(
            SYS_mmap,
            &[range.start, range.end - range.start, protection as u64, flags, file, offset],
        )?;
    }
    if !zeros.is_empty() && zeros.start < files_end {
        caller.tracee.patch(zeros.start, &vec![0; (files_end - zeros.start) as usize])?;
    }
    Ok(())
}
