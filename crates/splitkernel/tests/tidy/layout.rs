//! The code is laid out as ARCHITECTURE.md says.

use std::collections::BTreeMap;
use std::path::Path;

use crate::{assert_none, crates, files_ending_in, read, root};

const MONITORS: [&str; 4] = ["compute", "memory", "storage", "manager"];
const FILE_LINES_MAX: usize = 600;

/// Each crate's layer, counted from the top of the table in ARCHITECTURE.md.
fn layers() -> BTreeMap<String, usize> {
    let text = read("ARCHITECTURE.md");
    let rows = text.lines().skip_while(|line| !line.starts_with("| Layer |")).skip(2);
    let (mut layers, mut depth) = (BTreeMap::new(), 0);
    for row in rows.take_while(|line| line.starts_with('|')) {
        let cells: Vec<_> = row.split('|').map(str::trim).collect();
        let (layer, crates) = (cells[1], cells[2]);
        depth += usize::from(!layer.is_empty());
        layers.extend(crates.split(", ").map(|name| (name.trim_matches('`').to_owned(), depth)));
    }
    layers
}

fn manifest_of(name: &str) -> toml::Table {
    read(crates()[name].join("Cargo.toml")).parse().unwrap()
}

fn crates_used_by(name: &str) -> Vec<String> {
    let manifest = manifest_of(name);
    let dependencies = manifest["dependencies"].as_table().unwrap().keys();
    dependencies.filter_map(|dependency| dependency.strip_prefix("sk-")).map(String::from).collect()
}

#[test]
fn the_architecture_lists_every_crate() {
    assert_eq!(Vec::from_iter(crates().into_keys()), Vec::from_iter(layers().into_keys()));
}

#[test]
fn every_crate_is_in_the_folder_that_the_architecture_shows() {
    let text = read("ARCHITECTURE.md");
    for (name, folder) in crates() {
        let start = format!("  {}/ ", folder.iter().nth(1).unwrap().display());
        let line = text.lines().find(|line| line.starts_with(&start)).unwrap_or_default();
        assert!(line.split([' ', ',', '/']).any(|word| word == name), "{} is not shown", folder.display());
    }
}

#[test]
fn no_crate_uses_one_from_a_layer_above_its_own() {
    let layers = layers();
    let mut complaints = Vec::new();
    for (name, depth) in &layers {
        let above = crates_used_by(name).into_iter().filter(|used| layers[used] < *depth);
        complaints.extend(above.map(|used| format!("{name} uses {used}")));
    }
    assert_none(&complaints);
}

#[test]
fn monitors_have_one_shape_and_never_import_each_other() {
    for monitor in MONITORS {
        let source = root().join(&crates()[monitor]).join("src");
        for module in ["start", "service", "status"] {
            let exists = source.join(module).is_dir() || source.join(format!("{module}.rs")).is_file();
            assert!(exists, "{monitor} has no {module}");
        }
        for used in crates_used_by(monitor) {
            assert!(!MONITORS.contains(&used.as_str()), "{monitor} uses {used}");
        }
    }
}

/// They are the slowest crates to build, and the pager and the supervisor are among the most often changed.
#[test]
fn a_change_to_the_pager_rebuilds_no_monitor_and_no_command() {
    let mut users = vec![String::from("cli")];
    while let Some(user) = users.pop() {
        let used = crates_used_by(&user);
        assert!(!used.iter().any(|name| name == "pager"), "the commands reach the pager through {user}");
        users.extend(used);
    }
}

/// The workspace's lints deny it, so it is enough that every crate takes those, and only `sys` and the tests' own
/// `test-sys` lift that.
#[test]
fn unsafe_code_is_only_in_sys() {
    for name in layers().keys().filter(|name| *name != "sys") {
        assert_eq!(manifest_of(name)["lints"]["workspace"].as_bool(), Some(true), "{name}");
    }
    let mut files = files_ending_in("rs");
    files.retain(|file| file != Path::new(file!()) && read(file).contains("(unsafe_code"));
    assert_eq!(files, ["sys", "test-sys"].map(|name| crates()[name].join("src/lib.rs")));
}

#[test]
fn every_source_file_is_short_and_says_what_it_is_for() {
    let mut complaints = Vec::new();
    for file in files_ending_in("rs") {
        let text = read(&file);
        if text.lines().count() > FILE_LINES_MAX {
            complaints.push(format!("{} is over {FILE_LINES_MAX} lines long", file.display()));
        }
        let is_test = file.iter().any(|part| part == "tests" || part == "tests.rs");
        if !is_test && !text.starts_with("//!") {
            complaints.push(format!("{} does not start with a `//!` comment", file.display()));
        }
    }
    assert_none(&complaints);
}

/// Most of its waits protect data, and must end in the event or in an error.
#[test]
fn the_file_client_ignores_no_timeout_without_saying_what_follows() {
    let mut complaints = Vec::new();
    let folder = &crates()["file-client"];
    for file in files_ending_in("rs").into_iter().filter(|file| file.starts_with(folder)) {
        let text = read(&file);
        for (before, line) in text.lines().zip(text.lines().skip(1)) {
            let is_ignored = line.split_once("_ = ").is_some_and(|(_, value)| value.contains("timeout"));
            if is_ignored && !before.contains("After a timeout") {
                complaints.push(format!("{}: {}", file.display(), line.trim()));
            }
        }
    }
    assert_none(&complaints);
}
