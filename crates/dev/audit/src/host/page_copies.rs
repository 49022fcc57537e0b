//! Counts the copies of the workers' pages in the memory nodes' own RAM, so that `status` is not taken at its word.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use sk_testkit::procfs;

use crate::record::PageCopies;
use crate::worker::memory::identify;

const WRITE_BACK_TIME: Duration = Duration::from_secs(3);

/// For each stamp and page, a bit for each node that has it.
type Holders = BTreeMap<(u64, usize), u32>;

/// `nodes` are process ids. Compressed and spilled pages are not found.
pub fn count(nodes: &[u32]) -> Vec<PageCopies> {
    let first = search(nodes);
    std::thread::sleep(WRITE_BACK_TIME);
    let (second, mut jobs) = (search(nodes), BTreeMap::new());
    for (page @ (stamp, _), holders) in first {
        let job = jobs.entry(stamp).or_insert(PageCopies { stamp, ..PageCopies::default() });
        job.doubled += usize::from(holders.count_ones() > 1);
        job.single += usize::from(holders.count_ones() == 1 && second.get(&page) == Some(&holders));
    }
    jobs.into_values().collect()
}

fn search(nodes: &[u32]) -> Holders {
    let (mut holders, mut page) = (Holders::new(), [0; 4096]);
    for (number, &node) in nodes.iter().enumerate() {
        let Ok(memory) = File::open(format!("/proc/{node}/mem")) else { continue };
        for address in procfs::resident_pages(node) {
            if let Some(found) = memory.read_exact_at(&mut page, address).ok().and_then(|()| identify(&page))
            {
                *holders.entry(found).or_default() |= 1 << number;
            }
        }
    }
    holders
}
