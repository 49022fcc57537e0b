//! Machine code with which a stopped thread makes a whole table of system calls, at the cost of one stop.
//!
//! It begins with the table's address in `rbx`, and the number of entries, which is not zero, in `r12`. It uses no stack.
//! From [`loader_offset`] on, it loads the thread's extended registers instead, from the `xsave` area that `rbx` points to.

use crate::agent::FINAL_CALL;

/// A call's number, its six arguments, and room for its result.
pub type Entry = [u64; 8];
/// The `ud2` that follows the final call.
const TRAILER_BYTES: usize = 2;
/// `xrstor` faults on an area that is aligned to less.
pub const AREA_ALIGNMENT: u64 = 64;

pub fn code() -> &'static [u8] {
    unsafe extern "C" {
        static sk_call_table_start: u8;
        static sk_call_table_end: u8;
    }
    let (start, end) = (&raw const sk_call_table_start, &raw const sk_call_table_end);
    // SAFETY: the two symbols enclose one run of read-only bytes, defined below.
    unsafe { std::slice::from_raw_parts(start, end as usize - start as usize) }
}

/// How far into [`code`] a thread is when it has made all its calls, and is stopped at [`FINAL_CALL`].
pub fn end_offset() -> u64 {
    (code().len() - TRAILER_BYTES) as u64
}

/// Where in [`code`] the loader of extended registers begins. It ends at the same call as a table does.
pub fn loader_offset() -> u64 {
    unsafe extern "C" {
        static sk_call_table_loader: u8;
    }
    &raw const sk_call_table_loader as u64 - code().as_ptr() as u64
}

std::arch::global_asm!(
    r#"
    .pushsection .rodata.sk_call_table, "a"
    .globl sk_call_table_start, sk_call_table_loader, sk_call_table_end
    .hidden sk_call_table_start, sk_call_table_loader, sk_call_table_end
sk_call_table_start:
.Lsk_next_entry:
    mov rax, [rbx]
    mov rdi, [rbx + 8]
    mov rsi, [rbx + 16]
    mov rdx, [rbx + 24]
    mov r10, [rbx + 32]
    mov r8, [rbx + 40]
    mov r9, [rbx + 48]
    syscall
    mov [rbx + 56], rax
    add rbx, {ENTRY_BYTES}
    dec r12
    jnz .Lsk_next_entry
    jmp .Lsk_final_call
sk_call_table_loader:
    mov eax, -1
    mov edx, -1
    xrstor64 [rbx]
.Lsk_final_call:
    mov eax, {FINAL_CALL}
    syscall
    ud2
sk_call_table_end:
    .popsection
    "#,
    ENTRY_BYTES = const size_of::<Entry>(),
    FINAL_CALL = const FINAL_CALL,
);
