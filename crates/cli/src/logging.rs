//! A monitor's log: text on a terminal, and one JSON object a line anywhere else.

use std::io::{self, IsTerminal, Write, stderr};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

// Debug lines and that library's log gain detail, and are off because they would bury the rest; neither their use nor
// their cost was measured. Turn them on with `SPLITKERNEL_LOG` to trace a fault or an election. No journal entry
// covers this.
/// The consensus library reports every missed message to a dead peer as an error.
const DEFAULT_FILTER: &str = "info,openraft=off,fuser=error";
/// How long a thread waits for its line to be written, so that a process which ends next has said why.
const LINE_TIMEOUT: Duration = Duration::from_millis(250);
/// Beyond this, lines are dropped.
const BACKLOG_BYTES_MAX: usize = 256 << 10;

static BACKLOG: Mutex<Backlog> = Mutex::new(Backlog {
    lines: Vec::new(),
    has_writer: false,
    batches_begun: 0,
    batches_ended: 0,
    is_late: false,
});
static BACKLOG_CHANGED: Condvar = Condvar::new();

/// `SPLITKERNEL_LOG` chooses what is logged, as in `info,sk_memory=debug`.
pub fn start() {
    let parse = |text: &str| text.parse::<Targets>().ok();
    let chosen = std::env::var("SPLITKERNEL_LOG").ok().and_then(|text| parse(&text));
    let log = tracing_subscriber::registry().with(chosen.or(parse(DEFAULT_FILTER)));
    let lines = tracing_subscriber::fmt::layer().with_writer(|| Queued).log_internal_errors(false);
    if stderr().is_terminal() {
        log.with(lines).init();
    } else {
        log.with(lines.json().flatten_event(true).with_span_list(false)).init();
    }
}

struct Backlog {
    lines: Vec<u8>,
    /// It starts with the first line, since a process that has yet to fork may have no other thread.
    has_writer: bool,
    batches_begun: u64,
    batches_ended: u64,
    /// Nobody waits any more, until the writer has caught up.
    is_late: bool,
}

/// Leaves the writing to a thread of its own. A node whose log is on a stuck disk would otherwise stop serving, with
/// its locks held, while its heartbeats went on.
struct Queued;

impl Write for Queued {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut backlog = BACKLOG.lock();
        if !backlog.has_writer && std::thread::Builder::new().name("log".into()).spawn(write_backlog).is_err()
        {
            return stderr().write(line);
        }
        backlog.has_writer = true;
        if backlog.lines.len() < BACKLOG_BYTES_MAX {
            backlog.lines.extend(line);
        }
        BACKLOG_CHANGED.notify_all();
        let begun = backlog.batches_begun;
        let is_unwritten = |backlog: &mut Backlog| backlog.batches_ended <= begun && !backlog.is_late;
        BACKLOG_CHANGED.wait_while_for(&mut backlog, is_unwritten, LINE_TIMEOUT);
        backlog.is_late |= backlog.batches_ended <= begun;
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_backlog() {
    // It may have been started by a thread that runs only when a CPU has nothing else to do.
    _ = sk_sys::scheduling::set_idle(0, false);
    loop {
        let mut backlog = BACKLOG.lock();
        backlog.is_late &= !backlog.lines.is_empty();
        BACKLOG_CHANGED.wait_while(&mut backlog, |backlog| backlog.lines.is_empty());
        backlog.batches_begun += 1;
        let lines = std::mem::take(&mut backlog.lines);
        drop(backlog);
        // One at a time, since a pipe that other processes share keeps only short writes whole.
        lines.split_inclusive(|&byte| byte == b'\n').for_each(|line| _ = stderr().write_all(line));
        BACKLOG.lock().batches_ended += 1;
        BACKLOG_CHANGED.notify_all();
    }
}
