//! How much this machine's network carries, which tells a link that is full from one that is narrow.

use std::time::Instant;

/// A link that carries this much is not too narrow to serve.
pub const WIDE_BYTES_PER_SECOND: u64 = 2 << 20;

pub struct Traffic {
    since: Instant,
    counts: Vec<u64>,
}

impl Traffic {
    pub fn from_now() -> Self {
        Self { since: Instant::now(), counts: read_counts() }
    }

    /// Of the busiest interface, in its busier direction.
    pub fn bytes_per_second(&self) -> u64 {
        let moved = read_counts().into_iter().zip(&self.counts).map(|(now, &then)| now.saturating_sub(then));
        (moved.max().unwrap_or(0) as f64 / self.since.elapsed().as_secs_f64()) as u64
    }
}

fn read_counts() -> Vec<u64> {
    counts_in(&std::fs::read_to_string("/proc/thread-self/net/dev").unwrap_or_default())
}

/// Bytes received and sent by each interface but loopback. See proc_net(5).
fn counts_in(table: &str) -> Vec<u64> {
    let interfaces =
        table.lines().filter_map(|line| line.split_once(':')).filter(|(name, _)| name.trim() != "lo");
    interfaces
        .flat_map(|(_, fields)| fields.split_whitespace().step_by(8).filter_map(|bytes| bytes.parse().ok()))
        .collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn loopback_does_not_count() {
        let table = "Inter-|   Receive |  Transmit\n face |bytes packets\n    lo: 9 1 0 0 0 0 0 0 9 1 0 0 0 0 0 0\n  eth0: 70 2 0 0 0 0 0 0 80 3 0 0 0 0 0 0\n";
        assert_eq!(super::counts_in(table), [70, 80]);
    }
}
