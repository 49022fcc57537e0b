//! Our records of a paged space as a checkpoint holds them, and the adoption of a process that is being rebuilt.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsFd;
use std::sync::Arc;

use sk_manifest::{FileIndex, Live, PagedPart, Paging, Reader, Refusal};
use sk_pager::Origin;
use sk_sys::agent::{AgentResources, Source, checked};
use sk_sys::ptrace::Tracee;
use sk_sys::userfaultfd::Userfaultfd;

use super::Paged;
use super::adopt::start_agent;
use super::attachments::Attachment;
use super::heap::Heap;
use super::layout::{Layout, Traits};
use super::limits::allows_staging;
use super::unpaged::Unpaged;
use crate::addresses::ALL_ADDRESSES;
use crate::batch::Workspace;
use crate::inject::Borrowed;
use crate::job::Job;

impl Paged {
    /// `describe_file` is given each file that the pager fills a private mapping from.
    pub fn save(
        &self,
        mut describe_file: impl FnMut(&File) -> Result<FileIndex, Refusal>,
    ) -> Result<Paging, Refusal> {
        let mut parts = Vec::new();
        for (range, traits) in self.layout.within(&ALL_ADDRESSES) {
            let file = match traits.origin_at(range.start) {
                Origin::File { file, offset } => Some((describe_file(&file)?, offset)),
                Origin::Zero => None,
            };
            let Traits { wiped_on_fork, omitted_on_fork, locked, grows_down, .. } = traits;
            parts.push(PagedPart { range, file, wiped_on_fork, omitted_on_fork, locked, grows_down });
        }
        let pieces = self.attachments.within(&ALL_ADDRESSES).into_iter();
        let attachments = pieces.map(|(range, Attachment { segment, placeholder })| {
            sk_manifest::Attachment { range, segment, placeholder }
        });
        let (has_had_stacks, heap) = (self.layout.has_had_stacks(), self.heap.save());
        Ok(Paging {
            parts,
            has_had_stacks,
            heap,
            attachments: attachments.collect(),
            locks_future: self.locks_future,
        })
    }

    /// The agent's area and the anchor, which a rebuilt process gets afresh.
    pub fn agent_ranges(&self) -> [Range<u64>; 2] {
        [self.agent.mapped(), self.anchor.clone()]
    }

    /// Adopts a process whose mappings are in place. Those in `ranges` are paged, and its table comes next in `from`.
    pub fn restore(
        job: &Job,
        thread: &mut Borrowed,
        live: &Live,
        ranges: &[Range<u64>],
        from: &mut Reader,
        file: impl Fn(FileIndex) -> Arc<File>,
    ) -> io::Result<Self> {
        let saved = &live.space.paging;
        let mut layout = Layout::new(saved.has_had_stacks);
        for PagedPart { range, file: behind, wiped_on_fork, omitted_on_fork, locked, grows_down } in
            saved.parts.clone()
        {
            let plain = behind.map(|(index, offset)| Traits::of_file(file(index), offset, range.start));
            layout.insert(
                range,
                Traits { wiped_on_fork, omitted_on_fork, locked, grows_down, ..plain.unwrap_or_default() },
            );
        }

        let may_stage = [libc::RLIMIT_AS, libc::RLIMIT_DATA]
            .iter()
            .all(|&it| allows_staging(live.limits[it as usize][0]));
        let area = thread.install_agent_code()?;
        let device = Source::Device(job.userfaultfd_device.as_fd());
        let (agent, AgentResources { userfaultfd, anchor }) =
            start_agent(job, thread, area, device, may_stage)?;
        let registrar = Userfaultfd::from(userfaultfd.try_clone()?);
        let origin_at = |address| layout.at(address).map_or(Origin::Zero, |traits| traits.origin_at(address));
        let space = job.memory.restore_space(userfaultfd.into(), agent.clone(), from, origin_at)?;

        let mut paged = Self {
            layout,
            heap: Heap::restore(saved.heap),
            locks_future: saved.locks_future,
            unpaged: Unpaged::new(live.is_only_forked).into(),
            ..Self::empty(space, agent, anchor)?
        };
        for range in ranges {
            registrar.register(range.clone())?;
        }
        // A read through `/proc`, as `ps` makes of the command line, may have left zeros before the registration.
        for touched in paged.resident_within(ranges)? {
            let arguments = [touched.start, touched.end - touched.start, libc::MADV_DONTNEED as u64];
            checked(paged.call(libc::SYS_madvise, &arguments)?)?;
        }
        for sk_manifest::Attachment { range, segment, placeholder } in saved.attachments.clone() {
            paged.attachments.insert(range, Attachment { segment, placeholder });
        }
        paged.pin_locked_ranges();
        Ok(paged)
    }

    /// `tracee` is one of its threads. None may run its own code until the workspace has been removed.
    pub fn add_workspace(&self, tracee: Tracee, workspace: Workspace) -> io::Result<()> {
        workspace.install(tracee, |arguments| self.call(libc::SYS_mmap, arguments))
    }

    pub fn remove_workspace(&self, workspace: Workspace) -> io::Result<()> {
        self.unmap(&workspace.range()).map(drop)
    }
}
