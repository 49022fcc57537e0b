//! Every link, path, test and command that a document names is there.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::process::Command;

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

use crate::{all_paths, assert_none, files_ending_in, read, root};

/// Folders that the documents name, and that exist only in a rack.
const RACK_FOLDERS: [&str; 2] = ["credentials/", "logs/"];
/// Tests are named as sentences, so a name of this many words is taken for a test's.
const TEST_NAME_WORDS: usize = 5;

#[derive(Default)]
struct Document {
    path: PathBuf,
    links: Vec<String>,
    /// What a link may have after its `#`.
    anchors: Vec<String>,
    /// Whatever is set as code: each span, and each line of a block.
    code: Vec<String>,
}

impl Document {
    fn all() -> Vec<Self> {
        files_ending_in("md").iter().map(|path| Self::load(path)).collect()
    }

    fn load(path: &Path) -> Self {
        let mut document = Self { path: path.into(), ..Self::default() };
        // The words since the last heading or block of code began.
        let mut words = String::new();
        for event in Parser::new_ext(&read(path), Options::ENABLE_TABLES) {
            match event {
                Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => {
                    document.links.push(dest_url.into_string());
                }
                Event::Start(Tag::Heading { .. } | Tag::CodeBlock(_)) => words.clear(),
                Event::End(TagEnd::Heading(_)) => document.anchors.push(anchor_of(&words)),
                Event::End(TagEnd::CodeBlock) => document.code.extend(words.lines().map(String::from)),
                Event::Text(text) => words.push_str(&text),
                Event::Code(code) => {
                    words.push_str(&code);
                    document.code.push(code.into_string());
                }
                _ => {}
            }
        }
        document
    }

    fn has_working(&self, link: &str) -> bool {
        let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
        let target = if file.is_empty() { self.path.clone() } else { self.path.with_file_name(file) };
        root().join(&target).exists()
            && (anchor.is_empty() || Self::load(&target).anchors.iter().any(|known| known == anchor))
    }
}

/// As GitHub makes them.
fn anchor_of(heading: &str) -> String {
    let dashed = heading.to_lowercase().replace(' ', "-");
    dashed.chars().filter(|&letter| letter.is_alphanumeric() || "-_".contains(letter)).collect()
}

#[track_caller]
fn assert_no_code_is(is_wrong: impl Fn(&str) -> bool) {
    let mut complaints = Vec::new();
    for Document { path, code, .. } in Document::all() {
        let wrong = code.iter().filter(|code| is_wrong(code));
        complaints.extend(wrong.map(|code| format!("{}: `{code}`", path.display())));
    }
    assert_none(&complaints);
}

#[test]
fn every_link_leads_to_a_file_or_a_heading() {
    let mut complaints = Vec::new();
    for document in Document::all() {
        let local = document.links.iter().filter(|link| !link.contains("://"));
        let broken = local.filter(|link| !document.has_working(link));
        complaints.extend(broken.map(|link| format!("{}: {link}", document.path.display())));
    }
    assert_none(&complaints);
}

/// Documents leave out the start of a path where the context gives it.
#[test]
fn every_source_file_and_folder_that_a_document_names_exists() {
    let paths = all_paths();
    let is_path = |word: &&str| {
        let is_plain = word.chars().all(|letter| letter.is_alphanumeric() || "/._-".contains(letter));
        let starts_here =
            ["crates/", "docs/", "scripts/", "workloads/"].iter().any(|top| word.starts_with(top));
        let looks_like_source = word.ends_with(".rs") || word.ends_with('/') || word.contains("/src/");
        is_plain
            && !word.starts_with('/')
            && (starts_here || looks_like_source)
            && !RACK_FOLDERS.contains(word)
    };
    let is_missing = |word: &str| !paths.iter().any(|path| path.ends_with(word));
    assert_no_code_is(|code| code.split(' ').next().filter(is_path).is_some_and(is_missing));
}

#[test]
fn every_test_that_a_document_names_exists() {
    let source: String = files_ending_in("rs").iter().map(read).collect();
    let words: HashSet<_> = source.split(|letter: char| !letter.is_alphanumeric() && letter != '_').collect();
    assert_no_code_is(|code| {
        let is_name = code.chars().all(|letter| matches!(letter, 'a'..='z' | '0'..='9' | '_'));
        is_name && code.split('_').count() >= TEST_NAME_WORDS && !words.contains(code)
    });
}

/// The tests in modules called `module` that none of `documents` names.
fn tests_left_out(module: &str, documents: &[&str]) -> Vec<String> {
    let (text, mut left_out) = (documents.iter().map(read).collect::<String>(), Vec::new());
    for source in files_ending_in("rs").iter().map(read) {
        let body =
            source.split(&format!("\nmod {module} {{")).nth(1).and_then(|rest| rest.split("\n}").next());
        let tests = body.into_iter().flat_map(|body| body.split("#[test]\n    fn ").skip(1));
        let names = tests.filter_map(|test| test.split('(').next());
        left_out.extend(names.filter(|name| !text.contains(name)).map(String::from));
    }
    left_out
}

#[test]
fn the_known_issues_name_every_test_of_an_open_bug() {
    assert_none(&tests_left_out("known_issues", &["docs/known-issues.md"]));
}

#[test]
fn the_manual_names_every_test_of_a_limit() {
    assert_none(&tests_left_out(
        "limits",
        &[
            "docs/differences.md",
            "docs/internals/tests-of-files-and-security.md",
            "docs/operating.md",
            "docs/suspending.md",
        ],
    ));
}

#[test]
fn every_command_and_option_that_a_document_shows_exists() {
    let is_option =
        |word: &str| word.strip_prefix("--").is_some_and(|name| name.starts_with(char::is_alphabetic));
    assert_no_code_is(|code| {
        let Some(line) = code.trim_start().strip_prefix("splitkernel ") else { return false };
        let mut words = line.split_whitespace().take_while(|word| !["--", "#", "&&", "|"].contains(word));
        let Some(command) = words.next() else { return false };
        let help_of = |path: &[&str]| {
            Command::new(env!("CARGO_BIN_EXE_splitkernel")).args(path).arg("--help").output().unwrap()
        };
        let mut help = help_of(&[command]);
        if String::from_utf8_lossy(&help.stdout).contains("\nCommands:")
            && let Some(subcommand) = words.clone().next().filter(|word| word.starts_with(char::is_lowercase))
        {
            help = help_of(&[command, subcommand]);
        }
        let text = String::from_utf8_lossy(&help.stdout);
        !help.status.success() || words.any(|word| is_option(word) && !text.contains(word))
    });
}

#[test]
fn every_page_of_the_journal_and_of_the_internals_is_in_its_index() {
    let mut complaints = Vec::new();
    for folder in ["journal", "docs/internals"].map(Path::new) {
        let index = Document::load(&folder.join("README.md"));
        let pages =
            files_ending_in("md").into_iter().filter(|page| page.starts_with(folder) && *page != index.path);
        let unlisted = pages.filter(|page| !index.links.iter().any(|link| folder.join(link) == *page));
        complaints.extend(unlisted.map(|page| page.display().to_string()));
    }
    assert_none(&complaints);
}

/// Cargo holds our dependencies to the manifest's version, and clippy our use of the standard library.
#[test]
fn the_documents_ask_for_the_rust_that_the_manifest_does() {
    let wanted = format!("Rust {} or later", env!("CARGO_PKG_RUST_VERSION"));
    for document in ["CONTRIBUTING.md", "docs/operating.md"] {
        assert!(read(document).contains(&wanted), "{document} does not ask for {wanted}");
    }
}
