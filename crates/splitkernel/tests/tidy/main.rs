//! Tests of the repository itself: the documents name only what exists, and the crates keep to their layers.

mod documents;
mod imports;
mod layout;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use walkdir::{DirEntry, WalkDir};

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap()
}

/// The project's files and folders, relative to its root.
fn all_paths() -> Vec<PathBuf> {
    let is_ours = |entry: &DirEntry| entry.file_name() != "target" && entry.file_name() != ".git";
    let entries = WalkDir::new(root()).min_depth(1).sort_by_file_name().into_iter().filter_entry(is_ours);
    entries.map(|entry| entry.unwrap().path().strip_prefix(root()).unwrap().into()).collect()
}

fn files_ending_in(extension: &str) -> Vec<PathBuf> {
    all_paths().into_iter().filter(|path| path.extension().is_some_and(|found| found == extension)).collect()
}

/// Each crate's folder, by its name.
fn crates() -> BTreeMap<String, PathBuf> {
    let manifests =
        all_paths().into_iter().filter(|path| path.starts_with("crates") && path.ends_with("Cargo.toml"));
    let folders = manifests.map(|manifest| manifest.parent().unwrap().to_owned());
    folders.map(|folder| (folder.file_name().unwrap().display().to_string(), folder)).collect()
}

fn read(path: impl AsRef<Path>) -> String {
    fs::read_to_string(root().join(path)).unwrap()
}

#[track_caller]
fn assert_none(complaints: &[String]) {
    assert!(complaints.is_empty(), "\n{}\n", complaints.join("\n"));
}
