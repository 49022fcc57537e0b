//! The size that the kernel has for a file, as far as we know.
//!
//! When a call extends a file, the kernel zeroes what it has cached beyond its old size. Against a twin those zeros would be
//! stores, so reads into the cache stop at that size. But another node's writes must reach a mapping even while the inode's lock
//! is taken, and the kernel cannot be given their size. Reads then go further, and we remember where the kernel may still be.

const PAGE_BYTES: u64 = sk_protocol::page::PAGE_BYTES as u64;

pub struct KernelSize {
    /// What the kernel has once it has taken our answers, and seldom more. Reads stop here.
    size: u64,
    /// Sizes that it may have instead, although reads have gone beyond them. Ascending, and one for each page at most.
    passed: Vec<u64>,
}

impl KernelSize {
    pub fn new(size: u64) -> Self {
        Self { size, passed: Vec::new() }
    }

    pub fn get(&self) -> u64 {
        self.size
    }

    /// Whether the kernel's file may end within a page that has been read further.
    pub fn is_in_doubt(&self) -> bool {
        self.pages_zeroed_before(u64::MAX).next().is_some()
    }

    /// Reads may go this far from now on, whether or not the kernel takes the size.
    pub fn let_grow(&mut self, size: u64) {
        if size > self.size {
            // The later of two sizes in one page stands for both.
            self.passed.pop_if(|last| *last / PAGE_BYTES == self.size / PAGE_BYTES);
            self.passed.push(std::mem::replace(&mut self.size, size));
        }
    }

    /// The kernel will have at least this size once it has the answer to a call that holds the inode's lock.
    pub fn note_extension(&mut self, end: u64) {
        let was_in_doubt = self.passed.first().is_some_and(|&first| first < end);
        self.passed.retain(|&size| size >= end);
        if was_in_doubt
            && end < self.size
            && self.passed.first().is_none_or(|next| next / PAGE_BYTES > end / PAGE_BYTES)
        {
            self.passed.insert(0, end);
        }
        self.size = self.size.max(end);
    }

    /// It will have just this size, from the answer to a `setattr`.
    pub fn note_answer(&mut self, size: u64, file_size: u64) {
        self.passed = if size < self.size.min(file_size) { vec![size] } else { Vec::new() };
        self.size = size;
    }

    /// It has been seen to have this size at most.
    pub fn note_cut(&mut self, size: u64) {
        self.passed.retain(|&passed| passed / PAGE_BYTES <= size / PAGE_BYTES);
        self.size = size;
    }

    /// The pages in which the kernel may have zeroed the file's bytes before a `write` through the cache at this offset.
    pub fn pages_zeroed_before(&self, offset: u64) -> impl Iterator<Item = u64> {
        let pages =
            self.passed.iter().filter(|size| !size.is_multiple_of(PAGE_BYTES)).map(|size| size / PAGE_BYTES);
        pages.filter(move |page| page * PAGE_BYTES < offset)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_page_in_which_the_kernels_file_may_end_is_suspect_until_it_has_surely_grown() {
        let mut size = KernelSize::new(100);
        let suspects = |size: &KernelSize| size.pages_zeroed_before(20_000).collect::<Vec<_>>();
        [200, 5000, 9000].into_iter().for_each(|larger| size.let_grow(larger));
        assert_eq!(suspects(&size), [0, 1]);
        size.note_extension(8500);
        assert_eq!(suspects(&size), [2]);
        size.note_answer(9000, 9000);
        assert!(!size.is_in_doubt());
    }
}
