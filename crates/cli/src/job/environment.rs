//! What a script finds around it: its streams, and the variables that only its submitter can set.

use std::ffi::OsString;
use std::path::PathBuf;

use clap::builder::{PathBufValueParser, TypedValueParser};
use sk_compute::{LOGIN_VARIABLE, LOGIN_WITH_PATH, path_with_our_commands};
use sk_protocol::job::{OptionalVariable, Program};

use super::paths::{FILES_VARIABLE, Paths};
use super::{JobOptions, TaskOptions};

/// What a login would have set.
const LOGIN_VARIABLES: [&str; 4] = ["HOME", "LOGNAME", "SHELL", "USER"];

#[derive(Default, clap::Args)]
pub struct StreamOptions {
    /// Write the output to this file [default: for sbatch slurm-%j.out, for submit the log that `logs` prints]
    #[arg(short, long, value_name = "FILE", value_parser = PathBufValueParser::new().map(or_null))]
    pub output: Option<PathBuf>,
    /// Write errors to this file [default: with the output]
    #[arg(short, long, value_name = "FILE", value_parser = PathBufValueParser::new().map(or_null))]
    pub error: Option<PathBuf>,
    /// Read the input from this file
    #[arg(short, long, value_name = "FILE", value_parser = PathBufValueParser::new().map(or_null))]
    pub input: Option<PathBuf>,
    /// Whether to keep what those files hold: append or truncate [default: truncate, but a requeued job keeps a file that others have written]
    #[arg(long, value_name = "MODE", value_parser = open_mode)]
    open_mode: Option<char>,
    /// The variables to pass on: ALL, NONE, NIL, or a list such as ALL,A=1 or A=1,B. Without ALL or NIL, a script also gets your login environment [default: ALL]
    #[arg(long, value_name = "LIST")]
    export: Option<String>,
}

impl StreamOptions {
    pub fn appends(&self) -> Option<bool> {
        self.open_mode.map(|mode| mode == 'a')
    }

    /// As under Slurm, a script that is not given all its submitter's variables gets those of a login instead.
    pub fn ask_for_login_environment(&self, script: &mut Program) {
        let declines = |item: &&str| ["ALL", "NIL"].iter().any(|word| item.eq_ignore_ascii_case(word));
        let asks =
            self.export.as_deref().is_some_and(|list| !split_outside_quotes(list).iter().any(declines));
        let value = if script.variable("PATH").is_some() { "1" } else { LOGIN_WITH_PATH };
        // A container image may have no shell, and may be unable to run our own binary.
        script.set_variable(LOGIN_VARIABLE, (asks && script.image.is_none()).then_some(value));
    }

    pub fn export(&self, program: &mut Program) {
        let Some(list) = &self.export else { return };
        let items: Vec<_> = split_outside_quotes(list);
        let all_at = items.iter().rposition(|item| item.eq_ignore_ascii_case("ALL"));
        if all_at.is_none() {
            program.environment.retain(|(key, _)| {
                let key = key.to_string_lossy();
                let is_ours = key.starts_with("SLURM") || key.starts_with("SPLITKERNEL_");
                is_ours || items.contains(&&*key) || LOGIN_VARIABLES.contains(&&*key)
            });
        }
        for (at, item) in items.iter().enumerate() {
            let Some((key, value)) = item.split_once('=') else { continue };
            // As under Slurm, the later item wins, so `A=1,ALL` keeps the caller's `A`.
            if all_at < Some(at) || std::env::var_os(key).is_none() {
                program.set_variable(key, Some(value));
            }
        }
    }
}

/// Slurm goes by the first letter.
fn open_mode(text: &str) -> Result<char, &'static str> {
    text.to_lowercase()
        .chars()
        .next()
        .filter(|letter| ['a', 't'].contains(letter))
        .ok_or("write append or truncate")
}

/// Slurm takes the file name `none` to mean no file.
fn or_null(name: PathBuf) -> PathBuf {
    if name.as_os_str().eq_ignore_ascii_case("none") { "/dev/null".into() } else { name }
}

/// As under Slurm, quotes go only if they enclose a whole item.
fn split_outside_quotes(list: &str) -> Vec<&str> {
    const QUOTES: [char; 2] = ['"', '\''];
    let (mut items, mut start, mut open) = (Vec::new(), 0, None);
    for (at, letter) in list.char_indices() {
        match open {
            Some(quote) => open = open.filter(|_| letter != quote),
            // An apostrophe within a word, or one that is never closed, is a letter like any other.
            None if QUOTES.contains(&letter)
                && (at == start || list[..at].ends_with('='))
                && list[at + 1..].contains(letter) =>
            {
                open = Some(letter)
            }
            None if letter == ',' => items.push(&list[std::mem::replace(&mut start, at + 1)..at]),
            None => {}
        }
    }
    items.push(&list[start..]);
    for item in &mut items {
        *item =
            QUOTES.iter().find_map(|&quote| item.strip_prefix(quote)?.strip_suffix(quote)).unwrap_or(item);
    }
    items
}

pub fn check_is_one_program(command: &[OsString]) -> anyhow::Result<()> {
    anyhow::ensure!(
        !command.iter().any(|word| word == ":"),
        "a lone `:` parts the programs of a heterogeneous job, which is not supported; \
         if it is an argument, run the program with `sh -c`"
    );
    Ok(())
}

/// Those that Slurm would give neither a script nor a task.
pub fn omitted_variables(options: &JobOptions) -> Vec<OptionalVariable> {
    let cpus = options.cpus.is_none().then_some(OptionalVariable::CpusPerTask);
    cpus.into_iter().chain(options.mem_per_cpu.map(|_| OptionalVariable::MemPerNode)).collect()
}

/// The compute node sets the variables that describe the job itself.
pub fn describe_submission(
    program: &mut Program,
    paths: &Paths,
    options: &JobOptions,
    tasks: &TaskOptions,
    streams: &StreamOptions,
) {
    program.environment.retain(|(key, _)| !key.to_string_lossy().starts_with("SLURM_STEP_"));
    let variables = [
        ("SLURM_SUBMIT_HOST", Some(rustix::system::uname().nodename().to_string_lossy().into_owned())),
        ("SLURM_JOB_USER", Some(crate::users::name_of(rustix::process::getuid().as_raw()))),
        ("SLURM_NTASKS_PER_NODE", tasks.ntasks_per_node.map(|tasks| tasks.to_string())),
        ("SLURM_MEM_PER_CPU", options.mem_per_cpu.map(|size| (size.0 >> 20).to_string())),
    ];
    variables.into_iter().for_each(|(key, value)| program.set_variable(key, value));
    if let Some(mode) = streams.open_mode {
        program.set_variable("SLURM_OPEN_MODE", Some(mode.to_string()));
    }
    program.set_variable("SLURM_SUBMIT_DIR", Some(paths.here()));
    program.set_variable(FILES_VARIABLE, paths.files.clone());
    program.files_alias = paths.files.clone();
    program.set_variable("PATH", Some(path_with_our_commands(program.variable("PATH"))));
}
