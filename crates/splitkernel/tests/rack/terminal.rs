//! `run --pty`, driven from a real terminal.

use std::process::Command;

use sk_testkit::{Rack, binary, finish};

#[test]
fn a_shell_on_a_pty_has_a_prompt_job_control_a_window_size_top_and_python() {
    let rack = Rack::up("");
    let mut typist = Command::new("/usr/bin/python3");
    typist.args(["-c", include_str!("terminal.py")]).arg(binary()).env("SPLITKERNEL_RACK", rack.dir());
    finish(typist.current_dir("/")).succeeded();
}

#[test]
fn a_pty_loses_no_output_and_passes_on_the_end_of_its_input() {
    let rack = Rack::up("");
    let output = rack.run("--pty", &["sh", "-c", "cat; tty; seq 200000"]).succeeded();
    assert!(output.starts_with("/dev/pts/0\r\n") && output.ends_with("\n200000\r\n"));
    assert_eq!(output.lines().count(), 200_001);
}

#[test]
fn a_terminals_input_ends_though_its_last_line_does_not() {
    let rack = Rack::up("");
    let mut shell = Command::new("sh");
    shell.args(["-c", r#"printf abc | timeout 60 "$0" run --pty -- wc -c"#]).arg(binary());
    let output = finish(shell.env("SPLITKERNEL_RACK", rack.dir())).succeeded();
    assert_eq!(output.trim(), "abc3");
}

#[test]
fn a_terminal_hangs_up_when_its_reader_has_left() {
    let rack = Rack::up("");
    let mut shell = Command::new("bash");
    shell
        .args(["-c", r#"timeout 40 "$0" run --pty -- yes | head -c 1; echo ${PIPESTATUS[0]}"#])
        .arg(binary());
    // It dies of `SIGHUP`, unless it first notices that its write has failed.
    let output = finish(shell.env("SPLITKERNEL_RACK", rack.dir())).succeeded();
    assert!(["y129\n", "y1\n"].contains(&output.as_str()), "{output}");
}
