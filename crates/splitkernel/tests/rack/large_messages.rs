//! What a user sends counts against their allowance at its decoded size, for as long as it is kept.

use std::time::Duration;

use sk_protocol::compute::{ATTACH_SERVICE, Attach};
use sk_protocol::ids::{AttemptId, JobId};
use sk_protocol::job::Program;
use sk_testkit::Rack;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn attach_messages_for_no_job_grow_a_monitor_only_by_their_users_allowance() {
    let rack = Rack::up("");
    let (endpoint, config) = (rack.account(61001).endpoint(), rack.config());
    let name = "compute-0".parse().unwrap();
    let program = Program { arguments: vec!["x".into(); 2_000_000], ..Program::default() };
    let attempt = AttemptId { job: JobId(1 << 40), attempt: 0 };
    let attach =
        Attach { attempt, incarnation: Default::default(), program, merge_output: false, terminal: None };
    let (before, mut links) = (rack.monitor_resident_bytes("compute-0"), Vec::new());
    // The allowance runs out in a refused link, or in a message that is not read.
    while links.len() < 8
        && let Ok(link) = endpoint.connect(name, &config.nodes[&name].address, ATTACH_SERVICE).await
    {
        let mut link = link.into_async().unwrap();
        if tokio::time::timeout(Duration::from_secs(2), link.send(&attach)).await.is_err() {
            break;
        }
        links.push(link);
    }
    assert!(!links.is_empty());
    // The last messages may still be on their way.
    let mut grown = 0;
    for _ in 0..20 {
        grown = grown.max(rack.monitor_resident_bytes("compute-0").saturating_sub(before));
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert!(grown < 400 << 20, "it has grown by {} MiB", grown >> 20);
    assert_eq!(rack.shell("", "echo served").trim(), "served");
}
