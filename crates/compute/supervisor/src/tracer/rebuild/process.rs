//! Turns a member of the family into the process that it was, but for its threads' own state.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use libc::*;
use sk_manifest::{
    Backing, Descriptor, FileIndex, FileKind, Live, Lock, LockKind, Manifest, Reader, Watch, timer_of,
};

use super::family::Family;
use super::stash::Stash;
use super::thread::{self, TILE_DATA};
use super::timers;
use crate::addresses::pages_touched;
use crate::batch::{Batch, Caller};
use crate::filter::later;
use crate::inject::{Borrowed, Position};
use crate::job::Job;
use crate::paged::{MOST_ARGUMENT_BYTES, Paged, is_ordinary};
use crate::sizes::Subject;
use crate::stops::Stops;
use crate::timers::Timers;
use crate::tracer::ignored_signals::WATCH_TIME;
use crate::tracer::tracees::{Light, Memory, Tracees};
use crate::tracer::{adoption, mapping_settings, spent_edges};

const ARCH_REQ_XCOMP_PERM: u64 = 0x1023;

pub struct Rebuilt<'a> {
    pub job: &'a Job,
    pub stops: &'a mut Stops,
    pub tracees: &'a mut Tracees,
    pub manifest: &'a Manifest,
    pub stash: &'a Stash,
    pub family: &'a Family,
    pub live: &'a Live,
}

impl Rebuilt<'_> {
    /// Unless it is light, its page table comes next in `from`.
    pub fn rebuild(&mut self, from: &mut Reader, filled_epolls: &mut HashSet<FileIndex>) -> Result<()> {
        let (job, live, stash) = (self.job, self.live, self.stash);
        let paged_files = self.paged_files()?;
        self.leader()
            .call(SYS_fchdir, &[stash.inode(live.directory)])
            .context("it cannot enter its working folder")?;
        self.take_descriptors(filled_epolls)?;
        // An agent keeps the credentials of its birth.
        for saved in &live.threads {
            thread::set_credentials(&mut self.family.caller(self.stops, saved.tid), &saved.credentials)?;
        }
        self.continue_counts()?;
        let process = self.leader().tracee;
        if live.space.is_light {
            self.tracees.space_of_mut(process).memory = Memory::Light(Light::rebuilt(&live.space));
            later::add_lacking(&mut self.leader(), false)?;
        } else {
            self.adopt(from, &paged_files).context("its memory could not be paged")?;
        }
        self.restore_settings()?;
        let leader = self.tracees.task_mut(process);
        (leader.noted, leader.timers) = (live.noted, Timers::of(live, Instant::now()));
        leader.watched_until = live.is_watched.then(|| Instant::now() + WATCH_TIME);
        for mapping in
            live.space.mappings.iter().filter(|it| it.lock_flags.is_some() && it.flags & MAP_SHARED != 0)
        {
            if let Some(paged) = self.tracees.space_of_mut(process).paged_mut() {
                paged.look_up_shared_locks(job, &mapping.range)?;
            }
        }
        self.leader()
            .make(|batch| live.descriptors.iter().for_each(|descriptor| take_locks(batch, descriptor)))?;
        Ok(self.restore_limits()?)
    }

    fn leader(&mut self) -> Caller<'_> {
        self.family.caller(self.stops, self.live.threads[0].tid)
    }

    /// Our own copies of the files that the pager fills private mappings from.
    fn paged_files(&mut self) -> Result<HashMap<FileIndex, Arc<File>>> {
        let (process, mut files) = (self.leader().tracee, HashMap::new());
        for index in
            HashSet::<_>::from_iter(self.live.space.paging.parts.iter().filter_map(|part| Some(part.file?.0)))
        {
            let file = File::from(process.descriptor(self.stash.file(index) as i32)?);
            ensure!(is_ordinary(&file), "a file that it has mapped is no ordinary one");
            files.insert(index, Arc::new(file));
        }
        Ok(files)
    }

    fn take_descriptors(&mut self, filled_epolls: &mut HashSet<FileIndex>) -> io::Result<()> {
        let (live, stash, mut batch) = (self.live, self.stash, self.leader().batch());
        // Their first holder fills them. But an entry for a signalfd listens to the process that has added it.
        for file in HashSet::<_>::from_iter(live.descriptors.iter().map(|it| it.file)) {
            if let FileKind::Epoll { watches } = &self.manifest.files[file.0].kind {
                let is_first = filled_epolls.insert(file);
                let is_own = |watch: &&Watch| {
                    self.manifest
                        .signal_listeners(file, watch)
                        .next()
                        .map_or(is_first, |it| std::ptr::eq(it, live))
                };
                let process = self.leader().tracee;
                let (spent, others): (Vec<_>, Vec<_>) = (watches.iter().filter(is_own))
                    .partition(|watch| spent_edges::is_spent(watch, process, stash.file(watch.file) as i32));
                for (added, watch) in (1..).zip(spent.iter().chain(&others)) {
                    let event =
                        batch.put(&[&watch.events.to_ne_bytes()[..], &watch.data.to_ne_bytes()].concat());
                    batch.call(SYS_dup3, &[stash.file(watch.file), watch.number as u64]);
                    batch.call(
                        SYS_epoll_ctl,
                        &[stash.file(file), EPOLL_CTL_ADD as u64, watch.number as u64, event],
                    );
                    batch.call(SYS_close, &[watch.number as u64]);
                    if added == spent.len() {
                        let events = batch.reserve(2 * added);
                        batch.call(SYS_epoll_wait, &[stash.file(file), events, added as u64, 0]);
                    }
                }
            }
        }
        for &Descriptor { number, file, closes_on_exec, .. } in &live.descriptors {
            batch.call(
                SYS_dup3,
                &[stash.file(file), number as u64, if closes_on_exec { O_CLOEXEC as u64 } else { 0 }],
            );
        }
        let mut unwanted = 0;
        for kept in live.descriptors.iter().map(|it| it.number as u64).chain([1 << u32::BITS]) {
            if unwanted < kept {
                batch.call(SYS_close_range, &[unwanted, kept - 1]);
            }
            unwanted = kept + 1;
        }
        self.leader().run(batch).map(drop)
    }

    /// Has its peak, and its figures in `/proc`, go on from the saved ones.
    fn continue_counts(&mut self) -> io::Result<()> {
        let (process, Live { usage, usage_of_children, .. }) = (self.leader().tracee, self.live);
        self.job.shared_files.touches().restore(process.0 as u32, &self.live.used_shared_memory);
        let mut sizes = self.job.sizes.borrow_mut();
        sizes.peaks.carry_over(process, usage.peak_bytes, usage_of_children.peak_bytes);
        sizes.counters.carry_over_switches(process, self.live.threads[0].times);
        sizes.continue_stat(Subject::whole(process), self.live.counters, usage.times)
    }

    fn adopt(&mut self, from: &mut Reader, files: &HashMap<FileIndex, Arc<File>>) -> io::Result<()> {
        let (process, space) = (self.leader().tracee, &self.live.space);
        let paged = space.mappings.iter().filter(|it| it.backing == Backing::Anonymous { is_paged: true });
        let ranges: Vec<_> = paged.map(|mapping| mapping.range.clone()).collect();
        let mut thread = Borrowed::new(self.stops, process, Position::Trapped)?;
        let paged =
            Paged::restore(self.job, &mut thread, self.live, &ranges, from, |index| files[&index].clone())?;
        self.tracees.space_of_mut(process).memory = Memory::Paged(paged);
        adoption::show_true_size(self.job, self.tracees, &mut thread)?;
        thread.give_back().map(drop)
    }

    fn restore_settings(&mut self) -> io::Result<()> {
        let (live, mut batch) = (self.live, self.leader().batch());
        batch.call(SYS_umask, &[live.umask.into()]);
        // This drops the signal that its rebuilt zombies have sent it.
        let default = batch.reserve(4);
        batch.call(SYS_rt_sigaction, &[SIGCHLD as u64, default, 0, 8]);
        for (signal, action) in
            (1..).zip(&live.actions).filter(|(signal, _)| ![SIGKILL, SIGSTOP].contains(signal))
        {
            let action = batch.put_words(action);
            batch.call(SYS_rt_sigaction, &[signal as u64, action, 0, 8]);
        }
        for signal in live.pending.iter().filter(|it| timer_of(it).is_none()) {
            let information = batch.put_words(signal);
            batch.call(
                SYS_rt_sigqueueinfo,
                &[live.threads[0].tid as u64, signal[0] as u32 as u64, information],
            );
        }
        for (which, setting) in (0..).zip(live.interval_timers) {
            let setting =
                batch.put_words(&if which == ITIMER_REAL as u64 { kept_running(setting) } else { setting });
            batch.call(SYS_setitimer, &[which, setting]);
        }
        timers::create_all(&mut batch, live, self.manifest.clocks);
        if let Some(adjustment) = live.oom_score_adjustment {
            std::fs::write(
                format!("/proc/{}/oom_score_adj", self.leader().tracee.0),
                adjustment.to_string(),
            )?;
        }
        live.space.mappings.iter().for_each(|mapping| mapping_settings::restore(&mut batch, mapping));
        for (range, flags) in live.space.mappings.iter().filter_map(|it| Some((&it.range, it.lock_flags?))) {
            batch.call(SYS_mlock2, &[range.start, range.end - range.start, MLOCK_ONFAULT.into()]);
            // Where a page cannot be touched, this call locks the mapping and then fails, as the program's own did.
            batch.try_call(SYS_mlock2, &[range.start, range.end - range.start, flags.into()]);
        }
        // The command line and the environment are pinned too, since `/proc` shows them as empty while they are not cached.
        let [.., arguments, arguments_end, environment, environment_end] = live.space.landmarks;
        let strings = [(arguments, arguments_end), (environment, environment_end)].into_iter();
        let strings = strings.filter_map(|(start, end)| {
            pages_touched(start, end.saturating_sub(start).min(MOST_ARGUMENT_BYTES))
        });
        for pages in live.space.locked.iter().cloned().chain(strings) {
            batch.try_call(SYS_madvise, &[pages.start, pages.end - pages.start, MADV_POPULATE_READ as u64]);
        }
        for command in (0..u32::BITS).map(|bit| 1 << bit).filter(|command| live.barriers & command != 0) {
            batch.call(SYS_membarrier, &[command]);
        }
        if live.permitted_registers >> TILE_DATA & 1 == 1 {
            batch.call(SYS_arch_prctl, &[ARCH_REQ_XCOMP_PERM, TILE_DATA]);
        }
        batch.prctl(PR_SET_THP_DISABLE, &[live.huge_page_setting & 1, live.huge_page_setting & !1]);
        batch.prctl(PR_SET_DUMPABLE, &[live.is_dumpable.into()]);
        if live.noted.ptracer != 0 {
            // It fails if that process has ended, or if this kernel has no Yama, and so asks for no such permission.
            batch.try_call(SYS_prctl, &[PR_SET_PTRACER as u64, live.noted.ptracer]);
        }
        if live.is_subreaper {
            self.job.subreapers.borrow_mut().note_one();
            batch.prctl(PR_SET_CHILD_SUBREAPER, &[1]);
        }
        self.leader().run(batch).map(drop)
    }

    /// As for a new job, the node's hard limits stay, and bound the job's own.
    fn restore_limits(&mut self) -> io::Result<()> {
        let (saved, mut batch) = (self.live.limits, self.leader().batch());
        let places = saved.map(|_| batch.reserve(2));
        (0..).zip(places).for_each(|(resource, place)| _ = batch.call(SYS_getrlimit, &[resource, place]));
        let present = self.leader().run(batch)?;
        self.leader().make(|batch| {
            for ((resource, limits), place) in (0..).zip(saved).zip(places) {
                let [_, most] = present.words(place);
                let limits = batch.put_words(&limits.map(|limit| limit.min(most)));
                batch.call(SYS_setrlimit, &[resource, limits]);
            }
        })
    }
}

/// A periodic `ITIMER_REAL` shows no time left while its signal is pending. The other two show that only when they are stopped.
fn kept_running(setting: [u64; 4]) -> [u64; 4] {
    match setting {
        [seconds, fraction, 0, 0] => [seconds, fraction, seconds, fraction],
        running => running,
    }
}

fn take_locks(batch: &mut Batch, descriptor: &Descriptor) {
    for &Lock { kind, is_exclusive, start, length } in &descriptor.locks {
        let (operation, mode) = if is_exclusive { (LOCK_EX, F_WRLCK) } else { (LOCK_SH, F_RDLCK) };
        let (number, range) = (descriptor.number as u64, batch.put_words(&[mode as u64, start, length, 0]));
        match kind {
            LockKind::Flock => batch.call(SYS_flock, &[number, (operation | LOCK_NB) as u64]),
            LockKind::OfProcess => batch.call(SYS_fcntl, &[number, F_SETLK as u64, range]),
            LockKind::OfOpenFile => batch.call(SYS_fcntl, &[number, F_OFD_SETLK as u64, range]),
        };
    }
}
