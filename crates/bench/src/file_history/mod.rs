//! Records what clients write to files and read back while nodes fail, and checks the record against P2.
//!
//! Half the clients are jobs and half use login mounts. They overwrite neighbouring bytes of shared files,
//! replace whole files by renaming, append to one log, and count under one lock.

mod check;
mod client;
mod disk;
mod faults;
mod worker;

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use sk_testkit::{Rack, Running, wait_until};

use self::client::{Client, Seat};
use self::disk::Disks;
use self::faults::Fault;
pub use self::worker::Worker;
use self::worker::{CLIENTS, Operation, Register};

#[derive(clap::Args)]
pub struct Options {
    /// Each round has one fault of every kind, in a random order
    #[arg(long, default_value_t = 10)]
    rounds: u32,
    /// Chooses the faults and the operations, but not their timing [default: random]
    #[arg(long)]
    seed: Option<u64>,
}

pub fn run(options: Options) -> Result<()> {
    let seed = options.seed.unwrap_or_else(rand::random);
    println!("seed {seed}");
    let mut disks = Disks::new()?;
    let rack = Rack::up("--compute 2 --memory 3 --storage 4");
    disks.put_under(&rack)?;
    fs::copy(std::env::current_exe()?, rack.files().join("sk-bench"))?;
    let (_login, login_files) = mount(&rack, "login")?;
    let seats =
        [Seat::Mount(rack.files()), Seat::Mount(login_files), Seat::Job("compute-0"), Seat::Job("compute-1")];
    let clients: Vec<_> =
        (0..CLIENTS).map(|id| Client::new(&rack, id, seats[id as usize % seats.len()].clone())).collect();

    let stop = AtomicBool::new(false);
    let outcome = std::thread::scope(|scope| {
        for client in &clients {
            scope.spawn(|| client.work_until(&stop, seed));
        }
        let outcome = cause_trouble(&rack, &disks, &clients, options.rounds, seed);
        stop.store(true, Ordering::Relaxed);
        outcome
    });
    if outcome.is_err() {
        report(&check::violations(
            &clients.iter().flat_map(Client::history).collect::<Vec<_>>(),
            &worker::read_log(&rack.files())?,
        ));
        return outcome;
    }

    // The last word is the disks': everything is read once more after a power loss, with nothing cached.
    faults::cut_all_power(&rack, &disks)?;
    let (_cold, cold_files) = mount(&rack, "cold")?;
    let auditor = Client::new(&rack, 0, Seat::Mount(cold_files.clone()));
    auditor.perform_all(Register::all().map(Operation::Read).chain([Operation::Count]));

    let history: Vec<_> = clients.iter().chain([&auditor]).flat_map(Client::history).collect();
    let violations = check::violations(&history, &worker::read_log(&cold_files)?);
    println!("{}", check::summary(&history));
    report(&violations);
    if !violations.is_empty() {
        faults::print_warnings(&rack);
    }
    ensure!(violations.is_empty(), "{} violations with seed {seed}", violations.len());
    println!("no violations in {} faults", options.rounds as usize * Fault::ALL.len() + 1);
    Ok(())
}

fn report(violations: &[String]) {
    violations.iter().take(20).for_each(|violation| println!("VIOLATION: {violation}"));
}

fn cause_trouble(rack: &Rack, disks: &Disks, clients: &[Client], rounds: u32, seed: u64) -> Result<()> {
    let mut random = SmallRng::seed_from_u64(seed);
    for _ in 0..rounds {
        disks.back_up(rack)?;
        let mut faults = Fault::ALL;
        faults.shuffle(&mut random);
        for fault in faults {
            let before: Vec<_> = clients.iter().map(Client::answered).collect();
            wait_until("every client is served", || {
                clients.iter().zip(&before).all(|(client, before)| client.answered() > before + 10)
            });
            fault.inflict(rack, disks, &mut random)?;
        }
    }
    std::thread::sleep(Duration::from_millis(500));
    Ok(())
}

fn mount(rack: &Rack, name: &str) -> Result<(Running, std::path::PathBuf)> {
    let folder = rack.dir().join(name);
    fs::create_dir(&folder)?;
    let mount = sk_testkit::start(rack.command("mount").arg(&folder));
    wait_until("it is mounted", || folder.join("sk-bench").exists());
    Ok((mount, folder))
}
