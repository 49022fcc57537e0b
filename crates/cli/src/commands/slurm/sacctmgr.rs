//! `sacctmgr`, as far as it lists. `splitkernel shares set` makes the changes.

use anyhow::{Context, Result, bail, ensure};
use sk_protocol::job::CLUSTER_NAME;
use sk_protocol::sharing::{Allowance, Holder};

use super::accounting::Layout;
use super::columns::{self, Field, field};
use crate::job::Queue;
use crate::rack::Rack;
use crate::users;

/// The last takes a privileged user.
const QOS_NAMES: [&str; 3] = ["low", "normal", "urgent"];

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    layout: Layout,
    /// Give a line to each pair of a user and an account
    #[arg(short = 's', long)]
    associations: bool,
    /// These ask for what is so anyway.
    #[arg(short, long, short_aliases = ['i', 'Q'], aliases = ["immediate", "quiet"], hide = true, action = clap::ArgAction::Count)]
    readonly: u8,
    /// `show` or `list`; then account, user, association, qos or cluster; then names, or such as user=me format=Account
    #[arg(required = true, value_name = "WORDS")]
    words: Vec<String>,
}

#[derive(Clone, Copy, PartialEq)]
enum Entity {
    Account,
    User,
    Association,
    Qos,
    Cluster,
}

/// An account, a user, a user in an account, or something that has only a name.
#[derive(Clone, Default)]
struct Row {
    account: String,
    user: Option<u32>,
    name: &'static str,
    allowance: Option<Allowance>,
}

impl Row {
    fn allowed(&self, figure: fn(&Allowance) -> Option<u64>) -> String {
        self.allowance.as_ref().and_then(figure).map(|it| it.to_string()).unwrap_or_default()
    }

    fn user(&self) -> String {
        self.user.map(users::name_of).unwrap_or_default()
    }
}

const FIELDS: &[Field<Row>] = &[
    // As under Slurm, an account's description and organisation are its name unless they have been set.
    field(' ', &["Account", "Descr", "Description", "Org", "Organization"], "", |row| row.account.clone()),
    field(' ', &["User"], "", Row::user),
    field(' ', &["Name"], "", |row| match row.name {
        "" if row.user.is_some() => row.user(),
        "" => row.account.clone(),
        name => name.into(),
    }),
    field(' ', &["Cluster"], "", |_| CLUSTER_NAME.into()),
    field(' ', &["Share", "Fairshare"], "", |row| row.allowed(|it| Some(it.shares.into()))),
    field(' ', &["GrpJobs"], "", |row| row.allowed(|it| it.jobs_max)),
    field(' ', &["GrpTRES"], "", |row| {
        let cpus = row.allowance.iter().flat_map(|it| it.cpus_max).map(|cpus| format!("cpu={cpus}"));
        let memory =
            row.allowance.iter().flat_map(|it| it.memory_max).map(|it| format!("mem={}M", it.0 >> 20));
        Vec::from_iter(cpus.chain(memory)).join(",")
    }),
    field(' ', &["QOS"], "", |row| match &row.allowance {
        _ if !row.name.is_empty() => String::new(),
        allowance if row.user == Some(0) || allowance.as_ref().is_some_and(|it| it.is_privileged) => {
            QOS_NAMES.join(",")
        }
        _ => QOS_NAMES[..2].join(","),
    }),
    // Only partitions limit a job's time, and every account may use them all.
    field(' ', &["Partition"], "", |_| String::new()),
    field(' ', &["MaxWall"], "", |_| String::new()),
];

pub async fn execute(rack: &Rack, arguments: Arguments) -> Result<()> {
    let [verb, entity, words @ ..] = &arguments.words[..] else {
        bail!("write such as `sacctmgr show account`")
    };
    ensure!(
        ["show", "list"].contains(&&*verb.to_lowercase()),
        "`{verb}` is not supported; change accounts and limits with `splitkernel shares set`"
    );
    let entity = match &*entity.to_lowercase() {
        "account" | "accounts" | "acct" => Entity::Account,
        "user" | "users" => Entity::User,
        "assoc" | "association" | "associations" => Entity::Association,
        "qos" => Entity::Qos,
        "cluster" | "clusters" => Entity::Cluster,
        _ => bail!("`{entity}` is not supported; show account, user, association, qos or cluster"),
    };
    let (mut with_pairs, mut format) = (arguments.associations || entity == Entity::Association, None);
    let (mut accounts, mut uids, mut names) = (Vec::new(), Vec::new(), Vec::new());
    for word in words {
        let (key, list) = word.split_once('=').unwrap_or(("name", word));
        let items = list.split(',').map(String::from);
        match (key.to_lowercase().trim_end_matches('s'), entity) {
            _ if word.eq_ignore_ascii_case("where") => {}
            _ if word.eq_ignore_ascii_case("withassoc") => with_pairs = true,
            ("format", _) => format = Some(list),
            ("cluster", _) => _ = super::this_cluster(list)?,
            ("account", _) | ("name", Entity::Account) => accounts.extend(items),
            ("user", _) | ("name", Entity::User) => {
                uids.extend(items.map(|name| users::uid_of(&name)).collect::<Result<Vec<_>>>()?)
            }
            ("name", Entity::Qos | Entity::Cluster) => names.extend(items),
            _ => bail!("the condition `{word}` is not supported"),
        }
    }
    let usual = match entity {
        Entity::Qos => "Name",
        Entity::Cluster => "Cluster",
        _ if with_pairs => "Cluster,Account,User,Partition,Share,GrpJobs,GrpTRES",
        Entity::User => "User",
        _ => "Account,Descr,Org",
    };
    let columns = columns::for_accounting(FIELDS, format.unwrap_or(usual))?;
    let named = |name| Row { name, ..Row::default() };
    let mut rows = match entity {
        Entity::Qos => QOS_NAMES.map(named).into(),
        Entity::Cluster => vec![named(CLUSTER_NAME)],
        _ => associations(rack, &uids).await.context("cannot list the accounts")?,
    };
    rows.retain(|row| {
        (accounts.is_empty() || accounts.contains(&row.account))
            && (uids.is_empty() || row.user.is_some_and(|uid| uids.contains(&uid)))
            && (names.is_empty() || names.iter().any(|name| name == row.name))
            && (entity != Entity::Account || !row.account.is_empty())
            && (entity != Entity::User || row.user.is_some())
    });
    if !with_pairs && entity == Entity::User {
        rows.sort_by_key(|row| row.user);
        rows.dedup_by_key(|row| row.user);
    } else if !with_pairs && entity == Entity::Account {
        rows.dedup_by(|row, earlier| row.account == earlier.account);
    }
    arguments.layout.print(columns, &rows)
}

/// Each account, followed by its users. An account that is open to all has the caller, and those that are `asked_about`.
/// Any of these who is in no account comes last.
async fn associations(rack: &Rack, asked_about: &[u32]) -> Result<Vec<Row>> {
    let (queue, caller) = (Queue::connect(rack)?.with_timeout(), users::caller()?.uid);
    let shares = queue.while_rack_is_up(queue.manager.shares()).await??;
    let of_user =
        |uid| shares.iter().find(|it| it.holder == Holder::User(uid)).map(|it| it.allowance.clone());
    let mut rows = Vec::new();
    for share in &shares {
        let Holder::Account(name) = &share.holder else { continue };
        let account =
            Row { account: name.to_string(), allowance: Some(share.allowance.clone()), ..Row::default() };
        let mut members = share.allowance.members.clone();
        if members.is_empty() {
            members.extend(asked_about.iter().chain([&caller]));
        }
        rows.push(account.clone());
        rows.extend(members.into_iter().map(|uid| Row {
            user: Some(uid),
            allowance: of_user(uid),
            ..account.clone()
        }));
    }
    let others = asked_about.iter().chain([&caller]).copied();
    for uid in others.collect::<std::collections::BTreeSet<_>>() {
        if rows.iter().all(|row| row.user != Some(uid)) {
            rows.push(Row { user: Some(uid), allowance: of_user(uid), ..Row::default() });
        }
    }
    Ok(rows)
}
