//! A keyed 128-bit checksum of a page, as fast as the processor allows.
//!
//! It is the inner product of the page and the key in GF(2^128): GMAC's arithmetic, with the powers worked out beforehand.

use std::arch::asm;
use std::arch::x86_64::{
    __m128i, __m512i, _mm_clmulepi64_si128, _mm_cvtsi64_si128, _mm_set_epi64x, _mm_setzero_si128,
    _mm_slli_si128, _mm_xor_si128, _mm512_clmulepi64_epi128, _mm512_loadu_epi64, _mm512_setzero_si512,
    _mm512_xor_si512,
};

use crate::pages::{PAGE_WORDS, Page};

pub type Digest = [u64; 2];

#[repr(C, align(64))]
pub struct Key {
    for_words: [[u64; 8]; PAGE_WORDS / 8],
    for_number: [u64; 2],
    is_wide: bool,
}

impl Key {
    pub fn new(mut random: impl FnMut() -> u64) -> Self {
        assert!(is_x86_feature_detected!("pclmulqdq"), "this processor cannot multiply without carries");
        Self {
            for_words: std::array::from_fn(|_| std::array::from_fn(|_| random())),
            for_number: [random(), random()],
            is_wide: is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("vpclmulqdq"),
        }
    }

    /// The page's number goes in too, so that one page cannot pass for another.
    pub fn digest(&self, page: &Page, number: u32) -> Digest {
        // SAFETY: `new` has found the features that each function needs.
        unsafe { self.reduce(if self.is_wide { self.wide(page) } else { self.narrow(page) }, number) }
    }

    /// The low, middle and high parts of the sum of products.
    #[target_feature(enable = "avx512f,vpclmulqdq")]
    fn wide(&self, page: &Page) -> [__m128i; 3] {
        let [mut low, mut middle, mut high] = [_mm512_setzero_si512(); 3];
        for (words, key) in page.0.as_chunks::<8>().0.iter().zip(&self.for_words) {
            let data: __m512i;
            // SAFETY: it reads 64 bytes of atomics, as eight relaxed loads would.
            unsafe {
                asm!("vmovdqu64 {}, [{}]", out(zmm_reg) data, in(reg) words, options(pure, readonly, nostack));
            }
            // SAFETY: this part of the key has 64 bytes.
            let key = unsafe { _mm512_loadu_epi64(key.as_ptr().cast()) };
            low = _mm512_xor_si512(low, _mm512_clmulepi64_epi128::<0x00>(data, key));
            middle = _mm512_xor_si512(middle, _mm512_clmulepi64_epi128::<0x01>(data, key));
            middle = _mm512_xor_si512(middle, _mm512_clmulepi64_epi128::<0x10>(data, key));
            high = _mm512_xor_si512(high, _mm512_clmulepi64_epi128::<0x11>(data, key));
        }
        [low, middle, high].map(|sum| {
            // SAFETY: both types are 64 bytes of integers.
            let [a, b, c, d] = unsafe { std::mem::transmute::<__m512i, [__m128i; 4]>(sum) };
            _mm_xor_si128(_mm_xor_si128(a, b), _mm_xor_si128(c, d))
        })
    }

    #[target_feature(enable = "pclmulqdq")]
    fn narrow(&self, page: &Page) -> [__m128i; 3] {
        let mut sums = [_mm_setzero_si128(); 3];
        for (words, &key) in page.0.as_chunks::<2>().0.iter().zip(self.for_words.as_flattened().as_chunks().0)
        {
            let data;
            // SAFETY: it reads 16 bytes of atomics, as two relaxed loads would.
            unsafe {
                asm!("movdqu {}, [{}]", out(xmm_reg) data, in(reg) words, options(pure, readonly, nostack));
            }
            sums = add_product(sums, data, key);
        }
        sums
    }

    #[target_feature(enable = "pclmulqdq")]
    fn reduce(&self, sums: [__m128i; 3], number: u32) -> Digest {
        let [low, middle, high] = add_product(sums, _mm_cvtsi64_si128(number.into()), self.for_number);
        let modulus = _mm_cvtsi64_si128(0x87);
        let fold = |upper, lower| {
            let carried =
                _mm_xor_si128(_mm_clmulepi64_si128::<0x01>(upper, modulus), _mm_slli_si128::<8>(upper));
            _mm_xor_si128(lower, carried)
        };
        // SAFETY: both types are 16 bytes of integers.
        unsafe { std::mem::transmute::<__m128i, Digest>(fold(fold(high, middle), low)) }
    }
}

#[target_feature(enable = "pclmulqdq")]
fn add_product([low, middle, high]: [__m128i; 3], data: __m128i, key: [u64; 2]) -> [__m128i; 3] {
    let key = _mm_set_epi64x(key[1] as i64, key[0] as i64);
    let crossed =
        _mm_xor_si128(_mm_clmulepi64_si128::<0x01>(data, key), _mm_clmulepi64_si128::<0x10>(data, key));
    [
        _mm_xor_si128(low, _mm_clmulepi64_si128::<0x00>(data, key)),
        _mm_xor_si128(middle, crossed),
        _mm_xor_si128(high, _mm_clmulepi64_si128::<0x11>(data, key)),
    ]
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::hash::{BuildHasher, RandomState};
    use std::sync::atomic::Ordering::Relaxed;

    use super::*;

    #[test]
    fn every_bit_of_a_page_and_its_number_change_the_digest_at_either_width() {
        let key = Key::new(|| RandomState::new().hash_one(0));
        let (narrow, page) =
            (Key { is_wide: false, ..key }, &crate::pages::private::<Page>(1, false).unwrap()[0]);
        let mut seen = BTreeSet::from([key.digest(page, 0)]);
        assert!(seen.insert(key.digest(page, 1)));
        for (word, bit) in page.0.iter().flat_map(|word| (0..64).map(move |bit| (word, bit))) {
            word.fetch_xor(1 << bit, Relaxed);
            assert_eq!(key.digest(page, 1), narrow.digest(page, 1));
            assert!(seen.insert(key.digest(page, 1)));
        }
    }
}
