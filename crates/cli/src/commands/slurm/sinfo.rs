//! `sinfo`

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use clap::ArgAction;
use serde_json::json;
use sk_protocol::config::{Partition, TimeLimit};
use sk_protocol::ids::Role;
use sk_protocol::manager::{NodeInfo, NodeState};

use super::columns::{self, Field, field};
use super::fields::duration;
use super::json;
use crate::job::syntax::NodeList;
use crate::rack::{Rack, observer};

const USUAL_FORMAT: &str = "%9P %.5a %.10l %.6D %.6t %N";
const SUMMARY_FORMAT: &str = "%9P %.5a %.10l %.16F %N";
const NODE_FORMAT: &str = "%12N %.6D %9P %6t";
const LONG_FORMAT: &str = "%12N %.6D %9P %11T %.4c %.8m %E";
const REASONS_FORMAT: &str = "%20E %9u %19H %N";
/// Nodes that agree in these share an item of `--json`.
const JSON_FORMAT: &str = "%R%t%c%E";
/// These describe a line's nodes together. Nodes share a line if they agree in all other columns.
const SUMS: &str = "NDCFA";

#[derive(clap::Args)]
#[command(disable_help_flag = true, args_override_self = true, infer_long_args = true)]
pub struct Arguments {
    /// Give each node a line
    #[arg(short = 'N', long = "Node")]
    each: bool,
    /// Only these nodes
    #[arg(short, long)]
    nodes: Option<NodeList>,
    /// Only nodes in these states, such as idle,mix
    #[arg(short = 't', long, value_delimiter = ',', value_parser = states_called)]
    states: Vec<&'static [&'static str]>,
    /// The columns, such as "%P %D %C"
    #[arg(short = 'o', long, env = "SINFO_FORMAT")]
    format: Option<String>,
    /// The columns by name, such as NodeList,CPUsState
    #[arg(short = 'O', long = "Format", value_name = "FIELDS")]
    fields: Option<String>,
    /// Only nodes that take no jobs, and why
    #[arg(short = 'R', long)]
    list_reasons: bool,
    /// Only nodes that do not answer
    #[arg(short, long)]
    dead: bool,
    /// Only nodes that answer
    #[arg(short, long)]
    responding: bool,
    /// Show one line
    #[arg(short, long)]
    summarize: bool,
    /// Show more
    #[arg(short, long)]
    long: bool,
    /// Print JSON, with some of the fields that Slurm has
    #[arg(long)]
    json: bool,
    /// Print no header
    #[arg(short = 'h', long)]
    noheader: bool,
    /// Only these partitions, each of which has all the nodes
    #[arg(short, long)]
    partition: Option<String>,
    #[arg(short, long, short_alias = 'e', aliases = ["exact", "federation", "hide", "local", "noconvert"], hide = true)]
    all: bool,
    /// Print help
    #[arg(long, action = ArgAction::Help)]
    help: (),
}

struct Row {
    partition: Partition,
    nodes: Vec<NodeInfo>,
    /// Memory is the rack's, so a job on any node may have all of it.
    memory_bytes: u64,
    free_bytes: u64,
}

const FIELDS: &[Field<Row>] = &[
    field('P', &["Partition"], "PARTITION", |row| {
        format!("{}{}", row.partition.name, if row.partition.is_default { "*" } else { "" })
    }),
    field('R', &["PartitionName"], "PARTITION", |row| row.partition.name.clone()),
    field('a', &["Available"], "AVAIL", |_| "up".into()),
    field('l', &["Time"], "TIMELIMIT", |row| time(row.partition.max_time)),
    field('L', &["DefaultTime"], "DEFAULTTIME", |row| row.partition.default_time.map_or("n/a".into(), time)),
    field('f', &["Features"], "AVAIL_FEATURES", |_| "(null)".into()),
    field('G', &["Gres"], "GRES", |_| "(null)".into()),
    field('N', &["NodeList"], "NODELIST", |row| {
        NodeList(row.nodes.iter().map(|node| node.name).collect()).to_string()
    }),
    field('n', &["NodeHost"], "HOSTNAMES", |row| row.nodes[0].name.to_string()),
    field('o', &["NodeAddr"], "NODE_ADDR", |row| {
        row.nodes[0].address.rsplit_once(':').unwrap_or_default().0.into()
    }),
    field('D', &["Nodes"], "NODES", |row| row.nodes.len().to_string()),
    field('t', &["StateCompact"], "STATE", |row| states_of(&row.nodes[0])[0].into()),
    field('T', &["StateLong"], "STATE", |row| states_of(&row.nodes[0])[1].into()),
    field('E', &["Reason"], "REASON", |row| row.nodes[0].note.clone().unwrap_or("none".into())),
    field('c', &["CPUs"], "CPUS", |row| row.nodes[0].cpus.to_string()),
    field('C', &["CPUsState"], "CPUS(A/I/O/T)", |row| tally(row, |node| (node.allocated_cpus, node.cpus))),
    field('F', &["NodeAIOT"], "NODES(A/I/O/T)", |row| tally(row, |node| (node.allocated_cpus, 1))),
    field('A', &["NodeAI"], "NODES(A/I)", |row| {
        tally(row, |node| (node.allocated_cpus, 1)).split('/').take(2).collect::<Vec<_>>().join("/")
    }),
    field('u', &["User"], "USER", |_| "Unknown".into()),
    field('H', &["TimeStamp"], "TIMESTAMP", |_| "Unknown".into()),
    field('m', &["Memory"], "MEMORY", |row| (row.memory_bytes >> 20).to_string()),
    field(' ', &["AllocMem"], "ALLOCMEM", |row| ((row.memory_bytes - row.free_bytes) >> 20).to_string()),
    field('e', &["FreeMem"], "FREE_MEM", |row| (row.free_bytes >> 20).to_string()),
];

pub async fn execute(rack: &Rack, arguments: Arguments) -> Result<()> {
    let usual = match (arguments.long, arguments.each, arguments.summarize) {
        _ if arguments.list_reasons => REASONS_FORMAT,
        (true, ..) => LONG_FORMAT,
        (_, true, _) => NODE_FORMAT,
        (.., true) => SUMMARY_FORMAT,
        _ => USUAL_FORMAT,
    };
    let columns = match &arguments.fields {
        _ if arguments.json => columns::by_letters(FIELDS, JSON_FORMAT)?,
        Some(fields) => columns::by_names(FIELDS, fields)?,
        None => columns::by_letters(FIELDS, arguments.format.as_deref().unwrap_or(usual))?,
    };
    let (config, endpoint) = rack.connect()?;
    let status = observer(&config, &endpoint).status().await?;
    let (memory_bytes, free_bytes) =
        (status.reservable_bytes, status.reservable_bytes.saturating_sub(status.reserved_bytes));
    let is_wanted = |node: &NodeInfo| {
        let is_in = |states: &&[&str]| states.contains(&states_of(node)[0]);
        node.name.role == Role::Compute
            && arguments.nodes.as_ref().is_none_or(|list| list.0.contains(&node.name))
            && !(arguments.list_reasons && node.state == NodeState::Up)
            && !(if node.state == NodeState::Down { arguments.responding } else { arguments.dead })
            && (arguments.states.is_empty() || arguments.states.iter().any(is_in))
    };

    let mut partitions = config.all_partitions();
    // As under Slurm, a name that is no partition's selects nothing.
    if let Some(names) = arguments.partition.as_ref().filter(|_| !config.partitions.is_empty()) {
        partitions.retain(|it| names.split(',').any(|name| name.trim() == it.name));
    }
    let (nodes, mut lines) = (Vec::from_iter(status.nodes.into_iter().filter(is_wanted)), BTreeMap::new());
    for (partition, node) in partitions.iter().flat_map(|it| nodes.iter().map(move |node| (it, node))) {
        let alone = Row { partition: partition.clone(), nodes: vec![node.clone()], memory_bytes, free_bytes };
        let own = columns.iter().filter(|column| !SUMS.contains(column.field.letter));
        let key =
            (arguments.each.then_some(node.name), own.map(|it| (it.field.value)(&alone)).collect::<Vec<_>>());
        let line = lines.entry(key).or_insert(Row { nodes: Vec::new(), ..alone });
        // Partitions share a line unless a column tells them apart, and a node counts once in it.
        if line.partition.name == partition.name {
            line.nodes.push(node.clone());
        }
    }
    let mut rows: Vec<_> = lines.into_values().collect();
    rows.sort_by_cached_key(|row| {
        (arguments.each.then_some(row.nodes[0].name), row.partition.name.clone(), row.nodes[0].name)
    });
    if arguments.json {
        return json::print("sinfo", rows.iter().map(as_json).collect());
    }
    columns::print(&columns, &rows, !arguments.noheader)
}

fn as_json(row: &Row) -> serde_json::Value {
    let counts = |count| {
        let [allocated, idle, other, total] = count_up(row, count);
        json!({ "allocated": allocated, "idle": idle, "other": other, "total": total })
    };
    let (first, mut nodes) = (&row.nodes[0], counts(|node| (node.allocated_cpus, 1)));
    let mut cpus = counts(|node| (node.allocated_cpus, node.cpus));
    nodes["nodes"] = row.nodes.iter().map(|node| node.name.to_string()).collect();
    (cpus["minimum"], cpus["maximum"]) = (first.cpus.into(), first.cpus.into());
    let (all, free) = (row.memory_bytes >> 20, json::number(Some(row.free_bytes >> 20)));
    json!({
        "partition": { "name": row.partition.name },
        "node": { "state": flags_of(first) },
        "nodes": nodes,
        "cpus": cpus,
        "memory": {
            "minimum": all,
            "maximum": all,
            "allocated": (row.memory_bytes - row.free_bytes) >> 20,
            "free": { "minimum": free, "maximum": free },
        },
        "reason": { "description": first.note.as_deref().unwrap_or_default() },
    })
}

/// Slurm's state of a node, and the flags that go with it.
pub fn flags_of(node: &NodeInfo) -> Vec<String> {
    match states_of(node)[1] {
        "draining" => vec!["MIXED".into(), "DRAIN".into()],
        "drained" => vec!["IDLE".into(), "DRAIN".into()],
        state => vec![state.to_uppercase()],
    }
}

fn time(limit: TimeLimit) -> String {
    limit.seconds().map_or("infinite".into(), |seconds| duration(seconds, false))
}

/// The short names of the states that a filter selects. As under Slurm, some names stand for several.
fn states_called(name: &str) -> Result<&'static [&'static str]> {
    Ok(match &*name.to_lowercase() {
        "all" => &["idle", "mix", "alloc", "drng", "drain", "down"],
        "idle" => &["idle"],
        "mix" | "mixed" => &["mix"],
        "alloc" | "allocated" => &["alloc", "mix"],
        "drain" => &["drain", "drng"],
        "drng" | "draining" => &["drng"],
        "drained" => &["drain"],
        "down" | "no_respond" => &["down"],
        // No node is ever in these.
        "comp" | "completing" | "fail" | "future" | "futr" | "maint" | "planned" | "power_down"
        | "powered_down" | "powering_down" | "powering_up" | "reserved" | "resv" | "unk" | "unknown" => &[],
        _ => bail!("write idle, mix, alloc, drain, draining, drained or down"),
    })
}

/// Short and long.
fn states_of(node: &NodeInfo) -> [&'static str; 2] {
    match node.state {
        NodeState::Up if node.allocated_cpus == 0 => ["idle", "idle"],
        NodeState::Up if node.allocated_cpus < node.cpus => ["mix", "mixed"],
        NodeState::Up => ["alloc", "allocated"],
        NodeState::Draining => ["drng", "draining"],
        NodeState::Drained => ["drain", "drained"],
        NodeState::Joining | NodeState::Sick | NodeState::Down => ["down", "down"],
    }
}

fn tally(row: &Row, count: fn(&NodeInfo) -> (u32, u32)) -> String {
    count_up(row, count).map(|number| number.to_string()).join("/")
}

/// Allocated, idle, other and total. `count` gives a node's allocated and total.
fn count_up(row: &Row, count: fn(&NodeInfo) -> (u32, u32)) -> [u32; 4] {
    let [mut allocated, mut idle, mut other] = [0; 3];
    for node in &row.nodes {
        let (taken, total) = count(node);
        allocated += taken.min(total);
        *if node.state == NodeState::Up { &mut idle } else { &mut other } += total.saturating_sub(taken);
    }
    [allocated, idle, other, allocated + idle + other]
}
