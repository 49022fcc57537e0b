//! The process that makes a client's system calls: a line of JSON in, a line out.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use rustix::fs::{Advice, fadvise};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::deposits::{Deposit, Deposits};

pub const CLIENTS: u32 = 8;
/// No multiple of a page or a block, so that clients share both.
const LENGTHS: [usize; 4] = [8 * 13, 8 * 611, 8 * 9001, 8 * 40_001];
const REGISTERS_PER_CLIENT: u32 = 40;
const SCRATCH_FILES: u32 = 10;
/// Of those, so many are rewritten and read back.
const BUSY_SCRATCH_FILES: u32 = 8;
const REPLACED_FILES: [&str; 2] = ["first", "second"];
const RECORD_BYTES: usize = 8 * 37;

/// Bytes that one client writes and all read. The first few of each client lie side by side with the other
/// clients' in shared files, and the rest are files of their own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Register {
    pub client: u32,
    pub number: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Operation {
    /// Writes this version, counted from 1, and syncs it. Some go to a shared file through a mapping.
    Write(Register, u32),
    Read(Register),
    /// Appends a client's record with this number to the log, and syncs it.
    Append(u32, u32),
    /// Adds one to a number, under a lock.
    Count,
    /// Replaces the two files of a client's own folder by this version, in order, and syncs the folder if told to.
    /// A node that does this often gets the folder delegated.
    Replace {
        client: u32,
        version: u32,
        sync: bool,
    },
    /// Reads those files in the other order, and gives their versions. A node that does this often gets leases.
    Survey(u32),
    /// Reads the file that it has held open since the last time, which its owner may have replaced, and holds this one instead.
    Hold(Register),
    /// Reads back a file in the job's `/tmp`, and gives it this version.
    Scratch(u32),
    /// Writes and syncs a large file, and reads back and removes one that has lain for a while.
    Deposit(Deposit),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    Saved,
    /// The oldest and the newest version that some of the bytes had. Never written is version 0.
    Versions(u32, u32),
    Counted(u64),
    /// Closed, and perhaps not durable.
    Closed,
    /// Synced by a process that has made every replacement since this version, so none of those can have been lost.
    SavedSince(u32),
    /// The version that a file had, which nobody could change, and the one that it has now.
    Kept(u32, u32),
    /// Synced. An older one was found right, and removed.
    Deposited(Option<Deposit>),
    Garbage(String),
    Failed(String),
}

impl Register {
    pub fn all() -> impl Iterator<Item = Self> {
        (0..CLIENTS).flat_map(|client| (0..REGISTERS_PER_CLIENT).map(move |number| Self { client, number }))
    }

    /// Half the time a shared one, so that some data is hot and some stays as it is through many faults.
    pub fn choose(client: u32, random: &mut impl rand::Rng) -> Self {
        let limit = if random.random() { LENGTHS.len() as u32 } else { REGISTERS_PER_CLIENT };
        Self { client, number: random.random_range(0..limit) }
    }

    /// One that is a file of its own.
    pub fn choose_unshared(random: &mut impl rand::Rng) -> Self {
        let number = random.random_range(LENGTHS.len() as u32..REGISTERS_PER_CLIENT);
        Self { client: random.random_range(0..CLIENTS), number }
    }

    pub fn is_shared(self) -> bool {
        (self.number as usize) < LENGTHS.len()
    }

    fn length(self) -> usize {
        LENGTHS[self.number as usize % LENGTHS.len()]
    }

    fn place(self, root: &Path) -> (PathBuf, u64) {
        match self.is_shared() {
            true => (root.join(format!("shared-{}", self.number)), self.client as u64 * self.length() as u64),
            false => (root.join(format!("own-{}-{}", self.client, self.number)), 0),
        }
    }

    /// Every eight bytes name their version, and prove that they belong where they are.
    fn word(self, version: u32, index: usize) -> [u8; 8] {
        let identity = [self.client, self.number, version, index as u32].map(u32::to_le_bytes);
        let proof = if version == 0 { 0 } else { XxHash3_64::oneshot(identity.as_flattened()) << 32 };
        (proof | u64::from(version)).to_le_bytes()
    }

    fn contents(self, version: u32, length: usize) -> Vec<u8> {
        (0..length / 8).flat_map(|index| self.word(version, index)).collect()
    }

    fn versions(self, bytes: &[u8]) -> Answer {
        let (mut oldest, mut newest) = (u32::MAX, 0);
        for (index, word) in bytes.as_chunks().0.iter().enumerate() {
            let version = u64::from_le_bytes(*word) as u32;
            if *word != self.word(version, index) {
                return Answer::Garbage(format!("{word:02x?} at byte {}", index * 8));
            }
            (oldest, newest) = (oldest.min(version), newest.max(version));
        }
        Answer::Versions(oldest, newest)
    }

    pub fn read(self, root: &Path) -> io::Result<Answer> {
        let (path, offset) = self.place(root);
        let mut file = match File::open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Answer::Versions(0, 0)),
            opened => opened?,
        };
        let mut bytes = Vec::new();
        io::Seek::seek(&mut file, io::SeekFrom::Start(offset))?;
        file.take(self.length() as u64).read_to_end(&mut bytes)?;
        bytes.resize(self.length(), 0);
        Ok(self.versions(&bytes))
    }

    /// Of a file that is this register alone, and that nobody is writing.
    fn uncached_version(self, file: &File) -> io::Result<u32> {
        fadvise(file, 0, None, Advice::DontNeed)?;
        let mut bytes = vec![0; self.length()];
        file.read_exact_at(&mut bytes, 0)?;
        match self.versions(&bytes) {
            Answer::Versions(oldest, newest) if oldest == newest => Ok(oldest),
            other => Err(io::Error::other(format!("{self:?} was read as {other:?}"))),
        }
    }
}

#[derive(clap::Args)]
pub struct Worker {
    root: PathBuf,
    /// Leave files in this folder, for the rack to reclaim
    #[arg(long)]
    scratch: Option<PathBuf>,
    /// Shared files stay open, because `fsync` alone must be enough.
    #[arg(skip)]
    open: HashMap<PathBuf, File>,
    #[arg(skip)]
    first_replacement: Option<u32>,
    #[arg(skip)]
    held: Option<(Register, File, u32)>,
    #[arg(skip)]
    scratch_versions: [u32; BUSY_SCRATCH_FILES as usize],
    #[arg(skip)]
    deposits: Deposits,
}

impl Worker {
    pub fn run(mut self) -> Result<()> {
        if let Some(folder) = &self.scratch {
            for number in 0..SCRATCH_FILES {
                let mut file = File::create(folder.join(number.to_string()))?;
                file.write_all(b"scratch")?;
                file.sync_all()?;
            }
        }
        eprintln!("ready");
        println!("ready");
        for line in io::stdin().lines() {
            let answer = self.perform(serde_json::from_str(&line?)?);
            println!(
                "{}",
                serde_json::to_string(&answer.unwrap_or_else(|error| Answer::Failed(error.to_string())))?
            );
        }
        Ok(())
    }

    fn perform(&mut self, operation: Operation) -> io::Result<Answer> {
        match operation {
            Operation::Write(register, version) => self.write(register, version)?,
            Operation::Read(register) => return register.read(&self.root),
            Operation::Append(client, number) => {
                let mut log = File::options().append(true).create(true).open(self.root.join("log"))?;
                log.write_all(&record(client, number))?;
                log.sync_all()?;
            }
            Operation::Count => return self.count().map(Answer::Counted),
            Operation::Replace { client, version, sync } => return self.replace(client, version, sync),
            Operation::Survey(client) => return self.survey(client),
            Operation::Hold(register) => return self.hold(register),
            Operation::Scratch(version) => return self.rewrite_scratch(version),
            Operation::Deposit(deposit) => {
                let folder = self.scratch.as_ref().filter(|_| deposit.is_scratch()).unwrap_or(&self.root);
                return self.deposits.add(deposit, folder).map(Answer::Deposited);
            }
        }
        Ok(Answer::Saved)
    }

    fn write(&mut self, register: Register, version: u32) -> io::Result<()> {
        let (path, offset) = register.place(&self.root);
        let contents = register.contents(version, register.length());
        if register.is_shared() {
            // Our first write made the file long enough.
            let is_mapped = self.open.contains_key(&path) && version.is_multiple_of(4);
            if !self.open.contains_key(&path) {
                self.open.insert(path.clone(), open_or_create(&path)?);
            }
            match is_mapped {
                true => sk_test_sys::mapped_file::store_at(&self.open[&path], &contents, offset as usize)?,
                false => self.open[&path].write_all_at(&contents, offset)?,
            }
            return self.open[&path].sync_all();
        }
        let draft = path.with_extension("new");
        let mut file = File::create(&draft)?;
        file.write_all(&contents)?;
        file.sync_all()?;
        fs::rename(draft, path)
    }

    fn replace(&mut self, client: u32, version: u32, sync: bool) -> io::Result<Answer> {
        let folder = self.root.join(format!("folder-{client}"));
        if self.first_replacement.is_none() {
            fs::create_dir_all(&folder)?;
        }
        let since = *self.first_replacement.get_or_insert(version);
        for (number, name) in (0..).zip(REPLACED_FILES) {
            let register = Register { client, number };
            fs::write(folder.join("next"), register.contents(version, register.length()))?;
            fs::rename(folder.join("next"), folder.join(name))?;
        }
        if !sync {
            return Ok(Answer::Closed);
        }
        File::open(folder)?.sync_all().map(|()| Answer::SavedSince(since))
    }

    fn survey(&self, client: u32) -> io::Result<Answer> {
        let mut versions = [0; 2];
        for (number, name) in REPLACED_FILES.into_iter().enumerate().rev() {
            let register = Register { client, number: number as u32 };
            let bytes = match fs::read(self.root.join(format!("folder-{client}/{name}"))) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                bytes => bytes?,
            };
            versions[number] = match register.versions(&bytes) {
                Answer::Versions(oldest, newest) if oldest == newest && bytes.len() == register.length() => {
                    oldest
                }
                other => return Ok(Answer::Garbage(format!("{name} has {} bytes: {other:?}", bytes.len()))),
            };
        }
        Ok(Answer::Versions(versions[1], versions[0]))
    }

    fn hold(&mut self, register: Register) -> io::Result<Answer> {
        let answer = match self.held.take() {
            Some((register, file, version)) => Answer::Kept(version, register.uncached_version(&file)?),
            None => Answer::Kept(0, 0),
        };
        match File::open(register.place(&self.root).0) {
            Ok(file) => {
                self.held = Some(register.uncached_version(&file).map(|version| (register, file, version))?)
            }
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => return Err(error),
        }
        Ok(answer)
    }

    fn rewrite_scratch(&mut self, version: u32) -> io::Result<Answer> {
        let Some(folder) = &self.scratch else { return Ok(Answer::Kept(0, 0)) };
        let register = Register { client: CLIENTS, number: version % BUSY_SCRATCH_FILES };
        let file = open_or_create(&folder.join(register.number.to_string()))?;
        let written = std::mem::replace(&mut self.scratch_versions[register.number as usize], version);
        let found = if written == 0 { 0 } else { register.uncached_version(&file)? };
        file.write_all_at(&register.contents(version, register.length()), 0)?;
        file.sync_all().map(|()| Answer::Kept(written, found))
    }

    /// No `fsync`: taking a lock must revalidate, and releasing it must publish.
    fn count(&self) -> io::Result<u64> {
        let file = open_or_create(&self.root.join("counter"))?;
        file.lock()?;
        let mut bytes = [0; 8];
        _ = file.read_at(&mut bytes, 0)?;
        let count = u64::from_le_bytes(bytes) + 1;
        file.write_all_at(&count.to_le_bytes(), 0)?;
        file.unlock()?;
        Ok(count)
    }
}

fn open_or_create(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).open(path)
}

fn record(client: u32, number: u32) -> Vec<u8> {
    let body = Register { client, number }.contents(1, RECORD_BYTES - 8);
    [&client.to_le_bytes()[..], &number.to_le_bytes(), &body].concat()
}

/// Each record's client and number, if it is whole.
pub fn read_log(root: &Path) -> io::Result<Vec<Option<(u32, u32)>>> {
    let parse = |bytes: &[u8]| {
        let head = u64::from_le_bytes(*bytes.first_chunk()?);
        Some((head as u32, (head >> 32) as u32)).filter(|&(client, number)| bytes == record(client, number))
    };
    Ok(fs::read(root.join("log"))?.chunks(RECORD_BYTES).map(parse).collect())
}
