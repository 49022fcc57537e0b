//! Large files that are written once, lie through a fault or two, and are then read back and removed.
//!
//! Each sector names itself, so its copies can be counted on a node's disk with no knowledge of that disk's format.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use memchr::memmem;
use rustix::fs::{Advice, fadvise};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

const MARK: &[u8; 16] = b"an audit deposit";
const SECTOR_BYTES: usize = 512;
/// A chunk that shares a file on the node's disk, one that has its own, and one that its receiver passes on.
const LENGTHS: [usize; 3] = [96 << 10, 192 << 10, 1 << 20];
/// Of each worker.
const KEPT: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Deposit(pub u64);

impl Deposit {
    /// Whether a job keeps it in its `/tmp`.
    pub fn is_scratch(self) -> bool {
        self.0.is_multiple_of(2)
    }

    pub fn sectors(self) -> usize {
        LENGTHS[(self.0 % LENGTHS.len() as u64) as usize] / SECTOR_BYTES
    }

    fn sector(self, index: usize) -> Vec<u8> {
        let mut bytes = [&MARK[..], &self.0.to_le_bytes(), &(index as u64).to_le_bytes()].concat();
        let seed = XxHash3_64::oneshot(&bytes);
        let words = (1..=(SECTOR_BYTES - bytes.len()) as u64 / 8).map(|word| seed.wrapping_mul(2 * word + 1));
        bytes.extend(words.flat_map(u64::to_le_bytes));
        bytes
    }

    pub fn contents(self) -> Vec<u8> {
        (0..self.sectors()).flat_map(|index| self.sector(index)).collect()
    }

    /// Every intact sector of any deposit, with its index.
    pub fn sectors_in(bytes: &[u8]) -> impl Iterator<Item = (Self, usize)> {
        memmem::find_iter(bytes, MARK).filter_map(|start| {
            let found = bytes.get(start..start + SECTOR_BYTES)?;
            let word = |number: usize| u64::from_le_bytes(found[MARK.len()..].as_chunks().0[number]);
            let (deposit, index) = (Self(word(0)), word(1) as usize);
            (index < deposit.sectors() && found == deposit.sector(index)).then_some((deposit, index))
        })
    }
}

/// A worker's deposits, oldest first.
#[derive(Default)]
pub struct Deposits(VecDeque<(Deposit, PathBuf)>);

impl Deposits {
    /// Writes and syncs it. Gives the old one that made way, which was read back and found right.
    pub fn add(&mut self, deposit: Deposit, folder: &Path) -> io::Result<Option<Deposit>> {
        let path = folder.join(format!("deposit-{}", deposit.0));
        let mut file = File::create(&path)?;
        file.write_all(&deposit.contents())?;
        file.sync_all()?;
        self.0.push_back((deposit, path));
        if self.0.len() <= KEPT {
            return Ok(None);
        }
        let (oldest, path) = self.0.pop_front().expect("there are some");
        fadvise(File::open(&path)?, 0, None, Advice::DontNeed)?;
        if fs::read(&path)? != oldest.contents() {
            return Err(io::Error::other(format!("{} has changed", path.display())));
        }
        fs::remove_file(path).map(|()| Some(oldest))
    }
}
