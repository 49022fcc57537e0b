//! A worker that is asked one thing at a time, whether in a job or on a mount.

use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::process::ExitStatusExt;
use std::process::{ChildStdin, Command, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::thread;

use sk_testkit::TIMEOUT;
use sk_testkit::procfs::{self, Signal};

use crate::record::{Exit, Job, Time, now};

enum News {
    Line(String),
    Ended(Exit, Time, String),
}

pub struct Conversation {
    pid: u32,
    input: Option<ChildStdin>,
    news: Receiver<News>,
    job: Job,
    is_over: bool,
}

impl Conversation {
    /// Returns when the worker is ready, or has ended.
    pub fn start(mut command: Command, name: &str, nodes: &[String]) -> Self {
        let submitted = now();
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = command.spawn().expect("the worker can be started");
        let (pid, input) = (child.id(), child.stdin.take());
        let mut errors = child.stderr.take().expect("it has a pipe");
        let errors = thread::spawn(move || {
            let mut text = Vec::new();
            _ = errors.read_to_end(&mut text);
            String::from_utf8_lossy(&text).into_owned()
        });
        let (sender, news) = mpsc::channel();
        thread::spawn(move || {
            let mut output = BufReader::new(child.stdout.take().expect("it has a pipe"));
            let mut line = Vec::new();
            // Death may cut the last line short.
            while output.read_until(b'\n', &mut line).is_ok() && line.pop() == Some(b'\n') {
                _ = sender.send(News::Line(String::from_utf8_lossy(&line).into_owned()));
                line.clear();
            }
            let status = child.wait().expect("it is our child");
            let exit = status.code().map_or_else(|| Exit::Signal(status.signal().unwrap_or(0)), Exit::Code);
            _ = sender.send(News::Ended(exit, now(), errors.join().unwrap_or_default()));
        });
        let (name, nodes) = (name.into(), nodes.into());
        let job = Job {
            name,
            nodes,
            submitted,
            started: None,
            ended: 0.0,
            exit: Exit::Hung,
            stderr: String::new(),
        };
        let mut conversation = Self { pid, input, news, job, is_over: false };
        conversation.job.started = conversation.hear().map(|_| now());
        conversation
    }

    pub fn is_over(&self) -> bool {
        self.is_over
    }

    /// Gives no answer if the worker has ended.
    pub fn ask(&mut self, line: &str) -> Option<String> {
        _ = self.input.as_ref()?.write_all(format!("{line}\n").as_bytes());
        self.hear()
    }

    pub fn finish(mut self) -> Job {
        let was_running = !self.is_over;
        self.input = None;
        while self.hear().is_some() {}
        if was_running && self.job.exit == Exit::Code(0) {
            self.job.exit = Exit::Done;
        }
        self.job
    }

    fn hear(&mut self) -> Option<String> {
        if self.is_over {
            return None;
        }
        match self.news.recv_timeout(TIMEOUT) {
            Ok(News::Line(line)) => return Some(line),
            Ok(News::Ended(exit, at, stderr)) => {
                (self.job.exit, self.job.ended, self.job.stderr) = (exit, at, stderr)
            }
            Err(_) => {
                procfs::signal(self.pid, Signal::KILL);
                self.job.ended = now();
            }
        }
        self.is_over = true;
        None
    }
}
