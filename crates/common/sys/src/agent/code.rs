//! The machine code that a program's thread runs to create its agent, and that the agent then runs.
//!
//! It has no stack and calls nothing, so it works in any program, in any state.

use std::ops::Range;

pub(super) const PAGE: u64 = 4096;
const HUGE_PAGE: u64 = 2 << 20;

pub(super) const MAX_DATA: usize = 32 << 10;
pub(super) const MAX_CALLS: usize = 512;
/// A call is its number and six arguments.
pub(super) const CALL_BYTES: usize = 56;
/// A request is the number of calls, the padded length of the data, the data, and the calls.
pub(super) const HEADER_BYTES: usize = 16;
/// A call that the agent carries out itself. It replaces each address in an array, which is not empty, with the word there.
pub(super) const LOAD_WORDS: i64 = -1;

const REQUEST: u64 = PAGE;
const REQUEST_BYTES: u64 = 68 << 10;
const RESULTS: u64 = REQUEST + REQUEST_BYTES;
const SCRATCH: u64 = RESULTS + PAGE;
const STAGING: u64 = HUGE_PAGE;

const _: () = assert!(HEADER_BYTES + MAX_DATA + MAX_CALLS * CALL_BYTES <= REQUEST_BYTES as usize);

/// The part of a program's address space that belongs to its agent.
///
/// The first page is code, and is the only one that a forked child inherits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Area(u64);

impl Area {
    pub const BYTES: u64 = STAGING + (64 << 20);
    /// The start of the area. The rest is for staging, which an agent can do without.
    pub const ESSENTIAL_BYTES: u64 = SCRATCH + PAGE;

    /// Where an area may be, in order of preference.
    ///
    /// These are far from where the kernel places mappings, so an area never fills a hole that the
    /// program has just made for itself. The seccomp filter knows the agent by them.
    pub const CANDIDATES: [Area; 3] =
        [Area(0x7e80_4000_0000), Area(0x5680_4000_0000), Area(0x0070_4000_0000)];

    /// Makes sure that this process never has memory where an area can be.
    ///
    /// A write to an agent's area goes by its pid. If the job has freed that pid, one of our own threads may have it.
    pub fn keep_ours_empty() -> std::io::Result<()> {
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED_NOREPLACE;
        for area in Self::CANDIDATES {
            // SAFETY: with this flag the call replaces no mapping.
            let mapped =
                unsafe { libc::mmap(area.0 as *mut _, Self::BYTES as usize, libc::PROT_NONE, flags, -1, 0) };
            if mapped == libc::MAP_FAILED {
                return Err(std::io::Error::last_os_error());
            }
        }
        Ok(())
    }

    pub fn range(self) -> Range<u64> {
        self.0..self.0 + Self::BYTES
    }

    pub fn essential(self) -> Range<u64> {
        self.0..self.0 + Self::ESSENTIAL_BYTES
    }

    /// Where [`code`] goes, and where a thread starts running it.
    pub fn entry(self) -> u64 {
        self.0
    }

    /// A page for the arguments of calls that the supervisor has a program's thread make.
    pub fn scratch(self) -> u64 {
        self.0 + SCRATCH
    }

    pub(super) fn data(self) -> u64 {
        self.0 + REQUEST + HEADER_BYTES as u64
    }

    /// A request that loads words leaves this part of its buffer unused.
    pub(super) fn signal_stack(self) -> Range<u64> {
        self.data() + MAX_DATA as u64..self.0 + RESULTS
    }

    pub(super) fn fault_handler(self) -> u64 {
        unsafe extern "C" {
            static sk_agent_fault_handler: u8;
        }
        self.0 + (&raw const sk_agent_fault_handler as u64 - code().as_ptr() as u64)
    }

    pub(super) fn staging(self) -> Range<u64> {
        self.0 + STAGING..self.0 + Self::BYTES
    }
}

/// The call that ends a thread's run of [`code`]. The filter must always stop at it.
///
/// Its first argument is the agent's pid in the program's namespace, or a negated errno.
pub const FINAL_CALL: i64 = libc::SYS_sysinfo;

/// The bytes to put at [`Area::entry`].
pub fn code() -> &'static [u8] {
    unsafe extern "C" {
        static sk_agent_code_start: u8;
        static sk_agent_code_end: u8;
    }
    let (start, end) = (&raw const sk_agent_code_start, &raw const sk_agent_code_end);
    // SAFETY: the two symbols enclose one run of read-only bytes, defined below.
    unsafe { std::slice::from_raw_parts(start, end as usize - start as usize) }
}

// The thread clones a go-between, which clones the agent and exits. That makes the agent a child of
// the job's pid 1, so the program never finds it with `waitpid`. A subreaper stops being one meanwhile.
// The go-between is born in the program's process group, which may be stopped. So it is taken out, and then continued.
std::arch::global_asm!(
    r#"
    .pushsection .rodata.sk_agent_code, "a"
    .globl sk_agent_code_start, sk_agent_fault_handler, sk_agent_code_end
    .hidden sk_agent_code_start, sk_agent_fault_handler, sk_agent_code_end
sk_agent_code_start:
.Lsk_entry:
    lea rbx, [rip + .Lsk_entry]
    mov eax, {SYS_mmap}
    lea rdi, [rbx + {REQUEST}]
    mov esi, {WRITABLE_BYTES}
    mov edx, {READ_WRITE}
    mov r10d, {MAP_FLAGS}
    mov r8, -1
    xor r9d, r9d
    syscall
    test rax, rax
    js .Lsk_report
    mov eax, {SYS_madvise}
    mov edx, {MADV_DONTFORK}
    syscall
    mov eax, {SYS_prctl}
    mov edi, {PR_GET_CHILD_SUBREAPER}
    lea rsi, [rbx + {SCRATCH} + 8]
    syscall
    mov eax, {SYS_prctl}
    mov edi, {PR_SET_CHILD_SUBREAPER}
    xor esi, esi
    syscall
    mov eax, {SYS_clone}
    mov edi, {CLONE_FLAGS}
    syscall
    test rax, rax
    jz .Lsk_go_between
    jns .Lsk_await
    mov [rbx + {SCRATCH}], rax
    jmp .Lsk_reap_again
.Lsk_await:
    mov rdi, rax
    mov eax, {SYS_setpgid}
    mov rsi, rdi
    syscall
    mov eax, {SYS_kill}
    mov esi, {SIGCONT}
    syscall
    mov eax, {SYS_wait4}
    xor esi, esi
    mov edx, {WAIT_ALL}
    xor r10d, r10d
    syscall
.Lsk_reap_again:
    mov esi, [rbx + {SCRATCH} + 8]
    test esi, esi
    jz .Lsk_created
    mov eax, {SYS_prctl}
    mov edi, {PR_SET_CHILD_SUBREAPER}
    syscall
.Lsk_created:
    mov rax, [rbx + {SCRATCH}]
.Lsk_report:
    mov rdi, rax
    mov eax, {FINAL_CALL}
    syscall
    ud2

.Lsk_go_between:
    mov eax, {SYS_setpgid}
    xor edi, edi
    syscall
    // First, so that the file client knows who closes these copies of the descriptors.
    mov eax, {SYS_prctl}
    mov edi, {PR_SET_NAME}
    lea rsi, [rip + .Lsk_name]
    syscall
    mov eax, {SYS_close_range}
    xor edi, edi
    mov esi, -1
    mov edx, {CLOSE_RANGE_UNSHARE}
    syscall
    test rax, rax
    js .Lsk_leave_result
    mov eax, {SYS_socketpair}
    mov edi, {AF_UNIX}
    mov esi, {SOCK_SEQPACKET}
    xor edx, edx
    lea r10, [rbx + {SCRATCH}]
    syscall
    test rax, rax
    js .Lsk_leave_result
    mov qword ptr [rbx + {SCRATCH}], 0
    mov eax, {SYS_clone}
    mov edi, {CLONE_FLAGS} | {SIGCHLD}
    xor esi, esi
    syscall
    test rax, rax
    jz .Lsk_serve
.Lsk_leave_result:
    mov [rbx + {SCRATCH}], rax
.Lsk_exit:
    mov eax, {SYS_exit}
    xor edi, edi
    syscall

.Lsk_serve:
    mov eax, {SYS_read}
    xor edi, edi
    lea rsi, [rbx + {REQUEST}]
    mov edx, {REQUEST_BYTES}
    syscall
    test rax, rax
    jle .Lsk_exit
    mov r12, [rbx + {REQUEST}]
    mov r13, [rbx + {REQUEST} + 8]
    lea r13, [rbx + r13 + {REQUEST} + {HEADER_BYTES}]
    xor r14d, r14d
.Lsk_next_call:
    mov rax, [r13]
    mov rdi, [r13 + 8]
    mov rsi, [r13 + 16]
    mov rdx, [r13 + 24]
    mov r10, [r13 + 32]
    mov r8, [r13 + 40]
    mov r9, [r13 + 48]
    cmp rax, {LOAD_WORDS}
    je .Lsk_load
    syscall
.Lsk_result:
    mov [rbx + r14 * 8 + {RESULTS}], rax
    inc r14
    add r13, {CALL_BYTES}
    cmp r14, r12
    jb .Lsk_next_call
    mov eax, {SYS_write}
    xor edi, edi
    lea rsi, [rbx + {RESULTS}]
    lea rdx, [r14 * 8]
    syscall
    jmp .Lsk_serve

.Lsk_load:
    mov rax, [rdi]
    mov rax, [rax]
    mov [rdi], rax
    add rdi, 8
    dec rsi
    jnz .Lsk_load
    xor eax, eax
    jmp .Lsk_result

// It never returns, so its signals stay blocked. It leaves the signal stack, and ends the request with one result.
sk_agent_fault_handler:
    xor esp, esp
    xor r12d, r12d
    xor r14d, r14d
    mov rax, -{EFAULT}
    jmp .Lsk_result

.Lsk_name:
    .asciz "sk-agent"
sk_agent_code_end:
    .popsection
    "#,
    REQUEST = const REQUEST,
    REQUEST_BYTES = const REQUEST_BYTES,
    RESULTS = const RESULTS,
    SCRATCH = const SCRATCH,
    HEADER_BYTES = const HEADER_BYTES,
    CALL_BYTES = const CALL_BYTES,
    WRITABLE_BYTES = const Area::ESSENTIAL_BYTES - REQUEST,
    FINAL_CALL = const FINAL_CALL,
    READ_WRITE = const libc::PROT_READ | libc::PROT_WRITE,
    MAP_FLAGS = const libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED | libc::MAP_NORESERVE,
    MADV_DONTFORK = const libc::MADV_DONTFORK,
    CLONE_FLAGS = const libc::CLONE_VM | libc::CLONE_FILES | libc::CLONE_UNTRACED,
    SIGCHLD = const libc::SIGCHLD,
    SIGCONT = const libc::SIGCONT,
    WAIT_ALL = const libc::__WALL,
    CLOSE_RANGE_UNSHARE = const libc::CLOSE_RANGE_UNSHARE,
    AF_UNIX = const libc::AF_UNIX,
    SOCK_SEQPACKET = const libc::SOCK_SEQPACKET,
    PR_GET_CHILD_SUBREAPER = const libc::PR_GET_CHILD_SUBREAPER,
    PR_SET_CHILD_SUBREAPER = const libc::PR_SET_CHILD_SUBREAPER,
    PR_SET_NAME = const libc::PR_SET_NAME,
    SYS_mmap = const libc::SYS_mmap,
    SYS_madvise = const libc::SYS_madvise,
    SYS_clone = const libc::SYS_clone,
    SYS_kill = const libc::SYS_kill,
    SYS_wait4 = const libc::SYS_wait4,
    SYS_setpgid = const libc::SYS_setpgid,
    SYS_close_range = const libc::SYS_close_range,
    SYS_socketpair = const libc::SYS_socketpair,
    SYS_prctl = const libc::SYS_prctl,
    SYS_exit = const libc::SYS_exit,
    SYS_read = const libc::SYS_read,
    SYS_write = const libc::SYS_write,
    LOAD_WORDS = const LOAD_WORDS,
    EFAULT = const libc::EFAULT,
);
