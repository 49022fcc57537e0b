//! A job sees the machine that it asked for.

use std::fs;
use std::os::unix::process::ExitStatusExt;

use sk_testkit::{Rack, wait_until};

#[test]
fn memory_and_cpus_follow_the_request_wherever_programs_look() {
    let rack = Rack::up("");
    let cpus =
        "nproc; getconf _NPROCESSORS_ONLN; grep -c ^processor /proc/cpuinfo; grep -c '^cpu[0-9]' /proc/stat
        sed 's/00000 .*//' /sys/fs/cgroup/cpu.max";
    let memory = "echo $(($(getconf _PHYS_PAGES) / 256)); awk '/MemTotal/ { print $2 / 1024 }' /proc/meminfo
        echo $(($(cat /sys/fs/cgroup/memory.max) >> 20))";
    for (count, megabytes) in [(1, 200), (2, 3000)] {
        let options = format!("-c {count} --mem {megabytes}M");
        assert_eq!(rack.shell(&options, cpus), format!("{count}\n").repeat(5));
        assert_eq!(rack.shell(&options, memory), format!("{megabytes}\n").repeat(3));
    }
    let shrinking = "def available(): return int(open('/proc/meminfo').read().split()[7]) >> 10
before = available(); data = b'x' * (200 << 20); print(190 < before - available() < 230)";
    assert_eq!(rack.run("", &["/usr/bin/python3", "-c", shrinking]).succeeded(), "True\n");
}

#[test]
fn jobs_on_one_node_get_different_cpus() {
    let rack = Rack::up("");
    let start = || rack.spawn("", &["sh", "-c", "grep Cpus_allowed_list /proc/self/status; read _"]);
    let (mut first, mut second) = (start(), start());
    assert_ne!(first.read_line(), second.read_line());
}

#[test]
fn a_job_that_outgrows_its_reservation_is_the_only_one_to_suffer() {
    let rack = Rack::up("");
    let mut bystander = rack.spawn("", &["sh", "-c", "echo ready; read word; echo $word"]);
    assert_eq!(bystander.read_line(), "ready");
    let private = ["/usr/bin/python3", "-c", "import os; hoard = [os.urandom(1 << 20) for _ in range(2000)]"];
    let shared = ["dd", "if=/dev/urandom", "of=/dev/shm/hoard", "bs=1M", "count=2000"];
    for program in [&private[..], &shared] {
        let killed = rack.run("--mem 100M --cache 32M", program);
        assert!(killed.refusal().contains("--mem"));
        assert_eq!(killed.status.signal(), Some(libc::SIGKILL));
    }
    assert_eq!(rack.json("jobs")[2]["state"], "OUT_OF_MEMORY");
    bystander.write_line("untouched");
    assert_eq!(bystander.finish().succeeded(), "untouched\n");
}

#[test]
fn rack_folders_appear_where_the_configuration_puts_them_and_tmp_is_private() {
    let rack = Rack::up("");
    rack.reconfigure(|config| {
        config.mounts.extend(
            [("/home", "people"), ("/usr/local/data/sets", "data/sets")]
                .map(|(at, folder)| (at.into(), folder.into())),
        );
    });
    rack.shell("", "echo a > /home/a; echo b > /usr/local/data/sets/b; echo c > /tmp/c");
    assert_eq!(rack.shell("", "cat /rack/people/a /rack/data/sets/b; ls -A /tmp"), "a\nb\n");

    // Whoever may rename the folder must not get the monitor to mount something else.
    fs::rename(rack.files().join("people"), rack.files().join("moved")).unwrap();
    std::os::unix::fs::symlink("/root", rack.files().join("people")).unwrap();
    // Nor must that fail the jobs that do not need it.
    let job = rack.run("", &["sh", "-c", "ls -A /home; ! touch /home/a && cat /usr/local/data/sets/b"]);
    assert!(job.stderr.contains("warning: cannot put the rack's folder people at /home"), "{job:?}");
    assert_eq!(job.succeeded(), "b\n");
    rack.account(1001).shell("! ls /home").succeeded();
}

#[test]
fn a_compute_node_refuses_to_hide_a_folder_that_is_a_data_dir_only_on_another_machine() {
    let (rack, folder) = (Rack::up("--compute 1"), tempfile::tempdir_in("/var/lib").unwrap());
    let (input, advice) = (folder.path().join("input"), format!("{} is a data_dir", folder.path().display()));
    fs::create_dir(folder.path().join("lost+found")).unwrap();
    // That node is never started here.
    let (mut config, port) = (rack.config(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let mut node = config.nodes[&"memory-0".parse().unwrap()].clone();
    (node.address, node.data_dir) = (port.local_addr().unwrap().to_string(), folder.path().into());
    config.nodes.insert("memory-3".parse().unwrap(), node);
    fs::write(rack.dir().join("rack.toml"), toml::to_string(&config).unwrap()).unwrap();
    let list = || rack.run("", &["ls", folder.path().to_str().unwrap()]);
    rack.kill("compute-0");
    rack.cli("start compute-0").succeeded();
    assert_eq!(list().succeeded(), "");

    fs::write(&input, "").unwrap();
    let job = crate::batch::submit(&rack, "", &format!("ls {}", folder.path().display()));
    wait_until("the node says why", || rack.json("status")["problems"].to_string().contains(&advice));
    wait_until("the job is in the queue", || crate::batch::field(&rack, &job, "state") == "PENDING");
    rack.cli(&format!("cancel {job}")).succeeded();
    rack.kill("compute-0");
    let node = rack.cli("node compute-0");
    assert!(!node.status.success() && node.stderr.contains(&advice), "{node:?}");

    // With a label it is that node's disk, on a file system that both machines mount.
    fs::write(folder.path().join("memory-3.format-1"), "").unwrap();
    rack.cli("start compute-0").succeeded();
    assert_eq!(list().succeeded(), "");
}
