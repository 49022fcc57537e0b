//! Which CPUs share a core, a last-level cache or a NUMA node, as Linux shows it in `/sys/devices/system/cpu`.

use std::path::Path;

use sk_sys::cpus::parse_list;

pub const SYSTEM: &str = "/sys/devices/system/cpu";

/// Each part is named by the lowest CPU in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    pub core: usize,
    pub cache: usize,
    pub node: usize,
}

impl Place {
    /// Where `system` does not say, each CPU is a core, each socket has one cache and one node, and there is one socket.
    pub fn of(system: &Path, cpu: usize) -> Self {
        let folder = system.join(format!("cpu{cpu}"));
        let lowest_in =
            |list: &Path| parse_list(std::fs::read_to_string(list).ok()?.trim())?.into_iter().min();
        let numbered = |folder: &Path, prefix: &str| {
            let entries = std::fs::read_dir(folder).into_iter().flatten().flatten();
            let number = |name: &str| name.strip_prefix(prefix)?.parse::<u32>().ok();
            let found =
                entries.filter_map(|entry| Some((number(entry.file_name().to_str()?)?, entry.path())));
            found.max().map(|(_, path)| path)
        };
        let socket = lowest_in(&folder.join("topology/package_cpus_list")).unwrap_or(0);
        let last_cache = numbered(&folder.join("cache"), "index");
        Self {
            core: lowest_in(&folder.join("topology/core_cpus_list")).unwrap_or(cpu),
            cache: last_cache.and_then(|it| lowest_in(&it.join("shared_cpu_list"))).unwrap_or(socket),
            node: numbered(&folder, "node").and_then(|it| lowest_in(&it.join("cpulist"))).unwrap_or(socket),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cpus_place_is_read_from_the_kernels_lists_and_guessed_where_there_are_none() {
        let system = tempfile::tempdir().unwrap();
        for (file, list) in [
            ("cpu77/topology/core_cpus_list", "13,77"),
            ("cpu77/topology/package_cpus_list", "0-31,64-95"),
            ("cpu77/cache/index2/shared_cpu_list", "13,77"),
            ("cpu77/cache/index3/shared_cpu_list", "12-15,76-79"),
            ("cpu77/node1/cpulist", "8-15,72-79"),
            ("cpu40/topology/package_cpus_list", "32-63"),
        ] {
            let path = system.path().join(file);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, format!("{list}\n")).unwrap();
        }
        assert_eq!(Place::of(system.path(), 77), Place { core: 13, cache: 12, node: 8 });
        assert_eq!(Place::of(system.path(), 40), Place { core: 40, cache: 32, node: 32 });
    }
}
