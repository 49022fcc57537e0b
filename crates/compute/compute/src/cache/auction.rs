//! Gives a node's cache to the jobs that gain most from it.

/// A job's claim to more cache, beyond that of its bids with higher prices.
#[derive(Clone, Copy, Debug)]
pub struct Bid {
    pub job: usize,
    pub bytes: u64,
    /// The CPU time that it expects to save with each byte.
    pub price: f64,
}

/// What each of so many `jobs` gets. Bids of one price share alike.
pub fn auction(mut supply: u64, jobs: usize, mut bids: Vec<Bid>) -> Vec<u64> {
    bids.sort_by(|a, b| b.price.total_cmp(&a.price).then(a.bytes.cmp(&b.bytes)));
    let mut shares = vec![0; jobs];
    for equals in bids.chunk_by(|a, b| a.price == b.price) {
        for (served, bid) in equals.iter().enumerate() {
            let bytes = bid.bytes.min(supply / (equals.len() - served) as u64);
            shares[bid.job] += bytes;
            supply -= bytes;
        }
    }
    shares
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shares(supply: u64, bids: &[(u64, f64)]) -> Vec<u64> {
        let all = bids.iter().enumerate().map(|(job, &(bytes, price))| Bid { job, bytes, price });
        auction(supply, bids.len(), all.collect())
    }

    #[test]
    fn what_a_small_job_leaves_goes_to_the_large_ones() {
        assert_eq!(shares(100, &[(80, 0.0), (10, 0.0), (60, 0.0)]), [45, 10, 45]);
        assert_eq!(shares(100, &[(5, 0.0), (10, 0.0)]), [5, 10]);
    }

    #[test]
    fn the_higher_price_is_served_first() {
        assert_eq!(shares(100, &[(80, 1.0), (80, 2.0)]), [20, 80]);
    }
}
