//! Finds the registers of a thread that has faulted.

use std::sync::OnceLock;

use sk_sys::fault_log::{FaultLog, Registers};

use crate::table::{Page, addresses_of};

/// Other threads may have faulted on a CPU since the one that we look for.
const OLDEST_FAULT: usize = 4;

/// One for each of the job's CPUs. If the kernel allows none, the job does without scouts.
#[derive(Default)]
pub struct FaultLogs(OnceLock<Vec<FaultLog>>);

impl FaultLogs {
    pub fn start(&self, cpus: &[usize]) {
        self.0.get_or_init(|| cpus.iter().map_while(|&cpu| FaultLog::open(cpu).ok()).collect());
    }

    /// There are none for a fault in a system call.
    pub fn registers(&self, page: Page) -> Option<Registers> {
        let (logs, addresses) = (self.0.get()?, addresses_of(&(page..page + 1)));
        (0..OLDEST_FAULT).find_map(|age| logs.iter().find_map(|log| log.registers(age, &addresses)))
    }
}
