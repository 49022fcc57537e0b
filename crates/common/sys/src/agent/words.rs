//! Has an agent read scattered words of its program's memory.
//!
//! It uses plain loads, as the kernel takes ten times as long to copy each word. The program may make a word unreadable at any
//! time. So for as long as it loads, and only then, the agent takes the signals of a fault, whose handler fails the request.

use std::io;

use libc::{SIG_BLOCK, SIG_UNBLOCK, SIGBUS, SIGSEGV, SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_sigaltstack};

use super::code::LOAD_WORDS;
use super::{Agent, SOCKET, Syscall};

/// With fewer, the words could not be told by their number from the results of the request's calls.
pub const MIN_WORDS: usize = 5;
/// The kernel's limit for one `writev`.
pub const MAX_WORDS: usize = 1024;
/// As the kernel's set of signals.
const FAULTS: u64 = 1 << (SIGSEGV - 1) | 1 << (SIGBUS - 1);
const WORD_BYTES: u64 = 8;
/// On x86-64 the kernel runs no handler that lacks this flag.
const SA_RESTORER: u64 = 0x0400_0000;

impl Agent {
    /// Reads the eight bytes at each of [`MIN_WORDS`] to [`MAX_WORDS`] addresses.
    ///
    /// The agent would wait for a page that is absent. The words are the job's to forge, and none if one is unreadable.
    pub fn read_words(&self, addresses: &[u64]) -> io::Result<Vec<u64>> {
        assert!((MIN_WORDS..=MAX_WORDS).contains(&addresses.len()));
        let (array, count) = (self.data_address() + WORD_BYTES, addresses.len() as u64);
        let (calls, data) = if *self.0.catches_faults.get_or_init(|| self.catch_faults()) {
            let calls = vec![
                self.mask_faults(SIG_UNBLOCK),
                Syscall::new(LOAD_WORDS, &[array, count]),
                self.mask_faults(SIG_BLOCK),
                Syscall::new(libc::SYS_write, &[SOCKET, array, count * WORD_BYTES]),
            ];
            (calls, data(addresses))
        } else {
            let vectors = Vec::from_iter(addresses.iter().flat_map(|&address| [address, WORD_BYTES]));
            (vec![Syscall::new(libc::SYS_writev, &[SOCKET, array, count])], data(&vectors))
        };
        let mut channel = self.channel();
        channel.send(&calls, &data)?;
        // The words come as a message of their own, before the calls' results. After a fault there is only one result.
        let words = channel.receive_up_to(addresses.len(), self)?;
        if words.len() < addresses.len() {
            return Ok(Vec::new());
        }
        channel.receive(calls.len(), self)?;
        Ok(words.into_iter().map(|word| word as u64).collect())
    }

    /// For an agent that has inherited a seccomp filter of its program's, which might kill it for installing a handler.
    /// The kernel then copies its words.
    pub fn forbid_signal_handler(&self) {
        _ = self.0.catches_faults.set(false);
    }

    /// For a request whose data is made by [`data`].
    fn mask_faults(&self, how: i32) -> Syscall {
        Syscall::new(SYS_rt_sigprocmask, &[how as u64, self.data_address(), 0, WORD_BYTES])
    }

    /// Installs the handler, and says whether it could.
    fn catch_faults(&self) -> bool {
        let (stack, handler) = (self.area().signal_stack(), self.area().fault_handler());
        let signal_stack = [stack.start, 0, stack.end - stack.start];
        let action = [handler, libc::SA_ONSTACK as u64 | SA_RESTORER, handler, FAULTS];
        let stack_at = self.data_address() + WORD_BYTES;
        let action_at = stack_at + size_of_val(&signal_stack) as u64;
        let handle = |signal: i32| Syscall::new(SYS_rt_sigaction, &[signal as u64, action_at, 0, WORD_BYTES]);
        let calls = [
            self.mask_faults(SIG_BLOCK),
            Syscall::new(SYS_sigaltstack, &[stack_at]),
            handle(SIGSEGV),
            handle(SIGBUS),
        ];
        self.run(&calls, &data(&[&signal_stack[..], &action].concat())).is_ok_and(|results| results == [0; 4])
    }
}

/// A request's data: the set of signals, and then `words`.
fn data(words: &[u64]) -> Vec<u8> {
    [FAULTS].iter().chain(words).map(|word| word.to_ne_bytes()).collect::<Vec<_>>().into_flattened()
}
