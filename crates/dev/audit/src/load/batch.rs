//! A steady stream of batch jobs, each of which leaves a mark when it starts and a result when it ends.

use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::{scope, sleep};
use std::time::Duration;

use super::Shared;
use crate::record::{Event, Listing, Submission, now};

pub const STARTS: &str = "starts";
const PAUSE: Duration = Duration::from_millis(400);
const MOST_UNFINISHED: usize = 12;

/// Gives the number of submissions. `folder` is the load's, on a mount.
pub fn submit_until_stopped(shared: &Shared, folder: &Path) -> u64 {
    let (unfinished, mut number) = (&AtomicUsize::new(0), 0);
    scope(|scope| {
        while shared.goes_on() {
            if unfinished.load(Ordering::Relaxed) < MOST_UNFINISHED {
                unfinished.fetch_add(1, Ordering::Relaxed);
                number += 1;
                scope.spawn(move || {
                    shared.events.note(&Event::Submission(submit(shared, folder, number)));
                    unfinished.fetch_sub(1, Ordering::Relaxed);
                });
            }
            sleep(PAUSE);
        }
    });
    number
}

fn submit(shared: &Shared, folder: &Path, number: u64) -> Submission {
    let (name, may_be_requeued) = (format!("{}-{number}", shared.name), number.is_multiple_of(3));
    let [starts, result] = [STARTS, &name].map(|file| format!("{}/{file}", shared.folder_in_jobs()));
    let mut command =
        shared.rack.command_with_timeout(&format!("submit --parsable --mem 64M -o /dev/null -J {name}"));
    let script = format!("echo {name} >> {starts} && sync {starts} && sleep 0.1 && echo {name} > {result}");
    let script = match shared.options.steps && number.is_multiple_of(2) {
        true => format!("{}/splitkernel srun sh -c '{script}'", shared.folder_in_jobs()),
        false => script,
    };
    command.args(may_be_requeued.then_some("--requeue")).args(["--wrap", &script]);
    let began = now();
    let output = command.output().expect("the command line can be run");
    let answered = now();
    let id = String::from_utf8_lossy(&output.stdout).trim().parse::<u64>();
    let id = id.map_err(|_| String::from_utf8_lossy(&output.stderr).into_owned());
    let outcome = id.clone().and_then(|id| {
        shared.latest_batch_job.store(id, Ordering::Relaxed);
        let listings = shared.rack.json::<[Listing; 1]>(&format!("wait {id}"));
        listings.map(|[listing]| listing).map_err(|error| error.to_string())
    });
    let ended = now();
    let lacks_result = !fs::read_to_string(folder.join(&name)).is_ok_and(|result| result.trim_end() == name);
    _ = fs::remove_file(folder.join(&name));
    Submission { name, began, answered, id, ended, outcome, may_be_requeued, lacks_result }
}
