//! Runs the Linux Test Project's cases about memory, processes, futexes and files, on plain Linux and as jobs.
//!
//! A case that passes on plain Linux must pass as a job, unless `workloads/ltp/exclusions` says why not.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;

use crate::harness::cpus::Cpus;
use crate::harness::parallel::count_failures;
use crate::harness::rack::{Rack, RackOptions};
use crate::harness::workloads;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    rack: RackOptions,
    /// Where LTP is installed: the folder with `runtest` and `testcases/bin`. Anybody must be able to read it
    folder: PathBuf,
    /// Run only the cases whose names begin with one of these, even if they are excluded
    only: Vec<String>,
}

const CPUS_EACH: usize = 2;
/// As root, some cases would change the machine's settings, or try to exhaust it.
/// And some expect that no signal is ignored, as two are if we were started in the background.
const AS_NOBODY: &str = "env --default-signal setpriv --reuid 65534 --regid 65534 --clear-groups";

/// A line of one of LTP's lists.
struct Case {
    name: String,
    command: String,
}

pub fn run(options: Options) -> Result<()> {
    let exclusions = fs::read_to_string(workloads::path("ltp/exclusions"))?;
    let exclusions: BTreeMap<_, _> = entries(&exclusions).collect();
    let roomy = fs::read_to_string(workloads::path("ltp/roomy"))?;
    let mut cases = chosen_cases(&options.folder)?;
    cases.retain(|case| match &options.only[..] {
        [] => !exclusions.contains_key(&*case.name),
        prefixes => prefixes.iter().any(|prefix| case.name.starts_with(prefix)),
    });
    let cpus = options.rack.compute_cpus(Cpus::allowed()?.count().div_ceil(2))?;
    let rack = Rack::up(&options.rack, &format!("--node-memory 16G --compute-cpus {cpus}"))?;
    let programs = std::path::absolute(options.folder.join("testcases/bin"))?;
    upload_programs(&rack, &programs, &cases)?;
    workloads::install(&rack, "crowd")?;

    let skipped = AtomicUsize::new(0);
    let failures = count_failures(cases.iter(), cpus.count() / CPUS_EACH, |case| {
        let outcome = passes_natively(&programs, case).and_then(|passes| {
            skipped.fetch_add(usize::from(!passes), Relaxed);
            let is_roomy = entries(&roomy).any(|(name, _)| name == case.name);
            if passes { run_as_job(&rack, case, is_roomy) } else { Ok(()) }
        });
        outcome.inspect_err(|error| println!("FAILED {}: {error:#}", case.name)).is_ok()
    });
    let compared = cases.len() - skipped.into_inner();
    println!(
        "{compared} of {} cases pass on plain Linux, and {} of those as jobs",
        cases.len(),
        compared - failures
    );
    ensure!(failures == 0, "{failures} cases failed");
    Ok(())
}

/// Each line's first word and the rest, without comments.
fn entries(text: &str) -> impl Iterator<Item = (&str, &str)> {
    text.lines().filter(|line| !line.starts_with('#')).filter_map(|line| line.split_once([' ', '\t']))
}

fn chosen_cases(folder: &Path) -> Result<Vec<Case>> {
    let mut cases = Vec::new();
    for (list, families) in entries(&fs::read_to_string(workloads::path("ltp/cases"))?) {
        let path = folder.join("runtest").join(list);
        let text = fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let is_chosen = |name: &str| {
            let mut rests = families.split_whitespace().filter_map(|family| name.strip_prefix(family));
            rests.any(|rest| rest.trim_start_matches('_').starts_with(|it: char| it.is_ascii_digit()))
        };
        let chosen = entries(&text).filter(|(name, _)| is_chosen(name) && !name.ends_with("_64"));
        cases
            .extend(chosen.map(|(name, command)| Case { name: name.into(), command: command.trim().into() }));
    }
    cases.sort_by(|one, other| one.name.cmp(&other.name));
    cases.dedup_by(|one, other| one.name == other.name);
    Ok(cases)
}

/// A case's helpers begin with the same letters as it does.
fn upload_programs(rack: &Rack, programs: &Path, cases: &[Case]) -> Result<()> {
    let words = cases.iter().flat_map(|case| [&case.name, &case.command]);
    let families: BTreeSet<_> =
        words.filter_map(|it| it.split(|it: char| !it.is_ascii_lowercase()).next()).collect();
    let chosen = TempDir::new()?;
    for entry in fs::read_dir(programs)?.flatten() {
        let name = entry.file_name().to_string_lossy().into_owned();
        if families.iter().chain(&["tst"]).any(|family| !family.is_empty() && name.starts_with(family)) {
            symlink(entry.path(), chosen.path().join(name))?;
        }
    }
    rack.upload(chosen.path(), "ltp")
}

/// In namespaces of its own, so that it can signal no other process and leaves nothing behind.
fn passes_natively(programs: &Path, case: &Case) -> Result<bool> {
    let folder = TempDir::new()?;
    fs::set_permissions(folder.path(), fs::Permissions::from_mode(0o777))?;
    let mut command = Command::new("unshare");
    command.args("--pid --ipc --kill-child --mount-proc timeout -s KILL 300".split(' '));
    command.args(AS_NOBODY.split(' ')).args(shell(programs, case));
    Ok(command
        .env("TMPDIR", folder.path())
        .current_dir(&folder)
        .stdin(Stdio::null())
        .output()?
        .status
        .success())
}

/// Most cases are small, so `workloads/crowd` keeps the cache full, and their pages are evicted too.
fn run_as_job(rack: &Rack, case: &Case, is_roomy: bool) -> Result<()> {
    let cache = if is_roomy { "512M --" } else { "32M -- /rack/bin/crowd" };
    let job = format!("-c {CPUS_EACH} --mem 4G --time 10 -D /tmp --cache {cache} {AS_NOBODY}");
    let mut command = rack.command("run");
    command.args(job.split(' ')).args(shell(Path::new("/rack/ltp"), case));
    let Output { status, stdout, stderr } =
        command.env("TMPDIR", "/tmp").env("LTP_TIMEOUT_MUL", "10").output()?;
    let said = String::from_utf8_lossy(&[stdout, stderr].concat()).into_owned();
    let is_telling =
        |line: &&str| ["TFAIL", "TBROK", "TCONF", "TWARN", "splitkernel:"].iter().any(|it| line.contains(it));
    let telling: Vec<_> = said.lines().filter(is_telling).take(4).collect();
    ensure!(status.success(), "{status}\n    {}", telling.join("\n    "));
    Ok(())
}

fn shell(programs: &Path, case: &Case) -> [String; 3] {
    ["sh".into(), "-c".into(), format!("PATH={}:$PATH; {}", programs.display(), case.command)]
}
