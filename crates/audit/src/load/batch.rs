//! A steady stream of batch jobs, each of which leaves a mark when it starts.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::{scope, sleep};
use std::time::Duration;

use super::Shared;
use crate::record::{Event, Listing, Submission, now};

pub const STARTS: &str = "starts";
const PAUSE: Duration = Duration::from_millis(400);
const MOST_UNFINISHED: usize = 12;

/// Gives the number of submissions.
pub fn submit_until_stopped(shared: &Shared) -> u64 {
    let (unfinished, mut number) = (&AtomicUsize::new(0), 0);
    scope(|scope| {
        while shared.goes_on() {
            if unfinished.load(Ordering::Relaxed) < MOST_UNFINISHED {
                unfinished.fetch_add(1, Ordering::Relaxed);
                number += 1;
                scope.spawn(move || {
                    shared
                        .events
                        .note(&Event::Submission(submit(shared, format!("{}-{number}", shared.name))));
                    unfinished.fetch_sub(1, Ordering::Relaxed);
                });
            }
            sleep(PAUSE);
        }
    });
    number
}

fn submit(shared: &Shared, name: String) -> Submission {
    let starts = format!("{}/{STARTS}", shared.folder_in_jobs());
    let mut command =
        shared.rack.impatient_command(&format!("submit --parsable --mem 64M -o /dev/null -J {name}"));
    command.args(["--wrap", &format!("echo {name} >> {starts} && sync {starts} && sleep 0.1")]);
    let began = now();
    let output = command.output().expect("the command line can be run");
    let answered = now();
    let id = String::from_utf8_lossy(&output.stdout).trim().parse::<u64>();
    let id = id.map_err(|_| String::from_utf8_lossy(&output.stderr).into_owned());
    let outcome = id.clone().and_then(|id| {
        let listings = shared.rack.json::<[Listing; 1]>(&format!("wait {id}"));
        listings.map(|[listing]| listing).map_err(|error| error.to_string())
    });
    Submission { name, began, answered, id, ended: now(), outcome }
}
