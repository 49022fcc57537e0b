//! Commands that a test runs and talks to.

use std::cell::Cell;
use std::io::{BufRead, BufReader, Read, Write};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread::JoinHandle;

use rustix::process::Signal;

use crate::{TIMEOUT, procfs, wait_for};

const LAST_SEEN_CHARACTERS: usize = 2000;

thread_local! {
    /// The latest command that this thread has run to its end, and what it printed.
    pub(crate) static LAST_SEEN: Cell<String> = Cell::default();
}

/// Runs a command to its end, with no input.
#[track_caller]
pub fn finish(command: &mut Command) -> Finished {
    start(command).finish()
}

/// Starts a command with pipes for its three streams.
#[track_caller]
pub fn start(command: &mut Command) -> Running {
    let description = format!("{command:?}");
    let spawned = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn();
    let mut child = spawned.unwrap_or_else(|error| panic!("cannot start {description}: {error}"));
    let (mut stdout, mut stderr) =
        (BufReader::new(child.stdout.take().unwrap()), child.stderr.take().unwrap());
    let (sender, lines) = mpsc::channel();
    std::thread::spawn(move || {
        let mut line = Vec::new();
        while stdout.read_until(b'\n', &mut line).is_ok_and(|length| length > 0) {
            let _ = sender.send(String::from_utf8_lossy(&line).into_owned());
            line.clear();
        }
    });
    let stderr = std::thread::spawn(move || {
        let mut text = Vec::new();
        let _ = stderr.read_to_end(&mut text);
        String::from_utf8_lossy(&text).into_owned()
    });
    Running { description, child, lines, stderr: Some(stderr) }
}

/// Killed when dropped.
pub struct Running {
    description: String,
    child: Child,
    lines: Receiver<String>,
    stderr: Option<JoinHandle<String>>,
}

impl Running {
    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// The next line of standard output, without its newline.
    #[track_caller]
    pub fn read_line(&mut self) -> String {
        match self.lines.recv_timeout(TIMEOUT) {
            Ok(line) => line.trim_end_matches('\n').into(),
            Err(cause) => {
                panic!("no line ({cause}) from {}: {}", self.description.clone(), self.kill_for_stderr())
            }
        }
    }

    pub fn write_line(&mut self, line: &str) {
        writeln!(self.child.stdin.as_ref().expect("its input is open"), "{line}").expect("it still reads");
    }

    pub fn close_input(&mut self) {
        drop(self.child.stdin.take());
    }

    pub fn signal(&self, signal: Signal) {
        procfs::signal(self.pid(), signal);
    }

    pub fn is_running(&mut self) -> bool {
        self.child.try_wait().unwrap().is_none()
    }

    /// Closes its input and waits for its end. The output is what `read_line` has not taken.
    #[track_caller]
    pub fn finish(self) -> Finished {
        self.finish_while_growing(|| 0)
    }

    /// For a command that may be silent for long. It is stuck only if `progress` too has stood still for all that time.
    #[track_caller]
    pub fn finish_while_growing(mut self, progress: impl Fn() -> u64) -> Finished {
        self.close_input();
        let (mut stdout, mut reached) = (String::new(), 0);
        loop {
            match self.lines.recv_timeout(TIMEOUT) {
                Ok(line) => stdout += &line,
                Err(RecvTimeoutError::Disconnected) => break,
                Err(_) => {
                    let before = std::mem::replace(&mut reached, progress());
                    assert!(
                        reached > before,
                        "stuck: {}\n{stdout}\n{}",
                        self.description.clone(),
                        self.kill_for_stderr()
                    );
                }
            }
        }
        let status = wait_for("the command ends", || self.child.try_wait().unwrap());
        let (description, stderr) = (self.description.clone(), self.kill_for_stderr());
        let printed: String = stderr.chars().chain(stdout.chars()).take(LAST_SEEN_CHARACTERS).collect();
        LAST_SEEN.set(format!("; last saw {description} ({status}): {printed}"));
        Finished { description, status, stdout, stderr }
    }

    /// For a command that something else must end.
    #[track_caller]
    pub fn finish_without_closing_input(mut self) -> Finished {
        let _input = self.child.stdin.take();
        self.finish()
    }

    fn kill_for_stderr(&mut self) -> String {
        let _ = self.child.kill();
        self.stderr.take().map(|reader| reader.join().unwrap()).unwrap_or_default()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

#[derive(Debug)]
pub struct Finished {
    description: String,
    pub status: ExitStatus,
    pub stdout: String,
    pub stderr: String,
}

impl Finished {
    /// Asserts success, and gives standard output.
    #[track_caller]
    pub fn succeeded(self) -> String {
        let Self { description, status, stdout, stderr } = self;
        assert!(status.success(), "{description} failed ({status})\n{stdout}\n{stderr}");
        stdout
    }

    /// Asserts failure with exactly one line from splitkernel on standard error, and gives that line.
    #[track_caller]
    pub fn refusal(&self) -> &str {
        let is_one_line = self.stderr.starts_with("splitkernel: ") && self.stderr.lines().count() == 1;
        assert!(!self.status.success() && is_one_line, "expected a refusal in one line: {self:#?}");
        self.stderr.trim_end()
    }
}
