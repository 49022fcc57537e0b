//! Which of a session's requests have been answered, after IPsec's anti-replay window (RFC 6479).

/// A session's threads share its numbers, so one that is preempted can fall this many words of them behind.
const WORDS: u32 = 256;

pub struct ReplayWindow {
    /// A ring of bits.
    seen: [u64; WORDS as usize],
    newest_word: u32,
}

impl Default for ReplayWindow {
    fn default() -> Self {
        Self { seen: [0; _], newest_word: 0 }
    }
}

impl ReplayWindow {
    /// True at most once for a number, and never for one that is far older than the newest.
    pub fn admit(&mut self, sequence: u32) -> bool {
        let (word, bit) = (sequence / u64::BITS, 1 << (sequence % u64::BITS));
        if word + WORDS <= self.newest_word {
            return false;
        }
        for reused in (self.newest_word + 1..=word).take(WORDS as usize) {
            self.seen[(reused % WORDS) as usize] = 0;
        }
        self.newest_word = self.newest_word.max(word);
        let seen = &mut self.seen[(word % WORDS) as usize];
        std::mem::replace(seen, *seen | bit) & bit == 0
    }
}
