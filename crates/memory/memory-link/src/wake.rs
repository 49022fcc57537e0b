//! How much must arrive before a waiting receiver is woken.

use std::io;

use sk_sys::socket::set_low_water_mark;
use sk_transport::SyncReader;

/// About one packet on loopback. Less arrives all at once anyway.
const MIN_BYTES: usize = 64 << 10;
const MAX_BYTES: usize = 1 << 20;

/// A receiver that is faster than its sender would sleep after every packet, and each waking costs more than
/// the packet did.
#[derive(Default)]
pub struct WakeThreshold(usize);

impl WakeThreshold {
    /// Call it before waiting, with the bytes that are sure to come, after a read that found none.
    pub fn expect(&mut self, reader: &SyncReader, bytes: usize) -> io::Result<()> {
        // An encrypted link may have taken in part of a record already.
        let bytes = if reader.is_encrypted() { bytes.saturating_sub(MIN_BYTES) } else { bytes };
        let bytes = if bytes > MIN_BYTES { bytes.min(MAX_BYTES) } else { 0 };
        if std::mem::replace(&mut self.0, bytes) == bytes {
            Ok(())
        } else {
            set_low_water_mark(reader, bytes)
        }
    }
}
