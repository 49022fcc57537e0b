//! `splitkernel shares`

use std::collections::BTreeSet;

use anyhow::Result;
use clap::builder::BoolishValueParser;
use clap::value_parser;
use serde::Serialize;
use sk_protocol::sharing::{Holder, Setting, ShareInfo};
use sk_protocol::size::{ByteSize, MIB};

use crate::job::syntax::{count, limit};
use crate::job::{Queue, syntax};
use crate::output::out_of;
use crate::rack::Rack;
use crate::{output, users};

/// Of those who have jobs waiting, whoever uses least for their shares goes next. Accounts, and users who have none,
/// share the rack, and each account's users share its part. Everybody has 1 share and no limit unless that is set here.
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Arguments {
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Change a user's or an account's settings, at once; running jobs go on
    Set {
        #[command(flatten)]
        holder: Named,
        #[command(flatten)]
        settings: Settings,
    },
    /// Remove an account, or all that is set for a user
    Remove(Named),
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Named {
    /// A name or a number
    #[arg(short, long, value_parser = users::uid_of)]
    user: Option<u32>,
    /// The name that jobs give to --account
    #[arg(short = 'A', long, value_name = "NAME")]
    account: Option<String>,
}

#[derive(clap::Args)]
struct Settings {
    /// The weight beside others
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    shares: Option<u32>,
    /// The most CPUs at a time, or none
    #[arg(long, value_name = "N", value_parser = |text: &str| limit(text, count).map(Setting::CpusMax))]
    cpus: Option<Setting>,
    /// The most memory at a time, as the sum of --mem, or none
    #[arg(long, value_name = "SIZE", value_parser = |text: &str| limit(text, syntax::size).map(Setting::MemoryMax))]
    mem: Option<Setting>,
    /// The most jobs at a time, or none
    #[arg(long, value_name = "N", value_parser = |text: &str| limit(text, count).map(Setting::JobsMax))]
    jobs: Option<Setting>,
    /// The account's users, with commas between them; with none, anybody may name the account
    #[arg(long, value_name = "USERS", value_parser = members)]
    members: Option<Setting>,
    /// Whether the user may ask for urgent jobs, extend time limits and raise priorities
    #[arg(long, value_name = "yes|no", value_parser = BoolishValueParser::new(), hide_possible_values = true)]
    #[arg(num_args = 0..=1, default_missing_value = "yes")]
    privileged: Option<bool>,
}

/// One user or account in JSON.
#[derive(Serialize)]
pub struct Listing {
    kind: &'static str,
    name: String,
    shares: u32,
    cpus: u64,
    cpus_max: Option<u64>,
    memory_bytes: u64,
    memory_bytes_max: Option<u64>,
    jobs: u64,
    jobs_max: Option<u64>,
    recent_cpus: f64,
    recent_memory_bytes: u64,
    members: Vec<String>,
    privileged: bool,
}

impl Listing {
    pub fn of(info: ShareInfo) -> Self {
        let ShareInfo { holder, allowance, cpus, memory_bytes, jobs, recent_cpus, recent_memory_bytes } =
            info;
        let (kind, name) = match holder {
            Holder::Account(name) => ("account", name.to_string()),
            Holder::User(uid) => ("user", users::name_of(uid)),
        };
        Self {
            kind,
            name,
            shares: allowance.shares,
            cpus,
            cpus_max: allowance.cpus_max,
            memory_bytes,
            memory_bytes_max: allowance.memory_max.map(|size| size.0),
            jobs,
            jobs_max: allowance.jobs_max,
            recent_cpus,
            recent_memory_bytes,
            members: allowance.members.into_iter().map(users::name_of).collect(),
            privileged: allowance.is_privileged,
        }
    }

    fn row(self) -> [String; 9] {
        [
            self.kind.into(),
            self.name,
            self.shares.to_string(),
            out_of(self.cpus, self.cpus_max),
            out_of(ByteSize(self.memory_bytes), self.memory_bytes_max.map(ByteSize)),
            out_of(self.jobs, self.jobs_max),
            format!("{:.2}", self.recent_cpus),
            ByteSize(self.recent_memory_bytes / MIB * MIB).to_string(),
            if self.privileged { "privileged".into() } else { self.members.join(",") },
        ]
    }
}

pub async fn execute(rack: &Rack, arguments: Arguments) -> Result<()> {
    let manager = Queue::connect(rack)?.with_timeout().manager;
    let (named, settings) = match arguments.command {
        Some(Command::Set {
            holder,
            settings: Settings { shares, cpus, mem, jobs, members, privileged },
        }) => {
            let given =
                [shares.map(Setting::Shares), cpus, mem, jobs, members, privileged.map(Setting::Privileged)];
            (holder, Some(given.into_iter().flatten().collect()))
        }
        Some(Command::Remove(holder)) => (holder, None),
        None => {
            let listings = manager.shares().await?.into_iter().map(Listing::of);
            if arguments.json {
                return output::print_json(&listings.collect::<Vec<_>>());
            }
            let header =
                ["KIND", "NAME", "SHARES", "CPUS", "MEM", "JOBS", "RECENT_CPUS", "RECENT_MEM", "NOTE"];
            return output::print_table(header, listings.map(Listing::row));
        }
    };
    let account = || Holder::Account(named.account.unwrap_or_default().trim().into());
    Ok(manager.allow(named.user.map_or_else(account, Holder::User), settings).await?)
}

fn members(text: &str) -> Result<Setting> {
    let uids =
        |text: &str| text.split(',').map(|user| users::uid_of(user.trim())).collect::<Result<BTreeSet<_>>>();
    Ok(Setting::Members(limit(text, uids)?.unwrap_or_default()))
}
