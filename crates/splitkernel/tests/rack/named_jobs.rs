//! Commands that name many tasks of an array, or an array that the managers have forgotten.

use sk_testkit::Rack;

use crate::archive::{cancel_arrays, wait_until_forgotten};
use crate::batch::submit;

/// To fetch the array for each name would take a quarter of an hour.
#[test]
fn thousands_of_tasks_of_a_large_array_can_be_named_at_once() {
    let rack = Rack::up("--compute 1");
    let array = submit(&rack, "--mem 32M --hold -a 1-10000", "true");
    let names: Vec<_> = (1..=3000).map(|index| format!("{array}_{index}")).collect();
    let dependent = submit(&rack, &format!("--mem 32M -d afternotok:{}", names.join(":")), "true");
    rack.cli(&format!("cancel {}", names.join(" "))).succeeded();
    assert_eq!(rack.cli(&format!("wait {}", names.join(" "))).stdout.matches("CANCELLED").count(), 3000);
    rack.cli(&format!("wait {dependent}")).succeeded();
    assert_eq!(rack.json("status")["pending_jobs"], 7000);
}

#[test]
fn aftercorr_goes_by_the_archive_once_the_managers_have_forgotten_the_array() {
    let rack = Rack::up("--compute 1");
    let [good, mixed, bad] = ["true", "exit $SLURM_ARRAY_TASK_ID", "false"].map(|script| {
        let array = submit(&rack, "--mem 32M -a 0-1", script);
        rack.cli(&format!("wait {array}"));
        array
    });
    cancel_arrays(&rack, 2, 10_000);
    [&good, &mixed, &bad].iter().for_each(|array| wait_until_forgotten(&rack, array));

    let held = submit(&rack, "--mem 32M --hold -a 0-1", "true");
    let follow = |dependency: String| submit(&rack, &format!("--mem 32M -a 0-1 -d {dependency}"), "true");
    let waiting =
        [format!("aftercorr:{good}:{held}"), format!("aftercorr:{bad}?aftercorr:{held}")].map(follow);
    for dependency in [format!("aftercorr:{good}"), format!("aftercorr:{held}?aftercorr:{good}")] {
        rack.cli(&format!("wait {}", follow(dependency))).succeeded();
    }
    assert_eq!(rack.json("status")["pending_jobs"], 6);
    rack.cli(&format!("scontrol release {held}")).succeeded();
    rack.cli(&format!("wait {}", waiting.join(" "))).succeeded();

    for (array, words) in [(mixed, "some of its tasks did not succeed"), (bad, "could never start")] {
        let refused = rack.cli(&format!("submit -a 0-1 -d aftercorr:{array} -- true"));
        assert!(refused.refusal().contains(words), "{refused:?}");
    }
}
