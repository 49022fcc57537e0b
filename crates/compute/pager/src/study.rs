//! Lets a developer switch heuristics off, and record jobs for a replay. Both come from the compute node's environment.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;

use parking_lot::Mutex;
use sk_cache::policy::{Heuristic, Policies};
use sk_cache::trace::Event;
use sk_protocol::page::SpaceId;
use sk_protocol::study::{RECORD, WITHOUT};

pub fn policies() -> Policies {
    if std::env::var_os(RECORD).is_some() {
        // A guess would hide the uses of what it brings. Runahead stays, since it says what it has found.
        let guesses = <Heuristic as strum::IntoEnumIterator>::iter().filter(|&it| it != Heuristic::Runahead);
        return Policies::without(&guesses.collect::<Vec<_>>());
    }
    let parse = |name: &str| {
        name.parse().inspect_err(|_| tracing::warn!("{WITHOUT} has {name}, which is no heuristic")).ok()
    };
    let names = std::env::var(WITHOUT).unwrap_or_default();
    Policies::without(&names.split_terminator(',').filter_map(parse).collect::<Vec<_>>())
}

pub struct Recorder(Mutex<BufWriter<File>>);

impl Recorder {
    pub fn if_asked_for() -> Option<Self> {
        let path = std::env::var_os(RECORD)?;
        let file = File::create(Path::new(&path))
            .inspect_err(|error| tracing::warn!("cannot record the job: {error}"));
        Some(Self(Mutex::new(BufWriter::with_capacity(1 << 20, file.ok()?))))
    }

    /// A replay stops where a recording is cut short, so errors need no handling.
    pub fn record(&self, space: SpaceId, event: &Event) {
        let _ = postcard::to_io(&(space, event), &mut *self.0.lock());
    }

    pub fn flush(&self) {
        let _ = self.0.lock().flush();
    }
}
