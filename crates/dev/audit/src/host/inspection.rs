//! Counts the deposits' copies on the disks themselves, so that `status` is not taken at its word.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use crate::worker::deposits::Deposit;

/// For each sector of a deposit, a bit for each disk that has it.
type Holders = HashMap<Deposit, Vec<u32>>;

/// How many of these folders hold the worst kept part of each deposit that is in any.
pub fn count_copies(disks: &[PathBuf]) -> Vec<(Deposit, u32)> {
    let (mut holders, mut seen) = (Holders::new(), HashSet::new());
    // Twice, or we could miss a copy that moves to a place where we have already looked.
    for _ in 0..2 {
        disks
            .iter()
            .enumerate()
            .for_each(|(number, disk)| search(disk, 1 << number, &mut holders, &mut seen));
    }
    // The end of a chunk may cut a sector in two, so a single one may be missing.
    let worst = |sectors: Vec<u32>| sectors.windows(2).map(|pair| (pair[0] | pair[1]).count_ones()).min();
    holders.into_iter().map(|(deposit, sectors)| (deposit, worst(sectors).unwrap_or(0))).collect()
}

/// What cannot be read holds no copy.
fn search(
    folder: &Path,
    bit: u32,
    holders: &mut Holders,
    seen: &mut HashSet<(PathBuf, u64, Option<SystemTime>)>,
) {
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        let Ok(metadata) = entry.metadata() else { continue };
        if metadata.is_dir() {
            search(&entry.path(), bit, holders, seen);
        } else if metadata.is_file() && seen.insert((entry.path(), metadata.len(), metadata.modified().ok()))
        {
            for (deposit, index) in Deposit::sectors_in(&fs::read(entry.path()).unwrap_or_default()) {
                holders.entry(deposit).or_insert_with(|| vec![0; deposit.sectors()])[index] |= bit;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_that_is_empty_short_or_damaged_does_not_count() {
        let whole = Deposit(7).contents();
        let mut damaged = whole.clone();
        damaged[4096..8192].fill(0);
        let copies = [&[b"a header", &whole[..]].concat(), &whole, &whole[..0], &whole[..8192], &damaged];
        let disks = copies.map(|bytes: &[u8]| {
            let disk = tempfile::tempdir().unwrap();
            fs::write(disk.path().join("chunk"), bytes).unwrap();
            disk
        });
        let count = |numbers: &[usize]| {
            count_copies(&numbers.iter().map(|&number| disks[number].path().into()).collect::<Vec<_>>())
        };
        assert_eq!(count(&[0, 1]), [(Deposit(7), 2)]);
        (2..5).for_each(|bad| assert_eq!(count(&[0, bad]), [(Deposit(7), 1)]));
    }
}
