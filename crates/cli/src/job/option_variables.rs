//! The environment variables that Slurm's commands take for options.
//!
//! They override a script's `#SBATCH` lines, and the command line overrides them. So each becomes a word that is
//! parsed between the two.

use std::ffi::OsString;
use std::path::PathBuf;

use anyhow::{Result, anyhow};
use clap::error::ErrorKind;
use clap::{Arg, CommandFactory, FromArgMatches, Parser};

/// Pairs such as `VARIABLE:option=`, parted by spaces. An option with no `=` takes no value, and later pairs win.
/// Variables whose options would only be ignored are left out.
pub struct OptionVariables(&'static str);

pub const SBATCH: OptionVariables = OptionVariables(
    "SBATCH_ACCOUNT:account= SBATCH_ARRAY_INX:array= SBATCH_BATCH:batch= SBATCH_CONSTRAINT:constraint= \
     SBATCH_CONTAINER:container= SBATCH_CORE_SPEC:core-spec= SBATCH_CPUS_PER_GPU:cpus-per-gpu= \
     SBATCH_DISTRIBUTION:distribution= SBATCH_ERROR:error= SBATCH_EXCLUSIVE:exclusive SBATCH_EXPORT:export= \
     SBATCH_GPUS:gpus= SBATCH_GPUS_PER_NODE:gpus-per-node= SBATCH_GPUS_PER_TASK:gpus-per-task= SBATCH_GRES:gres= \
     SBATCH_IGNORE_PBS:ignore-pbs SBATCH_INPUT:input= SBATCH_JOB_NAME:job-name= SBATCH_MEM_PER_CPU:mem-per-cpu= \
     SBATCH_MEM_PER_GPU:mem-per-gpu= SBATCH_MEM_PER_NODE:mem= SBATCH_OPEN_MODE:open-mode= SBATCH_OUTPUT:output= \
     SBATCH_OVERCOMMIT:overcommit SBATCH_PARTITION:partition= SBATCH_REQUEUE:requeue SBATCH_NO_REQUEUE:no-requeue \
     SBATCH_RUNTIME:runtime= SBATCH_SIGNAL:signal= SBATCH_THREADS_PER_CORE:threads-per-core= SBATCH_TIMELIMIT:time= \
     SBATCH_TRES_PER_TASK:tres-per-task= SBATCH_QOS:qos= SBATCH_USE_MIN_NODES:use-min-nodes SBATCH_WAIT:wait SBATCH_BURST_BUFFER:bb= \
     SBATCH_CONTAINER_ID:container-id= SBATCH_GPU_BIND:gpu-bind= SBATCH_GPU_FREQ:gpu-freq= SBATCH_GRES_FLAGS:gres-flags= \
     SBATCH_NETWORK:network= SBATCH_THREAD_SPEC:thread-spec= SBATCH_TRES_BIND:tres-bind=",
);

pub const SALLOC: OptionVariables = OptionVariables(
    "SALLOC_ACCOUNT:account= SALLOC_BURST_BUFFER:bb= SALLOC_CONSTRAINT:constraint= SALLOC_CONTAINER:container= \
     SALLOC_CORE_SPEC:core-spec= SALLOC_CPUS_PER_GPU:cpus-per-gpu= SALLOC_EXCLUSIVE:exclusive SALLOC_GPUS:gpus= \
     SALLOC_GPUS_PER_NODE:gpus-per-node= SALLOC_GPUS_PER_TASK:gpus-per-task= SALLOC_GRES:gres= \
     SALLOC_IMMEDIATE:immediate= SALLOC_MEM_PER_CPU:mem-per-cpu= SALLOC_MEM_PER_GPU:mem-per-gpu= \
     SALLOC_MEM_PER_NODE:mem= SALLOC_NETWORK:network= SALLOC_OVERCOMMIT:overcommit SALLOC_PARTITION:partition= \
     SALLOC_QOS:qos= SALLOC_SIGNAL:signal= SALLOC_THREAD_SPEC:thread-spec= SALLOC_TIMELIMIT:time= \
     SALLOC_USE_MIN_NODES:use-min-nodes",
);

/// For every `srun`, inside a job or not.
pub const SRUN: OptionVariables = OptionVariables(
    "SLURM_CPU_BIND:cpu-bind= SLURM_EPILOG:epilog= SLURM_EXACT:exact SLURM_EXPORT_ENV:export= \
     SRUN_EXPORT_ENV:export= SLURM_KILL_BAD_EXIT:kill-on-bad-exit SLURM_LABELIO:label SLURM_OVERCOMMIT:overcommit \
     SLURM_OVERLAP:overcommit SLURM_PROLOG:prolog= SLURM_REMOTE_CWD:chdir= SLURM_TASK_EPILOG:task-epilog= \
     SLURM_TASK_PROLOG:task-prolog= SLURM_TIMELIMIT:time= SLURM_UNBUFFEREDIO:unbuffered SLURM_WAIT:wait= \
     SRUN_CONTAINER:container= SRUN_CPUS_PER_TASK:cpus-per-task= SRUN_ERROR:error= SRUN_INPUT:input= \
     SRUN_OUTPUT:output= SLURM_OPEN_MODE:open-mode= SLURM_MPI_TYPE:mpi= SLURM_DISTRIBUTION:distribution= \
     SLURM_BCAST:bcast= SLURM_BCAST_EXCLUDE:bcast-exclude= SLURM_SEND_LIBS:send-libs= SLURM_IMMEDIATE:immediate= \
     SLURM_NETWORK:network= SLURM_RESV_PORTS:resv-ports= SRUN_CONTAINER_ID:container-id=",
);

/// For an `srun` that starts a job. Inside a job, these describe that job.
pub const SRUN_FOR_A_NEW_JOB: OptionVariables = OptionVariables(
    "SLURM_ACCOUNT:account= SLURM_CONSTRAINT:constraint= SLURM_CPUS_PER_TASK:cpus-per-task= \
     SLURM_DEPENDENCY:dependency= SLURM_EXCLUSIVE:exclusive SLURM_GPUS:gpus= SLURM_GPUS_PER_NODE:gpus-per-node= \
     SLURM_GPUS_PER_TASK:gpus-per-task= SLURM_GRES:gres= SLURM_JOB_NAME:job-name= SLURM_MEM_PER_CPU:mem-per-cpu= \
     SLURM_MEM_PER_NODE:mem= SLURM_NNODES:nodes= SLURM_JOB_NUM_NODES:nodes= SLURM_NPROCS:ntasks= \
     SLURM_NTASKS:ntasks= SLURM_NTASKS_PER_NODE:ntasks-per-node= SLURM_PARTITION:partition= \
     SLURM_QOS:qos= SLURM_SIGNAL:signal= SLURM_BURST_BUFFER:bb= SLURM_CORE_SPEC:core-spec= \
     SLURM_CPUS_PER_GPU:cpus-per-gpu= SLURM_GPU_BIND:gpu-bind= SLURM_GPU_FREQ:gpu-freq= SLURM_GRES_FLAGS:gres-flags= \
     SLURM_MEM_PER_GPU:mem-per-gpu= SLURM_NTASKS_PER_GPU:ntasks-per-gpu= SLURM_THREAD_SPEC:thread-spec= \
     SLURM_TRES_BIND:tres-bind= SLURM_TRES_PER_TASK:tres-per-task= SLURM_USE_MIN_NODES:use-min-nodes \
     SLURM_JOBID:jobid= SLURM_JOB_ID:jobid=",
);

pub const SCANCEL: OptionVariables = OptionVariables(
    "SCANCEL_ACCOUNT:account= SCANCEL_BATCH:batch SCANCEL_FULL:full SCANCEL_INTERACTIVE:interactive \
     SCANCEL_NAME:name= SCANCEL_PARTITION:partition= SCANCEL_QOS:qos= SCANCEL_STATE:state= SCANCEL_USER:user= \
     SCANCEL_WCKEY:wckey=",
);

impl OptionVariables {
    /// The options that this process's environment sets.
    pub fn words(&self) -> Vec<OsString> {
        self.words_in(|variable| std::env::var_os(variable))
    }

    fn words_in(&self, value_of: impl Fn(&str) -> Option<OsString>) -> Vec<OsString> {
        let word = |pair: &str| {
            let (variable, option) = pair.split_once(':').expect("the table has only pairs");
            let (mut word, value) = (OsString::from(format!("--{option}")), value_of(variable)?);
            if option.ends_with('=') {
                // Scripts switch such a variable off by emptying it.
                if value.is_empty() && variable.starts_with("SLURM_") {
                    return None;
                }
                word.push(&value);
            } else if !turns_on(&value.to_string_lossy()) {
                return None;
            }
            Some(word)
        };
        self.0.split(' ').filter_map(word).collect()
    }
}

fn turns_on(value: &str) -> bool {
    !["0", "no", "false", "f", "off"].contains(&&*value.to_lowercase())
}

/// Parses `words` as the options of one of Slurm's commands.
pub fn parse<A: clap::Args>(words: impl IntoIterator<Item = OsString>) -> Result<A> {
    try_parse(words, |option| option).map_err(complaint)
}

fn try_parse<A: clap::Args>(
    words: impl IntoIterator<Item = OsString>,
    adapt: fn(Arg) -> Arg,
) -> Result<A, clap::Error> {
    #[derive(Parser)]
    #[command(no_binary_name = true, mut_args = super::syntax::with_slurms_sizes)]
    struct Alone<A: clap::Args> {
        #[command(flatten)]
        arguments: A,
        #[arg(long)]
        rack: Option<PathBuf>,
    }
    let matches = Alone::<A>::command().mut_args(adapt).try_get_matches_from(words)?;
    Alone::<A>::from_arg_matches(&matches).map(|alone| alone.arguments)
}

fn complaint(error: clap::Error) -> anyhow::Error {
    anyhow!(crate::complaint_of(&error))
}

/// Parses the running command's own words again, after those of its script and its variables, which they override.
pub fn parse_command_line_after<A: clap::Args>(script: &[OsString], variables: Vec<OsString>) -> Result<A> {
    let mut given = crate::command_line().into_iter().skip(1);
    // Only `--rack DIR` and `--rack=DIR` can precede the command's name.
    while let Some(word) = given.next().filter(|word| word.as_encoded_bytes().starts_with(b"-")) {
        if word == "--rack" {
            given.next();
        }
    }
    parse_layers(script, variables, &Vec::from_iter(given))
}

/// Options that contradict each other are refused. But as under Slurm, a variable yields to an option that is written out.
fn parse_layers<A: clap::Args>(
    script: &[OsString],
    mut variables: Vec<OsString>,
    given: &[OsString],
) -> Result<A> {
    let contradiction = |first: &[OsString], second: &[OsString]| {
        let parsed = try_parse::<A>([first, second].concat(), |option| option);
        parsed.err().filter(|error| error.kind() == ErrorKind::ArgumentConflict)
    };
    variables.retain(|word| {
        let word = std::slice::from_ref(word);
        contradiction(script, word).or_else(|| contradiction(word, given)).is_none()
    });
    if let Some(error) = contradiction(&variables, &[]) {
        return Err(complaint(error));
    }
    // The command line may give a job's memory in another way than its script does.
    let replacing_memory = |it: Arg| if it.get_id() == "mem" { it.overrides_with("mem_per_cpu") } else { it };
    try_parse([script, &variables, given].concat(), replacing_memory).map_err(complaint)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_variable_gives_its_value_to_an_option_or_turns_a_flag_on() {
        let set = [("SBATCH_OUTPUT", "a b"), ("SBATCH_REQUEUE", ""), ("SBATCH_WAIT", "False")];
        let value_of = |name: &str| set.iter().find(|(key, _)| *key == name).map(|(_, value)| value.into());
        assert_eq!(SBATCH.words_in(value_of), ["--output=a b", "--requeue"]);
    }
}
