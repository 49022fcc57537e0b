//! A rolling restart of storage nodes that hold millions of files.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, bail, ensure};
use rustix::process::Signal;
use sk_protocol::ids::Role;
use sk_protocol::storage::{
    Blocks, Change, ChangeId, ChunkId, ChunkKind, ChunkReply, ChunkRequest, Commit, CommitMode, Disk, Extent,
    FileKind, FileTime, InodeId, NamesReply, NamesRequest, NewChunk, NewInode, Receipt, SessionHolder, Step,
};
use sk_storage_client::{Session, StorageClient};

use super::count_in_logs;
use crate::harness::rack::{Rack, RackOptions, output_of};

/// Each folder is made in one request, since a mount would take half an hour for millions of files.
const FILES_A_FOLDER: u64 = 500;
const WRITERS: usize = 4;
const STORE_TIMEOUT: Duration = Duration::from_secs(10);
const STORE_TRIES: usize = 100;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    rack: RackOptions,
    /// Each has a chunk. Three storage nodes need 1.6 GB of memory each for a million
    #[arg(long, default_value_t = 5_000_000, value_parser = clap::value_parser!(u64).range(FILES_A_FOLDER..))]
    files: u64,
}

pub fn run(options: Options) -> Result<()> {
    let rack = Rack::up(&options.rack, "--storage 5 --node-spill 0")?;
    let (folders, began) = (options.files / FILES_A_FOLDER, Instant::now());
    tokio::runtime::Runtime::new()?.block_on(fill(&rack, folders))?;
    rack.wait_until_replicated()?;
    println!("{} files were made in {:.0?}", folders * FILES_A_FOLDER, began.elapsed());
    for name in (0..5).map(|index| format!("storage-{index}")) {
        let mut others = rack.nodes()?;
        others.retain(|node| node.name.role == Role::Storage);
        let victim = others.remove(others.iter().take_while(|node| node.name.to_string() != name).count());
        let copied =
            || others.iter().filter_map(|node| rack.counter(node, "storage_repaired_bytes")).sum::<f64>();
        let seat_changes = || count_in_logs(&rack, Role::Storage, "changing the members");
        let (copied_before, changes_before, began) = (copied(), seat_changes()?, Instant::now());
        victim.signal(Signal::KILL)?;
        while rack.node(&name).is_ok_and(|node| node.pid.is_some()) {}
        output_of(rack.command("start --no-wait").arg(&name))?;
        while !rack.node(&name).is_ok_and(|node| node.state == "up" && node.pid != victim.pid) {
            ensure!(began.elapsed() < Duration::from_secs(600), "{name} has not come back");
            std::thread::sleep(Duration::from_millis(200));
        }
        rack.wait_until_replicated()?;
        println!(
            "{name} ({}): whole after {:.1?}; {:.0} bytes recopied, {} changes of members",
            if victim.details.get("names_member") == Some(&1) { "a member" } else { "a spare" },
            began.elapsed(),
            copied() - copied_before + rack.counter(&victim, "storage_repaired_bytes").unwrap_or(f64::NAN),
            seat_changes()? - changes_before,
        );
    }
    for folder in (0..folders).step_by(folders.div_ceil(100) as usize) {
        let file = folder * FILES_A_FOLDER + folder % FILES_A_FOLDER;
        let found = fs::read(rack.files().join(format!("{folder}/{file}")))?;
        ensure!(found == contents(file), "file {file} is wrong");
    }
    println!("a sample of the files was read back, all right");
    Ok(())
}

fn contents(file: u64) -> Vec<u8> {
    format!("{file:063}\n").into()
}

async fn fill(rack: &Rack, folders: u64) -> Result<()> {
    let client = rack.storage_client()?;
    let mut writers = tokio::task::JoinSet::new();
    for first in 0..WRITERS as u64 {
        writers.spawn(make_folders(client.clone(), (first..folders).step_by(WRITERS)));
    }
    writers.join_all().await.into_iter().collect()
}

async fn make_folders(client: StorageClient, folders: impl Iterator<Item = u64>) -> Result<()> {
    let session = Session::open(&client, SessionHolder::Visitor { description: "sk-bench".into() }).await?;
    let mut numbers = 0..0;
    for (sequence, folder) in (0..).zip(folders) {
        if numbers.end - numbers.start <= FILES_A_FOLDER {
            let NamesReply::Inodes(more) = client.ask(NamesRequest::ReserveInodes).await? else {
                bail!("the leader gave no inode numbers")
            };
            numbers = more;
        }
        let at = FileTime::from(SystemTime::now());
        let mut create = |parent, name: u64, kind| {
            let (name, inode) = (name.to_string().into(), NewInode::new(kind, 0o755, 0, 0));
            let number = InodeId(numbers.next().expect("there are enough for a folder"));
            (number, Step { change: Change::Create { parent, name, inode }, number: Some(number), at })
        };
        let files = folder * FILES_A_FOLDER..(folder + 1) * FILES_A_FOLDER;
        let chunks = store(&client, &session, files.clone()).await?;
        let (parent, step) = create(InodeId::FILES, folder, FileKind::Directory);
        let mut steps = vec![step];
        for (file, chunk) in files.zip(chunks) {
            let (inode, step) = create(parent, file, FileKind::Regular);
            let extents = vec![Extent { offset: 0, length: chunk.length, chunk: chunk.id, chunk_offset: 0 }];
            let (mode, chunks) = (CommitMode::Overwrite, vec![chunk]);
            let commit = Commit {
                inode,
                mode,
                extents,
                chunks,
                written_at: at,
                clears_set_id: false,
                printed_by: None,
            };
            steps.extend([step, Step { change: Change::Commit(commit), number: None, at }]);
        }
        let id = ChangeId { session: session.id(), sequence, finished_below: sequence };
        client.ask(NamesRequest::Replay(id, steps)).await?;
    }
    session.close().await;
    Ok(())
}

/// Gives each file's chunk, with at least two receipts.
async fn store(client: &StorageClient, session: &Session, files: Range<u64>) -> Result<Vec<NewChunk>> {
    let id_of = |file| ChunkId::new(session.id(), file, ChunkKind::Ordinary);
    let (map, mut receipts) = (client.map(), BTreeMap::<ChunkId, BTreeMap<Disk, Receipt>>::new());
    for _ in 0..STORE_TRIES {
        let lacking =
            files.clone().filter(|&file| receipts.get(&id_of(file)).is_none_or(|got| got.len() < 2));
        let chunks = Vec::from_iter(
            lacking.map(|file| (id_of(file), Blocks::seal(id_of(file), contents(file).into()))),
        );
        let Some(disk) = chunks.first().map(|(id, _)| map.ranked(*id)[0]) else {
            let chunk = |(id, receipts): (_, BTreeMap<_, _>)| NewChunk {
                id,
                length: contents(0).len() as u32,
                receipts: receipts.into_values().collect(),
                map_version: map.version,
                inline: None,
            };
            return Ok(receipts.into_iter().map(chunk).collect());
        };
        match client.ask_disk(disk, ChunkRequest::SpreadAll { chunks }, STORE_TIMEOUT).await {
            Ok(ChunkReply::SpreadAll(all)) => {
                all.into_iter().for_each(|(id, it)| _ = receipts.entry(id).or_default().insert(it.disk, it))
            }
            _ => tokio::time::sleep(Duration::from_millis(200)).await,
        }
    }
    bail!("the storage nodes take no chunks")
}
