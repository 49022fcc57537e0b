//! A monitor's log: text on a terminal, and one JSON object a line anywhere else.

use std::io::{IsTerminal, stderr};

use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

/// The consensus library reports every missed message to a dead peer as an error.
const DEFAULT_FILTER: &str = "info,openraft=off,fuser=error";

/// `SPLITKERNEL_LOG` chooses what is logged, as in `info,sk_memory=debug`.
pub fn start() {
    let parse = |text: &str| text.parse::<Targets>().ok();
    let chosen = std::env::var("SPLITKERNEL_LOG").ok().and_then(|text| parse(&text));
    let log = tracing_subscriber::registry().with(chosen.or(parse(DEFAULT_FILTER)));
    let lines = tracing_subscriber::fmt::layer().with_writer(stderr).log_internal_errors(false);
    if stderr().is_terminal() {
        log.with(lines).init();
    } else {
        log.with(lines.json().flatten_event(true).with_span_list(false)).init();
    }
}
