//! Until a rack's upgrade is complete, a node of the last release must be able to read any checkpoint.

use sk_protocol::version::Version;

use crate::{FileKind, Inode, Manifest, Refusal, Setting, Socket, SocketState, State};

/// Its level and its name.
const IPV6_V6ONLY: (i32, i32) = (41, 26);

impl Manifest {
    /// Leaves out the fields that a rack of this `version` may not know, or refuses if the job cannot do without one.
    pub fn reduce_for_rack(&mut self, version: Version) -> Result<(), Refusal> {
        if self.live_processes().any(|live| live.space.is_light) {
            let feature = "saving a process that could not be paged";
            version.require(crate::LIGHT_PROCESSES_SINCE, feature).map_err(Refusal::Lasting)?;
        }
        if self.files.iter().any(|file| file.next_offset.is_some()) {
            version
                .require(Version(15), "saving a job that has opened /dev/stdout")
                .map_err(Refusal::Lasting)?;
        }
        if self.live_processes().any(|live| live.space.paging.locks_future) {
            version
                .require(Version(15), "saving a process that has called `mlockall`")
                .map_err(Refusal::Lasting)?;
        }
        if self.live_processes().flat_map(|live| &live.descriptors).any(|it| it.killed_group.is_some()) {
            version.require(Version(14), "saving a step of `srun`").map_err(Refusal::Lasting)?;
        }
        let Err(refusal) = version
            .require(Version(14), "saving a restriction or permission that one of its processes has set")
        else {
            return Ok(());
        };
        let mut is_restricted = self.inodes.iter().any(|it| matches!(it, Inode::Pipe { mode: Some(_), .. }));
        (self.ipc_objects_made, self.ticks, self.script_time) = (0, None, None);
        self.image_entries.clear();
        for process in &mut self.processes {
            match &mut process.state {
                State::Zombie { peak_bytes, credentials, times, uncredited, .. } => {
                    (*peak_bytes, *credentials, times.counts, uncredited.counts) = Default::default()
                }
                State::Live(live) => {
                    (live.is_only_forked, live.oom_score_adjustment) = (false, None);
                    live.space.mappings.iter_mut().for_each(|it| (it.policy, it.label) = (None, None));
                    is_restricted |= live.noted.ptracer != 0;
                    (live.noted, live.is_watched, live.tallies) = Default::default();
                    let of_process = [&mut live.usage.times, &mut live.usage_of_children.times];
                    for times in live.threads.iter_mut().map(|thread| &mut thread.times).chain(of_process) {
                        times.counts = Default::default();
                    }
                    for setting in live.threads.iter_mut().flat_map(|thread| thread.settings.drain(..)) {
                        is_restricted |= matches!(setting, Setting::SecureBits(_) | Setting::CpuidFaults);
                    }
                }
            }
        }
        for file in &mut self.files {
            if let FileKind::Epoll { watches } = &mut file.kind {
                watches.iter_mut().for_each(|watch| watch.reported = 0);
            }
            if let FileKind::Socket(Socket { options, .. }) = &mut file.kind {
                // The last release takes this option for set whenever it is listed.
                options.retain(|it| {
                    (it.level, it.name) != IPV6_V6ONLY || it.value.iter().any(|&byte| byte != 0)
                });
            }
            if let FileKind::Socket(Socket { state: SocketState::Connected { undelivered, .. }, .. }) =
                &mut file.kind
            {
                *undelivered = 0;
            }
        }
        if is_restricted { Err(Refusal::Lasting(refusal)) } else { Ok(()) }
    }
}
