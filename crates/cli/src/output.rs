//! How commands talk to people and to scripts.

use std::fmt::Display;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::time::Duration;

use anyhow::Result;
use indicatif::{ProgressBar, ProgressFinish};

/// One line on standard error.
pub fn notice(message: impl Display) {
    let _ = writeln!(io::stderr(), "splitkernel: {}", harmless(&message.to_string()));
}

/// Names, paths and reasons may be another user's text, which must not command root's terminal.
pub fn harmless(text: &str) -> String {
    text.replace(char::is_control, " ")
}

/// Prints a line. A reader that has left, as `head` does, is no error.
pub fn print(text: impl Display) -> Result<()> {
    print_lines([text.to_string()])
}

/// Like [`print`], with few system calls.
pub fn print_lines(lines: impl IntoIterator<Item = String>) -> Result<()> {
    let mut output = io::BufWriter::new(io::stdout().lock());
    let written = lines.into_iter().try_for_each(|line| output.write_all((line + "\n").as_bytes()));
    match written.and_then(|()| output.flush()) {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

/// A network file system, ours among them, may tell of a failed write only when a descriptor is closed.
pub fn flush(stream: impl AsFd) -> io::Result<()> {
    Ok(nix::unistd::close(stream.as_fd().try_clone_to_owned()?)?)
}

pub fn print_json(value: &impl serde::Serialize) -> Result<()> {
    // JSON lets the control characters from 127 on stand, and terminals obey some of those.
    let escape = |letter: char| match letter {
        '\x7f'..='\u{9f}' => format!("\\u{:04x}", u32::from(letter)),
        _ => letter.into(),
    };
    print(serde_json::to_string_pretty(value)?.chars().map(escape).collect::<String>())
}

/// Such as `3/8`, or `3` if there is no limit.
pub fn out_of(held: impl Display, most: Option<impl Display>) -> String {
    most.map_or(held.to_string(), |most| format!("{held}/{most}"))
}

pub fn print_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> Result<()> {
    let rows = rows.into_iter().map(|row| row.map(|cell| harmless(&cell)));
    let rows: Vec<_> = [header.map(String::from)].into_iter().chain(rows).collect();
    let widths: [_; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].len()).max().unwrap_or(0));
    rows.iter().try_for_each(|row| {
        let line: String = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        print(line.trim_end())
    })
}

/// Shows only on a terminal's standard error, and vanishes when dropped.
pub fn spinner(message: impl Into<String>) -> ProgressBar {
    let spinner =
        ProgressBar::new_spinner().with_message(message.into()).with_finish(ProgressFinish::AndClear);
    if !spinner.is_hidden() {
        spinner.enable_steady_tick(Duration::from_millis(100));
    }
    spinner
}
