//! Switches for comparing designs, read from the environment.

use std::collections::BTreeMap;
use std::sync::LazyLock;

pub fn knob(name: &str, default: u64) -> u64 {
    static ALL: LazyLock<BTreeMap<String, u64>> = LazyLock::new(|| {
        let ours = std::env::vars().filter(|(name, _)| name.starts_with("SK_"));
        ours.filter_map(|(name, value)| Some((name, value.parse().ok()?))).collect()
    });
    ALL.get(name).copied().unwrap_or(default)
}
