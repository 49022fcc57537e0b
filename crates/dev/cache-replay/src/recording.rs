//! Reads a recording, and works out which uses were stores.

use std::path::Path;

use anyhow::{Context, Result};
use rustc_hash::FxHashMap;
use sk_cache::table::Page;
use sk_cache::trace::Event;
use sk_protocol::page::SpaceId;

pub struct Recording {
    pub steps: Vec<(SpaceId, Step)>,
    pub peak_bytes: u64,
    pub native_seconds: f64,
}

pub enum Step {
    Missed { thread: u32, used: Use, site: Option<(u64, u16)> },
    Predicted { thread: u32, uses: Box<[Use]> },
    Other(Box<Event>),
}

#[derive(Clone, Copy)]
pub struct Use {
    pub page: Page,
    pub is_store: bool,
}

impl Recording {
    /// The job's native figures are in a `.json` file beside it.
    pub fn load(path: &Path) -> Result<Self> {
        let read =
            |path: &Path| std::fs::read(path).with_context(|| format!("cannot read {}", path.display()));
        let (native, bytes): (serde_json::Value, _) =
            (serde_json::from_slice(&read(&path.with_extension("json"))?)?, read(path)?);
        let mut rest = &bytes[..];
        let events = std::iter::from_fn(|| {
            postcard::take_from_bytes(rest).ok().map(|(event, tail)| (rest = tail, event).1)
        });
        let peak_bytes = native["peak_bytes"].as_u64().context("it has no peak")?;
        Ok(Self::of(events, peak_bytes, native["time"]["seconds"].as_f64().context("it has no time")?))
    }

    /// A page that left changed is taken to have been changed by the use that brought it in.
    pub fn of(events: impl Iterator<Item = (SpaceId, Event)>, peak_bytes: u64, native_seconds: f64) -> Self {
        let (mut steps, mut last_uses) = (Vec::new(), FxHashMap::<(SpaceId, Page), (u32, u32)>::default());
        for (space, event) in events {
            let index = steps.len() as u32;
            let mut note = |place: usize, page: Page| {
                last_uses.insert((space, page), (index, place as u32));
                Use { page, is_store: false }
            };
            let step = match event {
                Event::Missed { thread, page, site } => Step::Missed { thread, used: note(0, page), site },
                Event::Predicted { thread, pages } => Step::Predicted {
                    thread,
                    uses: pages.into_iter().enumerate().map(|(at, page)| note(at, page)).collect(),
                },
                Event::Changed(pages) => {
                    for (index, place) in
                        pages.into_iter().filter_map(|page| last_uses.remove(&(space, page)))
                    {
                        match &mut steps[index as usize] {
                            (_, Step::Missed { used, .. }) => used.is_store = true,
                            (_, Step::Predicted { uses, .. }) => uses[place as usize].is_store = true,
                            (_, Step::Other(_)) => unreachable!("it uses no page"),
                        }
                    }
                    continue;
                }
                other => Step::Other(other.into()),
            };
            steps.push((space, step));
        }
        Self { steps, peak_bytes, native_seconds }
    }
}
