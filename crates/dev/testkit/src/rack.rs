//! A rack in a temporary folder.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use rustix::process::Signal;
use serde::Deserialize;
use serde_json::Value;

use crate::{Finished, Running, finish, procfs, start, wait_until};

const LOG_LINES_SHOWN: usize = 15;

/// Waits for the end of its input, which comes however the test ends, and then cleans up.
const JANITOR: &str = r#"read -r _; { "$BINARY" down 2>/dev/null || "$BINARY" down --force; } && rm -rf --one-file-system "$SPLITKERNEL_RACK""#;

/// `SPLITKERNEL_BINARY`, or else the `splitkernel` that was built along with this test.
pub fn binary() -> PathBuf {
    std::env::var_os("SPLITKERNEL_BINARY").map(PathBuf::from).unwrap_or_else(|| {
        let test = std::env::current_exe().unwrap();
        let mut candidates = test.ancestors().skip(1).take(2).map(|dir| dir.join("splitkernel"));
        candidates.find(|path| path.is_file()).expect("build the splitkernel binary first")
    })
}

/// An entry of `nodes --json`.
#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: String,
    pub state: String,
    pub note: Option<String>,
    pub pid: Option<u32>,
    pub address: String,
    pub data_dir: PathBuf,
    pub used_bytes: u64,
    pub capacity_bytes: u64,
}

/// Goes down and is deleted when dropped, and also if the test's process is killed.
///
/// Options are given as one string, and split at blanks.
pub struct Rack {
    dir: PathBuf,
    janitor: Child,
}

impl Rack {
    /// Takes the options of `splitkernel up`.
    #[track_caller]
    pub fn up(options: &str) -> Self {
        let rack = Self::empty();
        rack.cli(&format!("up {options}")).succeeded();
        rack
    }

    /// Only the folder, for tests of `up` itself.
    pub fn empty() -> Self {
        Self::empty_in(std::env::temp_dir())
    }

    pub fn empty_in(parent: impl AsRef<Path>) -> Self {
        let dir = tempfile::TempDir::with_prefix_in("sk-test-", parent).unwrap().keep();
        fs::set_permissions(&dir, Permissions::from_mode(0o755)).unwrap();
        let mut janitor = Command::new("sh");
        janitor.args(["-c", JANITOR]).env("BINARY", binary()).env("SPLITKERNEL_RACK", &dir).process_group(0);
        let janitor =
            janitor.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        Self { dir, janitor }
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// What jobs see as `/rack`.
    pub fn files(&self) -> PathBuf {
        self.dir.join("files")
    }

    /// Copies a file into the rack, and gives the path by which jobs know it.
    pub fn install(&self, file: impl AsRef<Path>) -> String {
        let name = file.as_ref().file_name().unwrap();
        fs::copy(&file, self.files().join(name)).unwrap();
        format!("/rack/{}", name.display())
    }

    /// Changes `rack.toml`, and restarts the rack with it.
    pub fn reconfigure(&self, change: impl FnOnce(&mut sk_protocol::config::RackConfig)) {
        self.cli("down").succeeded();
        let mut config = self.config();
        change(&mut config);
        fs::write(self.dir.join("rack.toml"), toml::to_string(&config).unwrap()).unwrap();
        self.cli("up").succeeded();
    }

    pub fn config(&self) -> sk_protocol::config::RackConfig {
        toml::from_str(&fs::read_to_string(self.dir.join("rack.toml")).unwrap()).unwrap()
    }

    /// `splitkernel ARGUMENTS` for this rack, not yet started.
    pub fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(binary());
        command.env("SPLITKERNEL_RACK", &self.dir).current_dir("/").args(arguments.split_whitespace());
        command
    }

    #[track_caller]
    pub fn cli(&self, arguments: &str) -> Finished {
        finish(&mut self.command(arguments))
    }

    /// The output of `splitkernel ARGUMENTS --json`.
    #[track_caller]
    pub fn json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.cli(&format!("{arguments} --json")).succeeded()).unwrap()
    }

    /// Starts `splitkernel run OPTIONS -- PROGRAM`.
    #[track_caller]
    pub fn spawn(&self, options: &str, program: &[&str]) -> Running {
        start(self.command(&format!("run {options} --")).args(program))
    }

    #[track_caller]
    pub fn run(&self, options: &str, program: &[&str]) -> Finished {
        self.spawn(options, program).finish()
    }

    /// Runs a shell script as a job that must succeed, and gives its output.
    #[track_caller]
    pub fn shell(&self, options: &str, script: &str) -> String {
        self.run(options, &["sh", "-ec", script]).succeeded()
    }

    /// Also gives the job's `--report`, or null if it wrote none.
    #[track_caller]
    pub fn run_with_report(&self, options: &str, program: &[&str]) -> (Finished, Value) {
        self.with_report(|option| self.run(&format!("{options} {option}"), program))
    }

    /// `run` must add the option that it is given to its job's.
    #[track_caller]
    pub fn with_report(&self, run: impl FnOnce(&str) -> Finished) -> (Finished, Value) {
        let report = tempfile::NamedTempFile::new_in(&self.dir).unwrap();
        let finished = run(&format!("--report {}", report.path().display()));
        (finished, serde_json::from_slice(&fs::read(report.path()).unwrap()).unwrap_or_default())
    }

    #[track_caller]
    pub fn nodes(&self) -> Vec<Node> {
        serde_json::from_value(self.json("nodes")).unwrap()
    }

    #[track_caller]
    pub fn node(&self, name: &str) -> Node {
        self.nodes().into_iter().find(|node| node.name == name).expect("the rack has that node")
    }

    /// The sum over the nodes of a role that are up.
    pub fn used_bytes(&self, role: &str) -> u64 {
        self.nodes()
            .iter()
            .filter(|node| node.role == role && node.state == "up")
            .map(|node| node.used_bytes)
            .sum()
    }

    /// The manager's leader, once there is one.
    pub fn leader(&self) -> String {
        crate::wait_for("there is a leader", || self.json("status")["leader"].as_str().map(String::from))
    }

    /// Of a node's latest process, or with the name `mount`, of the one that serves [`Rack::files`].
    #[track_caller]
    pub fn pid(&self, name: &str) -> u32 {
        let record = fs::read_to_string(self.dir.join(format!("run/{name}.pid"))).expect("it was started");
        record.split(' ').next().unwrap().parse().unwrap()
    }

    /// A crash. Returns once the process is gone.
    #[track_caller]
    pub fn kill(&self, name: &str) {
        let pid = self.pid(name);
        procfs::signal(pid, Signal::KILL);
        wait_until("the killed node is gone", || !procfs::is_alive(pid));
    }

    pub fn freeze(&self, name: &str) {
        procfs::stop(self.pid(name));
    }

    pub fn resume(&self, name: &str) {
        procfs::signal(self.pid(name), Signal::CONT);
    }

    /// Does not wait for the node to catch up.
    #[track_caller]
    pub fn start(&self, name: &str) {
        self.cli(&format!("start --no-wait {name}")).succeeded();
    }

    pub fn disk(&self, name: &str) -> PathBuf {
        self.dir.join("disks").join(name)
    }

    /// Deletes a stopped node's disk.
    pub fn wipe(&self, name: &str) {
        fs::remove_dir_all(self.disk(name)).unwrap();
    }

    /// Copies a stopped or frozen node's disk aside.
    pub fn back_up(&self, name: &str) {
        let backup = self.disk(name).with_extension("backup");
        let _ = fs::remove_dir_all(&backup);
        finish(Command::new("cp").arg("-a").arg(self.disk(name)).arg(backup)).succeeded();
    }

    /// Gives a stopped node the disk that it had at [`Rack::back_up`].
    pub fn restore(&self, name: &str) {
        self.wipe(name);
        fs::rename(self.disk(name).with_extension("backup"), self.disk(name)).unwrap();
    }

    #[track_caller]
    pub fn wait_for_state(&self, name: &str, state: &str) {
        wait_until(&format!("{name} is {state}"), || self.node(name).state == state);
    }

    /// After a loss, first wait until the node is `down`: before that, nothing is known to be missing.
    #[track_caller]
    pub fn wait_until_replicated(&self) {
        wait_until("the rack is fully replicated", || self.json("status")["fully_replicated"] == true);
    }

    /// The private memory of a node's monitor and shims, as the kernel counts it.
    pub fn monitor_resident_bytes(&self, name: &str) -> u64 {
        let monitor = self.pid(name);
        procfs::shims(monitor)
            .into_iter()
            .chain(procfs::spare_shim(monitor))
            .chain(procfs::zygote(monitor))
            .chain([monitor])
            .map(procfs::private_bytes)
            .sum()
    }

    pub fn log(&self, name: &str) -> String {
        fs::read_to_string(self.dir.join(format!("logs/{name}.log"))).unwrap_or_default()
    }

    fn show_logs(&self) {
        for entry in fs::read_dir(self.dir.join("logs")).into_iter().flatten().flatten() {
            let log = fs::read_to_string(entry.path()).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            let tail = lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n");
            eprintln!("---- {}\n{tail}", entry.file_name().display());
        }
    }
}

impl Drop for Rack {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.show_logs();
        }
        let cleaned = self.janitor.wait().is_ok_and(|status| status.success());
        assert!(cleaned || std::thread::panicking(), "the rack in {} did not go down", self.dir.display());
    }
}
