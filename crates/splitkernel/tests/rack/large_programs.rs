//! Programs whose static arrays are larger than their compute node, so that its kernel gives up loading them.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use sk_testkit::{Rack, finish, wait_until};

use crate::batch::submit;
use crate::suspending::log;

/// Gives a rack with `/rack/large`, and the option for a job that it fits. Only a few pages are ever touched.
fn with_program(link_option: &str) -> (Rack, String) {
    let node = rustix::system::sysinfo();
    let gibibytes = ((node.totalram + node.totalswap) >> 30) + 8;
    let rack = Rack::up(&format!("--compute 2 --node-memory {}G", 2 * gibibytes));
    let (source, program) = (rack.dir().join("large.c"), rack.dir().join("large"));
    fs::write(&source, include_str!("large_programs.c")).unwrap();
    let options = ["-pthread", "-mcmodel=medium", link_option, &format!("-DBYTES=({gibibytes}L << 30)")];
    finish(Command::new("cc").args(options).arg(source).arg("-o").arg(&program)).succeeded();
    rack.install(program);
    (rack, format!("--mem {}G", gibibytes + 8))
}

#[test]
fn a_static_array_can_be_larger_than_its_node() {
    for link_option in ["-pie", "-no-pie"] {
        let (rack, memory) = with_program(link_option);
        let script = "WORD=one /rack/large '' a=b; WORD=two /rack/large again $(seq 30000)";
        assert_eq!(rack.shell(&memory, script), "3 a=b one\n30002 30000 two\n2 threaded three\n");
    }
}

#[test]
fn an_execute_only_program_can_have_a_static_array_larger_than_its_node() {
    let (rack, memory) = with_program("-pie");
    fs::set_permissions(rack.files().join("large"), fs::Permissions::from_mode(0o711)).unwrap();
    let mut run = rack.account(65534).command(&format!("run {memory} -D /rack -- sh -c"));
    run.arg("! cat /rack/large 2> /dev/null && WORD=one /rack/large again");
    assert_eq!(finish(&mut run).succeeded(), "2 again one\n2 threaded three\n");
}

#[test]
fn a_static_array_beyond_a_ulimit_ends_only_its_own_process() {
    let (rack, memory) = with_program("-pie");
    assert_eq!(rack.shell(&memory, "(ulimit -v 1000000; exec /rack/large) || echo $?"), "139\n");
}

#[test]
fn a_job_whose_static_array_is_larger_than_its_node_can_move() {
    let (rack, memory) = with_program("-pie");
    let id = submit(&rack, &memory, "WORD=moved /rack/large wait");
    wait_until("it is ready", || !log(&rack, &id).is_empty());
    rack.cli(&format!("move {id}")).succeeded();
    fs::write(rack.files().join("go"), "").unwrap();
    rack.cli(&format!("wait {id}")).succeeded();
    assert_eq!(log(&rack, &id), "2 wait moved\n");
}
