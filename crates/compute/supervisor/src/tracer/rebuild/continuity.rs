//! Works out what a rebuilt job must be shown in place of what this node's kernel would tell it.

use std::collections::HashMap;
use std::io;

use rustix::fs::makedev;
use sk_manifest::{CpuTimes, FileIndex, FileKind, Inode, Manifest, Socket, State};
use sk_sys::ptrace::Tracee;

use super::family::Family;
use super::stash::Stash;
use crate::identity::{Identity, Mounts};
use crate::procfs;
use crate::resumed::{EarlierTimes, Resumed, TICK};
use crate::sizes::{Sizes, Subject};

/// No driver has this number.
const MADE_UP_MAJOR: u32 = 4095;

/// `found` has the identity on this node of each of the manifest's inodes.
pub fn plan(manifest: &Manifest, seed: Tracee, stash: &Stash, found: &[Identity]) -> io::Result<Resumed> {
    let generation = manifest.generation.wrapping_add(1);
    let mut devices = HashMap::new();
    for (inode, found) in manifest.inodes.iter().zip(found) {
        match *inode {
            Inode::Local { device, number, .. } if number == found.number => {
                _ = devices.entry(found.device).or_insert(device)
            }
            // This machine numbers the image's files differently. Under the old device, the loader could take a new
            // library for one that it has loaded.
            Inode::Local { .. } => {
                let minor = (generation % 4096) << 8 | (found.device % 251) as u32;
                devices.insert(found.device, makedev(MADE_UP_MAJOR, minor));
            }
            _ => {}
        }
    }
    let (mut numbers, mut peers) = (HashMap::new(), HashMap::new());
    for (index, file) in manifest.files.iter().enumerate() {
        let Some([device, number]) = file.identity else { continue };
        let found = Identity::of(procfs::descriptor_path(seed.0, stash.file(FileIndex(index)) as i32))?;
        devices.insert(found.device, device);
        numbers.insert([found.device, found.number], number);
        if let FileKind::Socket(Socket { peer_credentials: Some(peer), former_addresses: Some(_), .. }) =
            &file.kind
        {
            peers.insert([found.device, found.number], *peer);
        }
    }
    devices.extend(Mounts::of(seed)?.0.into_iter().zip(manifest.devices));
    devices.retain(|here, shown| here != shown);

    let threads = || {
        manifest
            .live_processes()
            .flat_map(|live| live.threads.iter().map(move |it| (it, live.threads[0].tid)))
    };
    let leaders: HashMap<_, _> = threads().map(|(thread, leader)| (thread.tid, leader)).collect();
    let mut processes = HashMap::<_, EarlierTimes>::new();
    // Parents come first.
    for process in &manifest.processes {
        let heir = process.parent.map(|thread| leaders[&thread]);
        let earlier = match process.state {
            State::Live(ref live) => {
                EarlierTimes { own: live.usage.times, children: live.usage_of_children.times, heir }
            }
            State::Zombie { times, uncredited, .. } => {
                if let Some(parent) = heir.and_then(|heir| processes.get_mut(&heir)) {
                    parent.children = parent.children + uncredited;
                }
                EarlierTimes { own: times, ..EarlierTimes::default() }
            }
        };
        processes.insert(process.pid, earlier);
    }
    let passed = procfs::clocks(seed.0)?.monotonic.saturating_sub(manifest.clocks.monotonic);
    let ticks = manifest.ticks.map(|then| then.wrapping_add(passed.div_duration_f64(TICK) as u64));
    Ok(Resumed {
        tick_offset: ticks.map_or(0, |shown| shown.wrapping_sub(sk_sys::clock::ticks())),
        generation,
        devices,
        numbers,
        peers,
        threads: threads().map(|(it, _)| (it.tid, it.times)).collect(),
        processes,
    })
}

/// Has `/proc` go on from the saved figures for threads, zombies and ended children. A live process's own have been set already.
pub fn continue_stats(
    sizes: &mut Sizes,
    manifest: &Manifest,
    family: &Family,
    resumed: &Resumed,
) -> io::Result<()> {
    for saved in &manifest.processes {
        let process = family.tracee(saved.pid);
        match &saved.state {
            State::Zombie { counters, .. } => {
                sizes.continue_stat(Subject::whole(process), *counters, CpuTimes::default())?
            }
            State::Live(live) => {
                for thread in &live.threads {
                    let subject = Subject { process, thread: Some(family.tracee(thread.tid)) };
                    sizes.continue_stat(subject, thread.counters, thread.times)?;
                }
                sizes.continue_tallies(process, live.tallies)?;
                sizes.credit_children(process, resumed.of_process(saved.pid).children);
            }
        }
    }
    Ok(())
}
