//! What pages hold. One number stands for a page's contents, so that the model can keep many.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, LazyLock};

use sk_cache::table::PAGE;
use sk_protocol::page::{DigestKey, PAGE_BYTES};

/// 0 is a page of zeros.
pub type Value = u64;

/// These bits lie apart from the others, in one byte of the page, so that a write can change only a part of it.
pub const TAG: Value = 0xff << 48;
pub const TAG_OFFSET: usize = PAGE_BYTES / 2;

pub const KEY: DigestKey = DigestKey([7; 16]);
pub const FILE_PAGES: u64 = 2048;

/// The one file that programs map.
pub static FILE: LazyLock<Arc<File>> = LazyLock::new(|| {
    let (file, mut page) = (tempfile::tempfile().expect("a file can be made"), [0; PAGE_BYTES]);
    for index in 0..FILE_PAGES {
        encode(in_file(index), &mut page);
        file.write_all_at(&page, index * PAGE).expect("there is room for it");
    }
    Arc::new(file)
});

pub fn in_file(index: u64) -> Value {
    1 << 62 | index
}

pub fn encode(value: Value, page: &mut [u8]) {
    page.fill(0);
    page[TAG_OFFSET] = ((value & TAG) >> TAG.trailing_zeros()) as u8;
    let value = value & !TAG;
    page[..8].copy_from_slice(&value.to_le_bytes());
    page[PAGE_BYTES - 8..].copy_from_slice(&value.to_le_bytes());
}

pub fn decode(page: &[u8]) -> Value {
    assert_eq!(page[..8], page[PAGE_BYTES - 8..], "a page is torn");
    Value::from_le_bytes(*page.first_chunk().expect("it is a page"))
        | Value::from(page[TAG_OFFSET]) << TAG.trailing_zeros()
}
