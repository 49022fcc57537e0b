//! `splitkernel down`

use anyhow::Result;

use crate::host::Host;
use crate::rack::Rack;

pub fn execute(rack: &Rack) -> Result<()> {
    if !Host::was_used(rack) {
        return Ok(());
    }
    Host::lock(rack)?.stop_all()
}
