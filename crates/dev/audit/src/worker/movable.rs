//! Batch programs that are moved, suspended and resumed, and the reader of their files.
//!
//! Each step has one effect, which stores a fresh random [`Mark`]. A step that is run again stores another mark, so an
//! effect that happened twice, or was seen and then undone, shows in the files.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::{Rng, TryRngCore};
use rustix::fs::{FlockOperation, fcntl_lock};
use serde::{Deserialize, Serialize};

pub const STEPS: usize = 40;
/// A third of the program's memory.
pub const CACHE: &str = "12M";
/// Once a file of this name lies beside a program's folder, the program no longer rests.
pub const HURRY: &str = "hurry";
const PAGES: usize = 9216;
const PAGES_PER_STEP: usize = 60;
const SHORT_REST: Duration = Duration::from_millis(100);
/// Long enough for a checkpoint and a fault, even in a program whose every effect voids its checkpoint.
const LONG_REST: Duration = Duration::from_secs(3);
const DATA: &str = "data";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum)]
pub enum Program {
    /// Writes to one file through one descriptor.
    Stream,
    /// Keeps its marks in `/tmp`, where each step makes a new file from the last and renames it over that.
    Scratch,
    /// Opens a file, appends to it and closes it.
    Append,
    /// Reads a file, writes a longer one and renames that over the first.
    Counter,
    /// Overwrites a part of a file, and cuts off a part of its end.
    Overwrite,
    /// Moves the first file of one folder to another.
    WorkQueue,
    /// Appends and calls `fsync`.
    Journal,
    /// Extends a file under an exclusive lock, which its readers wait for.
    Database,
    /// Holds a lock throughout, and fills the locked file only in its last step.
    LockHolder,
}

impl Program {
    /// Whether a step's effect is durable by the time that the step is printed.
    pub fn confirms_each_step(self) -> bool {
        matches!(self, Self::Journal | Self::Database)
    }

    /// Whether no step but the last voids a checkpoint, while nobody else looks at the files.
    pub fn keeps_checkpoints(self) -> bool {
        matches!(self, Self::Stream | Self::Scratch | Self::Append | Self::Overwrite | Self::LockHolder)
    }

    /// The longer records cross pages.
    fn record_bytes(self) -> usize {
        8 * if matches!(self, Self::Stream | Self::Overwrite | Self::Scratch) { 1501 } else { 3 }
    }

    fn encode(self, marks: &[Mark]) -> Vec<u8> {
        marks.iter().flat_map(|mark| mark.0.to_le_bytes().repeat(self.record_bytes() / 8)).collect()
    }

    /// The marks before the first record that is blank or half written.
    fn decode(self, bytes: &[u8]) -> Vec<Mark> {
        let mark = |record: &[u8]| {
            let words = record.as_chunks().0;
            let is_whole = words[0] != [0; 8] && words.iter().all(|word| *word == words[0]);
            is_whole.then(|| Mark(u64::from_le_bytes(words[0])))
        };
        bytes.chunks_exact(self.record_bytes()).map_while(mark).collect()
    }
}

/// A step's number in the top byte, and random bits below it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark(u64);

impl Mark {
    pub fn new(step: usize, random: u32) -> Self {
        Self((step as u64) << 56 | 1 << 32 | u64::from(random))
    }

    pub fn step(self) -> usize {
        (self.0 >> 56) as usize
    }
}

impl std::fmt::Debug for Mark {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "{}:{:x}", self.step(), self.0 as u32)
    }
}

/// Names one run of a program from its beginning, and its folder. A resumed attempt continues its predecessor's run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RunId(pub u32);

/// A line of a program's output.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Line {
    /// Its files are set up.
    Began(RunId),
    /// The step's effect has returned.
    Step(Mark),
    /// Anything else, such as the program's complaint about its memory or files.
    Complaint(String),
}

/// What a reader found in the files of one run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Contents {
    pub run: RunId,
    pub marks: Vec<Mark>,
    /// Whether the reader got a lock that the run holds for as long as it lives.
    pub has_ended: bool,
}

#[derive(clap::Args)]
pub struct Worker {
    program: Program,
    /// Each run makes a folder of its own in this one.
    folder: PathBuf,
    /// Print the contents of every run's files, and run nothing
    #[arg(long)]
    read: bool,
}

impl Worker {
    pub fn run(&self) -> Result<()> {
        if self.read {
            return say(&read_runs(self.program, &self.folder)?);
        }
        let (id, mut random) = (RunId(rand::random()), rand::rngs::OsRng.unwrap_err());
        let mut memory = Memory::new();
        let mut run = Run::set_up(self.program, &self.folder, id)?;
        say(&Line::Began(id))?;
        for step in 0..STEPS {
            if !self.folder.with_file_name(HURRY).exists() {
                sleep(if random.random_ratio(1, 10) { LONG_REST } else { SHORT_REST });
            }
            // The kernel's random bits are no part of a checkpoint, unlike a generator's state.
            let mark = Mark::new(step, random.random());
            (0..PAGES_PER_STEP).try_for_each(|_| memory.update(rand::random_range(0..PAGES), mark))?;
            run.check()?;
            run.store(mark)?;
            say(&Line::Step(mark))?;
        }
        (0..PAGES).try_for_each(|page| memory.check(page))?;
        run.check()
    }
}

fn say(line: &impl Serialize) -> Result<()> {
    Ok(io::stdout().write_all((serde_json::to_string(line)? + "\n").as_bytes())?)
}

/// Pages, and the word with which each was last filled.
struct Memory {
    pages: Vec<[u64; 512]>,
    words: Vec<u64>,
}

impl Memory {
    fn new() -> Self {
        let words: Vec<_> = (1..=PAGES as u64).collect();
        Self { pages: words.iter().map(|&word| [word; 512]).collect(), words }
    }

    fn check(&self, page: usize) -> Result<()> {
        ensure!(self.pages[page] == [self.words[page]; 512], "page {page} is wrong");
        Ok(())
    }

    fn update(&mut self, page: usize, mark: Mark) -> Result<()> {
        self.check(page)?;
        self.words[page] = mark.0 + page as u64;
        self.pages[page].fill(self.words[page]);
        Ok(())
    }
}

struct Run {
    program: Program,
    folder: PathBuf,
    file: File,
    marks: Vec<Mark>,
}

impl Run {
    /// The folder gets its name last, so that readers find it complete.
    fn set_up(program: Program, parent: &Path, id: RunId) -> Result<Self> {
        let parent = if program == Program::Scratch { Path::new("/tmp") } else { parent };
        let (draft, folder) = (parent.join(format!("draft-{}", id.0)), parent.join(id.0.to_string()));
        fs::create_dir_all(&draft)?;
        let file = File::options().read(true).write(true).create_new(true).open(draft.join(DATA))?;
        match program {
            Program::Overwrite => file.write_all_at(&vec![0; 2 * STEPS * program.record_bytes()], 0)?,
            Program::LockHolder => file.lock()?,
            Program::WorkQueue => {
                ["queued", "done"].iter().try_for_each(|name| fs::create_dir(draft.join(name)))?;
                (0..STEPS).try_for_each(|step| fs::write(draft.join(format!("queued/{step:03}")), []))?;
            }
            _ => {}
        }
        fs::rename(draft, &folder)?;
        Ok(Self { program, folder, file, marks: Vec::new() })
    }

    fn store(&mut self, mark: Mark) -> Result<()> {
        let Self { program, folder, file, marks } = self;
        let (path, record) = (folder.join(DATA), program.encode(&[mark]));
        marks.push(mark);
        match program {
            Program::Stream => file.write_all(&record)?,
            Program::Append => File::options().append(true).open(path)?.write_all(&record)?,
            Program::Journal => file.write_all(&record).and_then(|()| file.sync_all())?,
            Program::Counter | Program::Scratch => {
                fs::write(folder.join("next"), [fs::read(&path)?, record].concat())?;
                fs::rename(folder.join("next"), path)?;
            }
            Program::Overwrite => {
                file.write_all_at(&record, (mark.step() * record.len()) as u64)?;
                file.set_len(file.metadata()?.len() - record.len() as u64)?;
            }
            Program::WorkQueue => {
                let first =
                    names_in(&folder.join("queued"))?.into_iter().min().context("the queue is empty")?;
                ensure!(first.parse() == Ok(mark.step()), "{first} is first in the queue at {mark:?}");
                fs::rename(folder.join("queued").join(first), folder.join(format!("done/{}", mark.0)))?;
            }
            Program::Database => {
                fcntl_lock(&*file, FlockOperation::LockExclusive)?;
                file.write_all_at(&record, file.metadata()?.len())?;
                fcntl_lock(&*file, FlockOperation::Unlock)?;
            }
            Program::LockHolder if marks.len() == STEPS => file.write_all(&program.encode(marks))?,
            Program::LockHolder => {}
        }
        Ok(())
    }

    /// The files must be those of the same instant as the memory.
    fn check(&self) -> Result<()> {
        let found = marks_in(self.program, &self.folder, File::open(self.folder.join(DATA))?)?;
        let is_unwritten = self.program == Program::LockHolder && self.marks.len() < STEPS;
        let stored = if is_unwritten { &[] } else { &self.marks[..] };
        ensure!(
            found == stored,
            "after {} steps its files hold {found:?}, and not {stored:?}",
            self.marks.len()
        );
        let (bytes, records) = (self.file.metadata()?.len() as usize, 2 * STEPS - self.marks.len());
        let is_cut = self.program != Program::Overwrite || bytes == records * self.program.record_bytes();
        ensure!(is_cut, "after {} steps its file has {bytes} bytes", self.marks.len());
        Ok(())
    }
}

/// Reads the files of all runs in `folder`, as another party.
pub fn read_runs(program: Program, folder: &Path) -> io::Result<Vec<Contents>> {
    let names = match names_in(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        names => names?,
    };
    let read = |run: RunId| {
        let folder = folder.join(run.0.to_string());
        let file = File::open(folder.join(DATA))?;
        if program == Program::Database {
            fcntl_lock(&file, FlockOperation::LockShared)?;
        }
        let has_ended = program == Program::LockHolder && file.try_lock_shared().is_ok();
        Ok(Contents { run, marks: marks_in(program, &folder, file)?, has_ended })
    };
    names.iter().filter_map(|name| name.parse().ok().map(RunId)).map(read).collect()
}

fn marks_in(program: Program, folder: &Path, mut data: File) -> io::Result<Vec<Mark>> {
    if program == Program::WorkQueue {
        let names = names_in(&folder.join("done"))?;
        let mut marks: Vec<_> = names.iter().filter_map(|name| name.parse().ok().map(Mark)).collect();
        marks.sort_unstable();
        return Ok(marks);
    }
    let mut bytes = Vec::new();
    data.read_to_end(&mut bytes)?;
    Ok(program.decode(&bytes))
}

fn names_in(folder: &Path) -> io::Result<Vec<String>> {
    fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}
