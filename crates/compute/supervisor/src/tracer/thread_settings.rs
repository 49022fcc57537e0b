//! Reads and restores the rarer settings of a thread.

use std::io;

use libc::*;
use sk_manifest::Setting;

use crate::batch::{Batch, Caller};

const ARCH_GET_CPUID: u64 = 0x1011;
const ARCH_SET_CPUID: u64 = 0x1012;
const IOPRIO_WHO_PROCESS: u64 = 1;
/// `SECBIT_KEEP_CAPS` is saved by itself, and no job has the right to change the others below these.
const UNPRIVILEGED_SECURE_BITS: u64 = !0xff;
/// Store bypass, indirect branches and the flush of the L1 cache, each with its default.
const SPECULATION_FEATURES: [(u64, u32); 3] =
    [(0, PR_SPEC_ENABLE), (1, PR_SPEC_ENABLE), (2, PR_SPEC_DISABLE)];
/// The kernel wants one more than the bits in a mask of NUMA nodes.
pub const NODE_MASK_LENGTH: u64 = u64::BITS as u64 + 1;

pub fn ask(caller: &mut Caller) -> io::Result<Vec<Setting>> {
    let mut batch = caller.batch();
    let [secure, errors] = [PR_GET_SECUREBITS, PR_MCE_KILL_GET].map(|option| batch.prctl(option, &[]));
    let speculation =
        SPECULATION_FEATURES.map(|(it, _)| batch.try_call(SYS_prctl, &[PR_GET_SPECULATION_CTRL as u64, it]));
    let cpuid = batch.call(SYS_arch_prctl, &[ARCH_GET_CPUID]);
    let priority = batch.try_call(SYS_ioprio_get, &[IOPRIO_WHO_PROCESS]);
    let [mode, nodes] = [1, 1].map(|words| batch.reserve(words));
    batch.try_call(SYS_get_mempolicy, &[mode, nodes, NODE_MASK_LENGTH]);
    let results = caller.run(batch)?;

    let [secure, errors, cpuid, priority] = [secure, errors, cpuid, priority].map(|it| results.value(it));
    let (secure, [mode], [nodes]) =
        (secure & UNPRIVILEGED_SECURE_BITS, results.words(mode), results.words(nodes));
    let speculation = SPECULATION_FEATURES.into_iter().zip(speculation).map(|((feature, default), call)| {
        let (state, is_settable) =
            (results.value(call) as u32 & !PR_SPEC_PRCTL, results.value(call) as u32 & PR_SPEC_PRCTL != 0);
        (is_settable && state != default).then_some(Setting::Speculation { feature, control: state.into() })
    });
    let others = [
        (secure != 0).then_some(Setting::SecureBits(secure)),
        (errors != PR_MCE_KILL_DEFAULT as u64).then_some(Setting::MemoryErrorPolicy(errors)),
        (cpuid == 0).then_some(Setting::CpuidFaults),
        (priority != 0).then_some(Setting::IoPriority(priority)),
        (mode != MPOL_DEFAULT as u64).then_some(Setting::MemoryPolicy { mode, nodes }),
    ];
    Ok(others.into_iter().chain(speculation).flatten().collect())
}

pub fn restore(batch: &mut Batch, setting: Setting) {
    match setting {
        Setting::SecureBits(bits) => batch.prctl(PR_SET_SECUREBITS, &[bits]),
        Setting::MemoryErrorPolicy(policy) => batch.prctl(PR_MCE_KILL, &[PR_MCE_KILL_SET as u64, policy]),
        Setting::Speculation { feature, control } => {
            batch.prctl(PR_SET_SPECULATION_CTRL, &[feature, control])
        }
        Setting::CpuidFaults => batch.call(SYS_arch_prctl, &[ARCH_SET_CPUID, 0]),
        // The last two fail for a class that only the old node gave its jobs, or for NUMA nodes that this machine lacks.
        Setting::IoPriority(priority) => batch.try_call(SYS_ioprio_set, &[IOPRIO_WHO_PROCESS, 0, priority]),
        Setting::MemoryPolicy { mode, nodes } => {
            let nodes = batch.put_words(&[nodes]);
            batch.try_call(SYS_set_mempolicy, &[mode, nodes, NODE_MASK_LENGTH])
        }
    };
}
