//! An interpreter's registers, each of which may be known, partly known or unknown.

use crate::arithmetic::low_bytes;
use crate::step::{Address, RSP, Register, ZERO};
use crate::{Blame, Value};

/// One for every [`Register`] number, so that no index needs checking.
const COUNT: usize = 256;

#[derive(Clone)]
pub struct Registers {
    /// An unknown register holds its [`Blame`].
    values: [u64; COUNT],
    /// How many of each register's low bytes are known.
    known_bytes: [u8; COUNT],
}

impl Default for Registers {
    fn default() -> Self {
        Self { values: [0; _], known_bytes: [0; _] }
    }
}

impl Registers {
    /// Afterwards only the general registers are known, and [`ZERO`].
    pub fn reset(&mut self, general: &[u64; 16]) {
        self.values.fill(0);
        self.values[..16].copy_from_slice(general);
        self.known_bytes.fill(0);
        self.known_bytes[..=ZERO as usize].fill(8);
    }

    pub fn stack_pointer(&self) -> u64 {
        self.values[RSP as usize]
    }

    /// The whole register, if its low `bytes` are known.
    #[inline(always)]
    pub fn get(&self, register: Register, bytes: u8) -> Value {
        let value = self.values[register as usize];
        match self.known_bytes[register as usize] {
            known if known >= bytes => Ok(value),
            0 => Err(Blame(value as u16)),
            _ => Err(Blame::NOBODY),
        }
    }

    /// As on the processor, a write of 4 bytes clears the rest of the register, and a narrower one keeps it.
    #[inline(always)]
    pub fn set(&mut self, register: Register, bytes: u8, value: Value) {
        let (old, known) = (&mut self.values[register as usize], &mut self.known_bytes[register as usize]);
        (*old, *known) = match value {
            Ok(value) if bytes >= 4 => (low_bytes(value, bytes), 8),
            Ok(value) => (*old ^ low_bytes(*old ^ value, bytes), bytes.max(*known)),
            Err(blame) => (blame.0.into(), 0),
        };
    }

    #[inline(always)]
    pub fn copy(&mut self, to: Register, from: Register) {
        self.values[to as usize] = self.values[from as usize];
        self.known_bytes[to as usize] = self.known_bytes[from as usize];
    }

    #[inline(always)]
    pub fn resolve(&self, address: &Address) -> Value {
        let offset = self.get(address.index, 8)?.wrapping_mul(address.scale.into());
        Ok(self.get(address.base, 8)?.wrapping_add(offset).wrapping_add(address.displacement))
    }
}
