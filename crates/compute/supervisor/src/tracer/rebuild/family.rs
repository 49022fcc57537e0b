//! Makes the job's processes and threads, with their old pids, parents, sessions and groups.
//!
//! A pid is chosen by having the job's pid 1 set the namespace's counter just before an ordinary `clone`. Orphans, and
//! sessions and groups whose leaders have gone, are made by *helpers* that exit afterwards.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io;

use anyhow::{Context, Result, bail, ensure};
use libc::*;
use sk_manifest::{INIT_GROUP, INIT_SESSION, Live, Manifest, PeerCredentials, Pid, Process, State};
use sk_sys::ptrace::{Resume, Stop, Tracee};

use super::spaces::Spaces;
use super::stash::Stash;
use super::thread::set_credentials;
use crate::addresses::overlap;
use crate::batch::{Caller, Workspace};
use crate::inject::syscall_instruction_in_vdso;
use crate::job::Job;
use crate::stops::Stops;
use crate::tracer::tracees::{Task, Tracees, Traps};
use crate::tracer::traps;
use crate::{loader, procfs};

/// Pid 1 has a second thread below it.
const FIRST_HELPER: Pid = 3;
const AS_THREAD: i32 = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD | CLONE_SYSVSEM;
/// What a program needs to get as far as its first instruction.
const LEAST_STACK_BYTES: u64 = 1 << 20;

/// Each thread, by its pid in the job, with the workspace of its process.
pub struct Family(HashMap<Pid, (Tracee, Workspace)>);

struct Builder<'a> {
    job: &'a Job,
    stops: &'a mut Stops,
    tracees: &'a mut Tracees,
    family: Family,
    /// Each with the thread that forked it.
    helpers: Vec<(Pid, Pid)>,
    /// The processes whose parents have yet to be told that they were continued.
    continued: HashSet<Pid>,
}

/// Lets the seed run until it tries to execute a program.
pub fn await_seed<'a>(
    job: &Job,
    stops: &'a mut Stops,
    seed: Tracee,
    manifest: &Manifest,
) -> Result<Caller<'a>> {
    let mut caller =
        Caller { stops, tracee: seed, workspace: workspace_for(seed, manifest.processes[0].live())? };
    caller.wait_for(Resume::Freely, Stop::Trapped)?;
    while traps::entry(job, seed)?.orig_rax as i64 != SYS_execve {
        caller.run_until(Resume::Freely, Stop::Trapped)?;
    }
    seed.set_blocked_signals(u64::MAX)?;
    caller.install_workspace(syscall_instruction_in_vdso(caller.tracee)?)?;
    let most = procfs::Limits::of(seed.0)?.get("Max open files")?.maximum.unwrap_or(u64::MAX);
    caller.make(|batch| {
        let limit = batch.put_words(&[most, most]);
        batch.call(SYS_setrlimit, &[RLIMIT_NOFILE.into(), limit]);
        // The leader of a group could not begin a session.
        batch.call(SYS_setpgid, &[0, INIT_GROUP as u64]);
    })?;
    Ok(caller)
}

fn workspace_for(tracee: Tracee, saved: Option<&Live>) -> io::Result<Workspace> {
    let (present, coming) =
        (procfs::mappings(tracee.0)?, saved.into_iter().flat_map(|live| &live.space.mappings));
    Workspace::outside(present.iter().map(|it| &it.range).chain(coming.map(|it| &it.range)))
}

impl Family {
    pub fn grow(
        job: &Job,
        stops: &mut Stops,
        tracees: &mut Tracees,
        manifest: &Manifest,
        stash: &Stash,
        spaces: &mut Spaces,
        seed: (Tracee, Workspace),
    ) -> Result<Self> {
        let family = Self([(manifest.processes[0].pid, seed)].into());
        let continued = manifest.live_processes().flat_map(|live| live.continued_children.clone()).collect();
        let mut builder = Builder { job, stops, tracees, family, helpers: Vec::new(), continued };
        builder.fork_all(&manifest.processes, stash, spaces)?;
        builder.join_groups(&manifest.processes)?;
        builder.listen_again(manifest, stash)?;
        while !builder.helpers.is_empty() {
            builder.end_last_helper()?;
        }
        for process in &manifest.processes {
            if let State::Zombie { status, name, peak_bytes, credentials, .. } = &process.state {
                job.sizes.borrow_mut().peaks.carry_over(builder.family.tracee(process.pid), *peak_bytes, 0);
                credentials
                    .iter()
                    .try_for_each(|it| set_credentials(&mut builder.caller(process.pid), it))?;
                builder.caller(process.pid).make(|batch| {
                    let name = batch.put(name.to_bytes_with_nul());
                    batch.prctl(PR_SET_NAME, &[name]);
                    batch.prctl(PR_SET_DUMPABLE, &[0]);
                })?;
                builder.end(process.pid, *status)?;
            }
        }
        job.pids.borrow_mut().take_new_range()?;
        Ok(builder.family)
    }

    pub fn tracee(&self, thread: Pid) -> Tracee {
        self.0[&thread].0
    }

    pub fn caller<'a>(&self, stops: &'a mut Stops, thread: Pid) -> Caller<'a> {
        let (tracee, workspace) = self.0[&thread];
        Caller { stops, tracee, workspace }
    }
}

impl Builder<'_> {
    fn caller(&mut self, thread: Pid) -> Caller<'_> {
        self.family.caller(self.stops, thread)
    }

    fn fork_all(&mut self, processes: &[Process], stash: &Stash, spaces: &mut Spaces) -> Result<()> {
        let first = processes[0].pid;
        ensure!(
            self.job.pids.borrow().own_pid(self.family.0[&first].0)? == first,
            "its first process has another pid"
        );
        // The session from which an orphan must be forked.
        let origin = |it: &Process| {
            (it.parent.is_none() && it.pid != first).then_some(if it.session == it.pid {
                INIT_SESSION
            } else {
                it.session
            })
        };
        let has_orphans = |session| processes.iter().any(|process| origin(process) == Some(session));
        let mut foster_parents = HashMap::new();
        for session in processes.iter().filter_map(origin) {
            if !foster_parents.contains_key(&session) && processes.iter().all(|it| it.pid != session) {
                let helper = self.fork_helper(first, Some(session).filter(|&it| it != INIT_SESSION))?;
                if session != INIT_SESSION {
                    self.caller(helper).call(SYS_setsid, &[])?;
                }
                foster_parents.insert(session, helper);
            }
        }

        let mut waiting: Vec<_> = processes.iter().collect();
        // By thread: its own process, and the child that it has last forked without an `execve`.
        let (mut owners, mut last_children) = (HashMap::<Pid, &Process>::new(), HashMap::new());
        while !waiting.is_empty() {
            let parent_of = |it: &Process| match origin(it) {
                Some(session) => foster_parents.get(&session).copied(),
                None => it.parent.or(Some(first)).filter(|parent| self.family.0.contains_key(parent)),
            };
            let Some((place, parent)) =
                waiting.iter().enumerate().find_map(|(place, it)| Some((place, parent_of(it)?)))
            else {
                bail!("an orphan's session has a leader that descends from it");
            };
            let process @ &Process { pid, session, .. } = waiting.remove(place);
            let only_forked = process.live().filter(|live| live.is_only_forked && pid != first);
            let relatives = [last_children.get(&parent), process.parent.and(owners.get(&parent))];
            let model = only_forked
                .and_then(|_| relatives.into_iter().flatten().copied().find(|it| self.can_fork(it, process)));
            if let Some(model) = model {
                match model.live().is_some_and(|it| it.threads.iter().any(|thread| thread.tid == parent)) {
                    true => self.fork(parent, pid, SIGCHLD)?,
                    false => self.fork_for(parent, model.pid, pid, CLONE_PARENT)?,
                }
            } else if let Some(live) = only_forked {
                self.fork_with_program(parent, pid, live, stash)?;
            } else if pid != first {
                self.fork(parent, pid, SIGCHLD)?;
            }
            if session == pid {
                self.caller(pid).call(SYS_setsid, &[])?;
                if has_orphans(session) {
                    foster_parents.insert(session, self.fork_helper(pid, None)?);
                }
            }
            let Some(live) = process.live() else { continue };
            self.continue_again(pid)?;
            if only_forked.is_none() {
                self.execute(pid, live, stash)
                    .with_context(|| format!("process {pid} cannot execute its program"))?;
            } else {
                last_children.insert(parent, process);
            }
            spaces
                .lay_out(self.job, &mut self.caller(pid), live, model.and_then(Process::live))
                .with_context(|| format!("cannot rebuild process {pid}"))?;
            owners.extend(live.threads.iter().map(|thread| (thread.tid, process)));
            live.threads[1..].iter().try_for_each(|thread| self.fork(pid, thread.tid, AS_THREAD))?;
        }
        Ok(())
    }

    /// Whether a copy of the `model` has the program and the session that the `process` needs, and room for its mappings.
    fn can_fork(&self, model: &Process, process: &Process) -> bool {
        let workspace = self.family.0[&model.pid].1.range();
        model.live().zip(process.live()).is_some_and(|(its, own)| {
            its.program == own.program
                && [model.session, process.pid].contains(&process.session)
                && own.space.mappings.iter().all(|it| overlap(&it.range, &workspace).is_none())
        })
    }

    /// A parent may change its child's group only until that has called `execve`. So a helper does, and then forks a sibling.
    fn fork_with_program(&mut self, parent: Pid, pid: Pid, live: &Live, stash: &Stash) -> Result<()> {
        // The sibling inherits the signal that announces its end.
        let helper = self.add_helper(parent, None);
        self.fork(parent, helper, SIGCHLD)?;
        self.execute(helper, live, stash)
            .with_context(|| format!("process {pid} cannot execute its program"))?;
        self.fork_for(parent, helper, pid, CLONE_PARENT)?;
        self.end_last_helper()
    }

    fn continue_again(&mut self, pid: Pid) -> Result<()> {
        if self.continued.contains(&pid) {
            self.caller(pid).make(|batch| {
                batch.call(SYS_kill, &[pid as u64, SIGSTOP as u64]);
                batch.call(SYS_kill, &[pid as u64, SIGCONT as u64]);
                // This drops the signal, which is blocked.
                let default = batch.reserve(4);
                batch.call(SYS_rt_sigaction, &[SIGCONT as u64, default, 0, 8]);
            })?;
        }
        Ok(())
    }

    /// Executing the old program names it in `/proc`, which would otherwise take a privilege, and leaves nothing of pid 1's memory.
    fn execute(&mut self, pid: Pid, live: &Live, stash: &Stash) -> Result<()> {
        let job = self.job;
        let mut caller = self.caller(pid);
        let most = procfs::Limits::of(caller.tracee.0)?.get("Max stack size")?.maximum.unwrap_or(u64::MAX);
        let mut batch = caller.batch();
        // The kernel leaves room for a stack of this size when it decides where new mappings will go.
        let stack =
            batch.put_words(&[live.limits[RLIMIT_STACK as usize][0].max(LEAST_STACK_BYTES).min(most), most]);
        let empty = batch.reserve(1);
        let arguments = batch.put_words(&[empty, 0]);
        batch.call(SYS_setrlimit, &[RLIMIT_STACK.into(), stack]);
        if let Some(rseq) = loader::Rseq::of(caller.tracee)? {
            batch.call(SYS_rseq, &rseq.arguments_to_end());
        }
        caller.run(batch)?;
        caller.swap_call(
            SYS_execveat,
            &[stash.inode(live.program), empty, arguments, empty, AT_EMPTY_PATH as u64],
        )?;
        loader::run_exec(job, &mut caller)?;
        caller.workspace = workspace_for(caller.tracee, Some(live))?;
        caller.install_workspace(syscall_instruction_in_vdso(caller.tracee)?)?;
        let member = (caller.tracee, caller.workspace);
        self.family.0.insert(pid, member);
        Ok(())
    }

    fn join_groups(&mut self, processes: &[Process]) -> Result<()> {
        // A session's leader has made the group of that number already.
        let groups = processes.iter().filter(|it| ![INIT_GROUP, it.session].contains(&it.group));
        let members: BTreeMap<_, _> = groups.map(|process| (process.group, process.pid)).collect();
        for (&group, &member) in &members {
            if !self.family.0.contains_key(&group) {
                self.fork_helper(member, Some(group))?;
            }
            self.caller(group).call(SYS_setpgid, &[])?;
        }
        // A founder may have left its group, and must stay until the others have joined.
        let mut joiners: Vec<_> = processes.iter().filter(|it| it.session != it.pid).collect();
        joiners.sort_by_key(|process| members.contains_key(&process.pid));
        for process in joiners {
            self.caller(process.pid).call(SYS_setpgid, &[0, process.group as u64])?;
        }
        Ok(())
    }

    /// A Unix socket tells its clients of the process that has last called `listen` on it.
    fn listen_again(&mut self, manifest: &Manifest, stash: &Stash) -> Result<()> {
        for (file, backlog, PeerCredentials { pid, user, group }) in manifest.listeners() {
            if !self.family.0.contains_key(&pid) {
                self.fork_helper(manifest.processes[0].pid, Some(pid))?;
            }
            let mut caller = self.caller(pid);
            let (own_user, own_group) = (caller.call(SYS_geteuid, &[])?, caller.call(SYS_getegid, &[])?);
            caller.make(|batch| {
                batch.call(SYS_setresgid, &[u64::MAX, group.into(), u64::MAX]);
                batch.call(SYS_setresuid, &[u64::MAX, user.into(), u64::MAX]);
                batch.call(SYS_listen, &[stash.file(file), backlog.into()]);
                batch.call(SYS_setresuid, &[u64::MAX, own_user, u64::MAX]);
                batch.call(SYS_setresgid, &[u64::MAX, own_group, u64::MAX]);
            })?;
        }
        Ok(())
    }

    fn fork_helper(&mut self, parent: Pid, pid: Option<Pid>) -> Result<Pid> {
        let pid = self.add_helper(parent, pid);
        self.fork(parent, pid, 0).map(|()| pid)
    }

    fn add_helper(&mut self, parent: Pid, pid: Option<Pid>) -> Pid {
        let pid = pid.unwrap_or(FIRST_HELPER + self.helpers.len() as Pid);
        self.helpers.push((pid, parent));
        pid
    }

    fn end_last_helper(&mut self) -> Result<()> {
        let (helper, parent) = self.helpers.pop().expect("there is one");
        self.end(helper, 0)?;
        Ok(self.caller(parent).call(SYS_wait4, &[helper as u64, 0, __WALL as u64]).map(drop)?)
    }

    fn fork(&mut self, parent: Pid, pid: Pid, flags: i32) -> Result<()> {
        self.fork_for(parent, parent, pid, flags)
    }

    /// The thread `forker` makes the call, whose `flags` give the child this `parent`.
    fn fork_for(&mut self, parent: Pid, forker: Pid, pid: Pid, flags: i32) -> Result<()> {
        self.job.pids.borrow().choose_next(pid)?;
        let creator = self.family.tracee(parent);
        let mut caller = self.caller(forker);
        caller.reach_trap()?;
        caller.swap_call(SYS_clone, &[flags as u64, 0])?;
        caller.run_until(Resume::ToSyscall, Stop::Cloned)?;
        let (workspace, child) = (caller.workspace, caller.tracee.event_subject()?);
        if flags == AS_THREAD {
            self.tracees.add(child, Task::new(creator, self.tracees.task(creator).space));
        } else {
            self.tracees.add_light_process(child, Traps::All);
            self.job.sizes.borrow_mut().peaks.note_birth(self.tracees.task(creator).process, child, pid);
        }
        self.job
            .shared_files
            .touches()
            .note_thread(child.0 as u32, self.tracees.task(child).process.0 as u32);
        self.tracees.task_mut(child).creator = Some(creator);
        self.family.0.insert(pid, (child, workspace));
        self.caller(forker).finish_call()?;
        self.caller(pid).wait_for(Resume::Freely, Stop::Paused { job_control: false })?;
        ensure!(self.job.pids.borrow().own_pid(child)? == pid, "pid {pid} is taken");
        Ok(())
    }

    /// Has a process of one thread end with this `status`, and leaves it for its parent.
    fn end(&mut self, pid: Pid, status: i32) -> Result<()> {
        let mut caller = self.caller(pid);
        caller.reach_trap()?;
        if WIFSIGNALED(status) {
            let signal = WTERMSIG(status);
            caller.swap_call(SYS_kill, &[pid as u64, signal as u64])?;
            caller.tracee.set_blocked_signals(!procfs::signal_set([signal]))?;
        } else {
            caller.swap_call(SYS_exit_group, &[WEXITSTATUS(status) as u64])?;
        }
        let (tracee, mut signal) = (caller.tracee, 0);
        loop {
            tracee.resume(Resume::Freely, std::mem::take(&mut signal))?;
            match self.stops.next_of(tracee)? {
                Stop::Dead => break,
                Stop::Signal(fatal) => signal = fatal,
                _ => {}
            }
        }
        tracee.reap();
        self.tracees.remove(tracee);
        self.job.sizes.borrow_mut().peaks.note_death(tracee);
        Ok(())
    }
}
