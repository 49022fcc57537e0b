//! The programs that run one file.

use sk_protocol::storage::DataVersion;

use super::State;

#[derive(Default)]
pub struct Runners {
    /// Each with the version that it started.
    handles: Vec<(u64, DataVersion)>,
    /// Whether the version that was run last begins as ELF.
    is_elf: Option<(DataVersion, bool)>,
}

impl Runners {
    pub fn count(&self) -> usize {
        self.handles.len()
    }

    pub fn first_version(&self) -> Option<DataVersion> {
        self.handles.first().map(|&(_, version)| version)
    }

    pub fn remove(&mut self, handle: u64) {
        self.handles.retain(|&(other, _)| other != handle);
    }

    pub fn is_elf(&self, version: DataVersion) -> Option<bool> {
        self.is_elf.filter(|&(known, _)| known == version).map(|(_, is_elf)| is_elf)
    }

    pub fn note_format(&mut self, version: DataVersion, is_elf: bool) {
        self.is_elf = Some((version, is_elf));
    }

    pub fn forget_format(&mut self) {
        self.is_elf = None;
    }
}

impl State {
    pub fn add_runner(&mut self, handle: u64) {
        self.runners.handles.push((handle, self.attributes.version));
    }

    /// Those who run a version that another node has overwritten. They share the kernel's pages with all who have the file
    /// open, so it may be given none of the new version's. The kernel itself lets nobody here write a file that runs.
    pub fn outdated_runners(&self) -> impl Iterator<Item = u64> {
        let is_outdated = |version| !self.handles.has_writer() && version < self.attributes.version;
        self.runners
            .handles
            .iter()
            .filter(move |(_, version)| is_outdated(*version))
            .map(|&(handle, _)| handle)
    }
}
