//! The web page, in a real browser, and the metrics.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;

use sk_testkit::{Rack, Running, finish, start, wait_for, wait_until};

/// Gives the server and its `host:port`.
fn serve(rack: &Rack, options: &str) -> (Running, String) {
    let mut server = start(&mut rack.command(&format!("dashboard --listen 127.0.0.1:0 {options}")));
    let address = server.read_line().replace("http://", "").replace('/', "");
    (server, address)
}

/// Gives the status code and the body.
fn request(address: &str, line: &str, header: &str) -> (u16, String) {
    let mut socket = TcpStream::connect(address).unwrap();
    write!(socket, "{line} HTTP/1.0\r\n{header}\r\n\r\n").unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).unwrap();
    (response[9..12].parse().unwrap(), response.split_once("\r\n\r\n").unwrap().1.into())
}

/// The page's elements after its script has run.
fn in_browser(url: &str) -> String {
    let profile = tempfile::tempdir().unwrap();
    let mut browser = Command::new(std::env::var_os("CHROMIUM").unwrap_or("chromium".into()));
    browser.args(["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync"]);
    browser.args(["--disable-background-networking", "--disable-component-update"]);
    browser.args(["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]);
    browser.args(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
    browser.arg(format!("--user-data-dir={}", profile.path().display()));
    let page = finish(browser.args(["--virtual-time-budget=500", "--dump-dom", url])).succeeded();
    page.split_once("<script>").unwrap().0.into()
}

#[test]
fn the_page_shows_nodes_repair_the_queue_and_a_jobs_history() {
    let rack = Rack::up("--memory 2");
    let (_server, address) = serve(&rack, "");
    let churn = "import time\nheap = bytearray(b'x') * (96 << 20)\nwhile heap.count(b'x'): time.sleep(0.5)";
    finish(rack.command("submit -J churn --cache 32M -- /usr/bin/python3 -c").arg(churn)).succeeded();
    rack.cli("submit -J <img/src=x> --dependency afterok:1 -- true").succeeded();
    wait_until("there are samples", || {
        request(&address, "GET /jobs/1", "Host: localhost").1.matches("faults").count() > 2
    });
    rack.kill("memory-1");

    let page = wait_for("the page shows the loss", || {
        Some(in_browser(&format!("http://{address}/"))).filter(|page| page.contains("Some missing"))
    });
    for expected in
        ["8 of 9", "storage-2", ">down<", ">RUNNING<", ">PENDING<", "Job 1, churn", "&lt;img/src=x&gt;"]
    {
        assert!(page.contains(expected), "no {expected} in {page}");
    }
    assert_eq!(page.matches("<polyline").count(), 4);
}

#[test]
fn the_page_shows_shares_suspended_jobs_and_the_age_of_checkpoints() {
    use crate::sharing::{await_gate, gate, shared_rack, submit};
    let rack = shared_rack();
    rack.cli("shares set --account physics --members 1001 --cpus 7").succeeded();
    for (uid, command) in [(1001, "checkpoint"), (1002, "suspend")] {
        let job = submit(&rack.account(uid), "--requeue", &gate(command));
        await_gate(&rack, command);
        rack.cli(&format!("{command} {job}")).succeeded();
    }
    let (_server, address) = serve(&rack, "");
    let page = wait_for("the page has both jobs", || {
        Some(in_browser(&format!("http://{address}/?group=running")))
            .filter(|page| page.contains("1 suspended"))
    });
    for expected in ["account physics", "1 of 7", "user 1002", " old<"] {
        assert!(page.contains(expected), "no {expected} in {page}");
    }
}

#[test]
fn the_page_and_the_metrics_show_what_each_job_and_user_uses_of_their_reservations() {
    let rack = Rack::up("--compute 2");
    rack.account(65534).cli("submit -J <b>broken --wait -- false");
    let hold = "import time; heap = bytearray(b'x') * (60 << 20); time.sleep(1000)";
    let script = format!("srun /usr/bin/python3 -c \"{hold}\"");
    finish(rack.command("sbatch -D /rack -N2 --mem 500M --wrap").arg(script)).succeeded();
    let (_server, address) = serve(&rack, "");
    let value_in = |metrics: &str, series: &str| {
        metrics.lines().find_map(|line| {
            line.strip_prefix("splitkernel_")?.strip_prefix(series)?.trim().parse::<f64>().ok()
        })
    };
    let metrics = wait_for("both of the job's nodes count", || {
        let (_, metrics) = request(&address, "GET /metrics", "Host: localhost");
        let used = value_in(&metrics, r#"job_used_bytes{job_id="2",user="root"}"#)?;
        (used >= f64::from(120 << 20)).then_some(metrics)
    });
    for (series, value) in [
        (r#"job_reserved_bytes{job_id="2",user="root"}"#, 1000 << 20),
        (r#"user_reserved_bytes{user="root"}"#, 1000 << 20),
        (r#"user_started_jobs{user="root"}"#, 1),
        (r#"user_failed_jobs{user="nobody",state="FAILED"}"#, 1),
    ] {
        assert_eq!(value_in(&metrics, series), Some(f64::from(value)), "{series} in {metrics}");
    }
    let page = wait_for("the page has the job's figures", || {
        Some(in_browser(&format!("http://{address}/")))
            .filter(|page| page.matches("M of 1000M<").count() == 3)
    });
    for expected in [">1 FAILED<", "Lost to paging", "title=\"running ", "&lt;b&gt;broken"] {
        assert!(page.contains(expected), "no {expected} in {page}");
    }
}

#[test]
fn a_large_rack_is_a_map_and_thousands_of_jobs_can_be_filtered() {
    let rack = Rack::up("--compute 9");
    rack.cli("submit -J early --wait -- true").succeeded();
    let (_server, address) = serve(&rack, "");
    rack.cli("submit -J long -t 90 -w compute-0 -- sleep 1000").succeeded();
    rack.cli("submit -J sweep --array 0-2999 --dependency afterok:2 -- true").succeeded();
    // Debian calls this user `nobody`.
    rack.account(65534).cli("submit -J broken --wait -- false");
    rack.kill("compute-7");

    let page_with = |query: &str, awaited: &str| {
        wait_for(awaited, || {
            Some(in_browser(&format!("http://{address}/?{query}"))).filter(|page| page.contains(awaited))
        })
    };
    page_with("", "1 failed");
    let page = page_with("", ">down<");
    for expected in
        ["8 of 9 up", "the first 200 of 3,003", "3,000 waiting", "1 completed", ">root<", "s of 1 h 30 min<"]
    {
        assert!(page.contains(expected), "no {expected} in {page}");
    }
    assert!(page.contains(">compute-7<") && !page.contains(">compute-8<"), "{page}");
    for (query, only) in [
        ("words=NOBODY", "exited with code 1"),
        ("group=completed", ">early<"),
        ("words=sweep+_2999", ">3002_2999<"),
    ] {
        assert_eq!(page_with(query, only).matches("<a href").count(), 1, "{query}");
    }
}

#[test]
fn one_scrape_gives_prometheus_every_node() {
    let rack = Rack::up("");
    let (_server, address) = serve(&rack, "");
    let (_, metrics) = request(&address, "GET /metrics", "Host: localhost");
    assert!(metrics.contains("\nsplitkernel_rack_fully_replicated 1\n") && metrics.ends_with("# EOF\n"));
    for node in rack.nodes() {
        let up = format!("splitkernel_node_up{{node=\"{}\",role=\"{}\"}} 1\n", node.name, node.role);
        assert!(metrics.contains(&up), "no {up} in {metrics}");
    }
    let series = metrics.lines().map(|line| line.rsplit_once(' ').unwrap().0);
    assert_eq!(
        series.collect::<BTreeSet<_>>().len(),
        metrics.lines().count(),
        "a line is repeated: {metrics}"
    );
}

#[test]
fn the_page_needs_a_token_or_stays_on_loopback() {
    let rack = Rack::up("");
    assert!(rack.cli("dashboard --listen 0.0.0.0:0").refusal().contains("--token-file"));
    let (_open, address) = serve(&rack, "");
    assert_eq!(request(&address, "GET /rack.json", "Host: rebound.example").0, 403);
    assert_eq!(request(&address, "POST /rack.json", "Host: localhost").0, 405);

    let (token, file) = ("0123456789abcdef", rack.dir().join("token"));
    std::fs::write(&file, format!("{token}\n")).unwrap();
    let (_guarded, address) = serve(&rack, &format!("--token-file {}", file.display()));
    for path in ["/", "/rack.json", "/jobs/1", "/metrics"] {
        let status = |query: &str, header: &str| request(&address, &format!("GET {path}{query}"), header).0;
        assert_eq!(status("", "Host: localhost"), 401);
        assert_eq!(status("?token=0123456789abcdeF", "Host: localhost"), 401);
        assert_eq!(status(&format!("?token={token}"), "Host: rack.example"), 200);
        assert_eq!(status("", &format!("Authorization: Bearer {token}")), 200);
    }
}

#[test]
fn strangers_who_connect_and_say_nothing_cost_the_page_few_descriptors() {
    let rack = Rack::up("");
    let (server, address) = serve(&rack, "");
    let _silent: Vec<_> = (0..500).map(|_| TcpStream::connect(&address).unwrap()).collect();
    assert_eq!(request(&address, "GET /", "Host: localhost").0, 200);
    let descriptors = || std::fs::read_dir(format!("/proc/{}/fd", server.pid())).unwrap().count();
    wait_until("the oldest have made way", || descriptors() < 400);
}
