//! Lets a job go on under a kernel with another vDSO. See vdso(7).
//!
//! Programs keep pointers to its functions. So the new one is mapped elsewhere, and a copy of the old one stays in place, with
//! a jump at the start of each function. The old one's data becomes zeros, which tell its code to make a system call.

use std::collections::BTreeMap;
use std::io;

use elf::ElfBytes;
use elf::abi::STT_FUNC;
use elf::endian::LittleEndian;
use sk_manifest::{AddressSpace, Backing, Live, Mapping};

use crate::addresses::PAGE;
use crate::procfs;

const CODE: &str = "[vdso]";
pub const MAPPINGS: [&str; 3] = [CODE, "[vvar]", "[vvar_vclock]"];
/// `mov rax, -ENOSYS; ret`.
const FAIL: [u8; 8] = [0x48, 0xc7, 0xc0, 0xda, 0xff, 0xff, 0xff, 0xc3];
/// Programs hold states for `getrandom` that only the old kernel understands. So they get the system call, or `ENOSYS` if
/// they ask for the states' size: `mov eax, SYS_getrandom; cmp r8, -1; cmove eax, r8d; syscall; ret`.
const GETRANDOM: [u8; 16] =
    [0xb8, 0x3e, 1, 0, 0, 0x49, 0x83, 0xf8, 0xff, 0x41, 0x0f, 0x44, 0xc0, 0x0f, 0x05, 0xc3];

/// This kernel's.
pub fn contents() -> io::Result<Vec<u8>> {
    let code = own_mappings()?.into_iter().find(|it| it.name == CODE).ok_or(io::ErrorKind::NotFound)?;
    let mut contents = vec![0; code.bytes() as usize];
    procfs::peek(std::process::id() as i32, code.range.start, &mut contents).map(|()| contents)
}

fn own_mappings() -> io::Result<Vec<procfs::Mapping>> {
    Ok(procfs::mappings(std::process::id() as i32)?
        .into_iter()
        .filter(|it| MAPPINGS.contains(&&*it.name))
        .collect())
}

/// Gives `space` this kernel's vDSO beside the `old` one. Returns where that is, and what must be written there.
pub fn replace(space: &mut AddressSpace, old: &[u8]) -> io::Result<Option<(u64, Vec<u8>)>> {
    let Some(old_start) = space.mappings.iter().find(is_code).map(|it| it.range.start) else {
        return Ok(None);
    };
    for mapping in space.mappings.iter_mut().filter(|it| matches!(it.backing, Backing::Kernel { .. })) {
        mapping.backing = Backing::Anonymous { is_paged: false };
    }
    let own = own_mappings()?;
    let (first, last) = own.first().zip(own.last()).ok_or(io::ErrorKind::NotFound)?;
    let start = free_place(&space.mappings, old_start, last.range.end - first.range.start)?;
    space.mappings.extend(own.iter().map(|it| Mapping {
        range: start + (it.range.start - first.range.start)..start + (it.range.end - first.range.start),
        protection: it.protection,
        flags: libc::MAP_PRIVATE,
        advice: Vec::new(),
        lock_flags: None,
        policy: None,
        label: None,
        backing: Backing::Kernel { name: it.name.clone() },
    }));
    let new_start = space.mappings.iter().find(is_code).ok_or(io::ErrorKind::NotFound)?.range.start;
    Ok(Some((old_start, with_jumps(old, &contents()?, new_start)?)))
}

/// Whether one of these words of a stack begins the frame of a signal that has interrupted the process in its vDSO.
///
/// That call would go on in the middle of a jump, or with half of the old kernel's clock data.
pub fn has_frame_within(live: &Live, stack: &[u64]) -> bool {
    // In `struct rt_sigframe`, which begins with the handler's `sa_restorer`.
    const INSTRUCTION_POINTER: usize = 22;
    let Some(code) = live.space.mappings.iter().find(is_code) else { return false };
    stack.windows(INSTRUCTION_POINTER + 1).any(|frame| {
        code.range.contains(&frame[INSTRUCTION_POINTER])
            && live.actions.iter().any(|&[_, _, restorer, _]| restorer != 0 && restorer == frame[0])
    })
}

fn is_code(mapping: &&Mapping) -> bool {
    matches!(&mapping.backing, Backing::Kernel { name } if name == CODE)
}

/// The highest place below `limit`, where `mmap` too would choose one.
fn free_place(mappings: &[Mapping], limit: u64, bytes: u64) -> io::Result<u64> {
    let mut gaps = mappings
        .windows(2)
        .filter(|pair| pair[1].flags & libc::MAP_GROWSDOWN == 0)
        .map(|pair| pair[0].range.end..pair[1].range.start);
    let gap = gaps.rfind(|gap| gap.end <= limit && gap.end - gap.start >= bytes + PAGE);
    gap.map(|gap| gap.end - bytes).ok_or_else(|| io::Error::other("it has no room for this kernel's vDSO"))
}

fn with_jumps(old: &[u8], new: &[u8], new_start: u64) -> io::Result<Vec<u8>> {
    let (old_functions, new_functions, mut patched) = (functions(old)?, functions(new)?, old.to_vec());
    for (&name, &offset) in &old_functions {
        let code = match new_functions.get(name) {
            _ if name == "getrandom" => GETRANDOM.into(),
            // `mov rax, target; jmp rax`.
            Some(&target) => {
                [&[0x48, 0xb8][..], &(new_start + target as u64).to_le_bytes(), &[0xff, 0xe0]].concat()
            }
            None => FAIL.into(),
        };
        let next = old_functions.values().copied().filter(|&other| other > offset).min().unwrap_or(old.len());
        let place = patched.get_mut(offset..next).and_then(|function| function.get_mut(..code.len()));
        place
            .ok_or_else(|| io::Error::other("its last kernel's vDSO has no room for jumps"))?
            .copy_from_slice(&code);
    }
    Ok(patched)
}

/// The offset of each, by its name without `__vdso_`.
fn functions(contents: &[u8]) -> io::Result<BTreeMap<&str, usize>> {
    let table =
        ElfBytes::<LittleEndian>::minimal_parse(contents).and_then(|file| file.dynamic_symbol_table());
    let (symbols, names) = table.ok().flatten().ok_or_else(|| io::Error::other("a vDSO has no symbols"))?;
    let name_at = |place: u32| names.get(place as usize).ok()?.strip_prefix("__vdso_");
    let functions = symbols.iter().filter(|symbol| symbol.st_symtype() == STT_FUNC);
    Ok(functions.filter_map(|symbol| Some((name_at(symbol.st_name)?, symbol.st_value as usize))).collect())
}
