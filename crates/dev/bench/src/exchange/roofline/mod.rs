//! A bare pager that shows how fast this machine can exchange pages at all.
//!
//! The job, the pager and two memory nodes are separate processes, and pages travel over 127.0.0.1. A quarter of the job's
//! memory is local. Both nodes have a changed page before it may be fetched again, and a checksum guards every journey.
//! The pager knows the future of all loads but `chase`, and has no authentication, failures, forks or policy.
//!
//! Each of the job's threads has a *lane*: a part of the memory to evict from, a poller, an agent and sockets.
//! Of the product's code it uses only the two ways of hearing of a fault, so a slower product does not slow it.

mod board;
mod evictor;
mod fetcher;
mod job;
mod links;
mod node;
mod plan;
mod poller;
mod table;

use std::process::Command;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Signal, WaitOptions, getpid, getppid, set_parent_process_death_signal, wait};
use sk_protocol::size::{ByteSize, MIB};

use self::board::{Board, Stage};
use self::links::Links;
use self::plan::Plan;
use super::load::{Figures, Load, Order};
use crate::harness::rack::output_of;

/// With less, a lane's cache would not hold four huge pages.
const LEAST_BYTES_A_LANE: u64 = 32 * MIB;
/// A run that touches no page for this long has hung.
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub struct Setting {
    #[arg(long)]
    pub load: Load,
    #[arg(long)]
    pub threads: usize,
    #[arg(long, default_value = "1G")]
    pub size: ByteSize,
    #[arg(long, default_value_t = 2.0)]
    pub seconds: f64,
    /// For the job and the pager. A CPU that is named twice does the work of two
    #[arg(long, required = true, value_delimiter = ',')]
    pub job_cpus: Vec<usize>,
    #[arg(long, required = true, value_delimiter = ',')]
    pub node_cpus: Vec<usize>,
}

impl Setting {
    /// A pager that knows the future can use every CPU however few threads its job has, so a walk gets a lane for each.
    fn lanes(&self) -> usize {
        if self.load.order() == Order::Chase { self.threads } else { self.threads.max(self.job_cpus.len()) }
    }

    pub fn check(&self) -> Result<()> {
        ensure!(self.threads > 0, "--threads must be at least 1");
        ensure!(Duration::try_from_secs_f64(self.seconds).is_ok(), "--seconds must be a length of time");
        let least = ByteSize(LEAST_BYTES_A_LANE.saturating_mul(self.lanes() as u64));
        ensure!(
            self.size.0 >= least.0,
            "for so many threads and CPUs the roofline needs a --size of {least}: raise it, or give --no-roofline"
        );
        Ok(())
    }
}

/// Runs the pager as a process of its own, since it forks and never frees its memory.
pub fn measure(setting: &Setting) -> Result<Figures> {
    let Setting { load, threads, size: ByteSize(size), seconds, job_cpus, node_cpus } = setting;
    let mut pager = Command::new(std::env::current_exe()?);
    pager.args(
        format!("roofline --load {load} --threads {threads} --size {size} --seconds {seconds}").split(' '),
    );
    pager.args(job_cpus.iter().map(|cpu| format!("--job-cpus={cpu}")));
    pager.args(node_cpus.iter().map(|cpu| format!("--node-cpus={cpu}")));
    Ok(serde_json::from_str(&output_of(&mut pager).context("the roofline failed")?)?)
}

/// The pager's process. It prints its [`Figures`] once the job and both nodes have found every byte right.
pub fn run(setting: Setting) -> Result<()> {
    setting.check()?;
    set_parent_process_death_signal(Some(Signal::KILL))?;
    sk_sys::cpus::confine_to(setting.node_cpus.iter().copied())?;
    let plan = Plan::new(&setting);
    let links = (0..plan.lanes).map(|_| Links::new(&plan)).collect::<Result<_>>()?;
    let board: &Board = Box::leak(Box::new(Board::new(plan, links)?));
    let plan = &board.plan;
    for number in 0..2 {
        start_process(|| node::run(board, number))?;
    }
    let job = start_process(|| job::run(board))?;
    let all_ready = |count| move || board.ready.load(Acquire) == count;
    watch_until(board, all_ready(plan.servers + plan.lanes))?;
    let threads = poller::start(board, job)?;
    watch_until(board, all_ready(plan.servers + 2 * plan.lanes))?;

    board.enter(Stage::Running);
    // By then the cache is full, and its pages are of all ages.
    let warm_up = if plan.is_chase { plan.pages() * 3 / 8 } else { plan.pages() * 5 / 4 };
    watch_until(board, || board.fetched() >= warm_up as u64)?;
    let (start, touches, fetched) = (Instant::now(), board.touches(), board.fetched());
    std::thread::sleep(Duration::from_secs_f64(setting.seconds));
    let figures = Figures {
        touches: (board.touches() - touches) as f64,
        fetched: (board.fetched() - fetched) as f64,
        seconds: start.elapsed().as_secs_f64(),
        cpu_seconds: None,
    };

    board.enter(Stage::Stopping);
    watch_until(board, || threads.iter().all(|thread| thread.is_finished()))?;
    ensure!(
        board.states.iter().all(|state| state.load(Relaxed) != board::MOVING),
        "a page is still on its way"
    );
    board.enter(Stage::Checking);
    for _ in 0..3 {
        wait_until(board, has_one_ended_well)?;
    }
    println!("{}", serde_json::to_string(&figures)?);
    Ok(())
}

/// It dies with us.
fn start_process(body: impl FnOnce() -> Result<()>) -> Result<i32> {
    let pager = getpid();
    Ok(sk_test_sys::fork::fork(|| {
        plan::exit_on_error(|| {
            set_parent_process_death_signal(Some(Signal::KILL))?;
            ensure!(getppid() == Some(pager), "the pager has died");
            body()
        });
        0
    })?)
}

fn has_one_ended_well() -> Result<bool> {
    match wait(WaitOptions::NOHANG)? {
        Some((_, status)) if status.exit_status() != Some(0) => bail!("the job or a node failed: {status:?}"),
        ended => Ok(ended.is_some()),
    }
}

/// Waits, and fails if one of the other processes ends meanwhile.
fn watch_until(board: &Board, is_done: impl Fn() -> bool) -> Result<()> {
    wait_until(board, || {
        ensure!(!has_one_ended_well()?, "the job or a node ended early");
        Ok(is_done())
    })
}

fn wait_until(board: &Board, is_done: impl Fn() -> Result<bool>) -> Result<()> {
    let (mut touches, mut since) = (board.touches(), Instant::now());
    while !is_done()? {
        if board.touches() != touches {
            (touches, since) = (board.touches(), Instant::now());
        }
        ensure!(since.elapsed() < PATIENCE, "nothing has happened for {PATIENCE:?}");
        std::thread::sleep(Duration::from_millis(10));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lone_thread_that_can_be_foreseen_is_compared_with_a_pager_on_every_cpu() {
        let lanes = |load, threads| {
            let (job_cpus, node_cpus) = (vec![0, 1, 2, 3], vec![4]);
            Setting { load, threads, size: ByteSize(1 << 30), seconds: 1.0, job_cpus, node_cpus }.lanes()
        };
        assert_eq!([lanes(Load::Scattered, 1), lanes(Load::Dense, 8), lanes(Load::Chase, 1)], [4, 8, 1]);
    }
}
