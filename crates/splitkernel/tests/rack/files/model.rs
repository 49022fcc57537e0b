//! Machines change one file, or a few names, in every way, through descriptors and mappings that they keep, and a model says what each must find.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use sk_testkit::Rack;

use super::Puppet;
use super::coherence::keep_doing;

const TURNS: usize = 100;
const BYTES_MAX: usize = 40_000;
/// While machines write at once, the file is dealt out among them in stripes, which share pages and words.
const STRIPE_BYTES: usize = 333;
const REOPEN: &str = "close(open('file', O_RDONLY))";
/// Linux writes dirty pages back by itself after 30 s, and tells the file system nothing more, as `sync_file_range` does here.
const WRITE_BACK: &str = "libc.sync_file_range(both, c.c_long(4096 * randrange(10)), c.c_long(4096 * randrange(4)), choice([2, 7])); \
                          randrange(20) or libc.syncfs(both); time.sleep(randrange(20) / 1000)";

/// `FILE_MODEL_SEED` chooses another run.
fn seed() -> u64 {
    std::env::var("FILE_MODEL_SEED").map_or(1, |seed| seed.parse().unwrap())
}

/// Makes one random change to the model, and gives the call that does the same. There are few values, so that a store
/// often puts back what an outdated page has.
fn change(random: &mut StdRng, model: &mut Vec<u8>) -> String {
    let at = random.random_range(0..(model.len() + 5000).min(BYTES_MAX));
    let length = [1, 100, 4096, 9000][random.random_range(0..4)];
    let (byte, within) = (random.random_range(0..3u8), at.min(model.len())..(at + length).min(model.len()));
    let data = format!("bytes([{byte}]) * {length}");
    let mut write = |at: usize| {
        model.resize(model.len().max(at + length), 0);
        model[at..][..length].fill(byte);
    };
    match random.random_range(0..10) {
        0 | 1 => {
            write(at);
            format!("pwrite({}, {data}, {at})", if random.random() { "both" } else { "writing" })
        }
        2 if within.end < BYTES_MAX => {
            model.extend(std::iter::repeat_n(byte, length));
            format!("write({}, {data})", if random.random() { "appending" } else { "only_appending" })
        }
        2 | 3 => {
            model.resize(at, 0);
            format!("ftruncate(both, {at})")
        }
        4 => {
            model.resize(model.len().max(at + length), 0);
            format!("posix_fallocate(both, {at}, {length})")
        }
        5 => {
            model[within].fill(0);
            format!("libc.fallocate(both, 3, c.c_long({at}), c.c_long({length}))")
        }
        _ => {
            model[within.clone()].fill(byte);
            format!("c.memset(mapped + {}, {byte}, {})", within.start, within.len())
        }
    }
}

/// The same for a change within one of the stripes that are this machine's, of so many. Only a `write` may extend the file.
fn change_own_stripe(
    random: &mut StdRng,
    model: &mut Vec<u8>,
    size: usize,
    machine: usize,
    of: usize,
) -> String {
    let stripe = random.random_range(0..=size.min(BYTES_MAX) / STRIPE_BYTES / of) * of + machine;
    let at = stripe * STRIPE_BYTES + [0, 100, STRIPE_BYTES - 1][random.random_range(0..3)];
    let (length, byte) = ((stripe + 1) * STRIPE_BYTES - at, random.random_range(0..3u8));
    let (byte, call) = match random.random_range(0..10) {
        0..6 if at + length <= size => (byte, format!("c.memset(mapped + {at}, {byte}, {length})")),
        6 if at + length <= size => {
            (0, format!("assert libc.fallocate(both, 3, c.c_long({at}), c.c_long({length})) == 0"))
        }
        _ => {
            let descriptor = if random.random() { "both" } else { "writing" };
            (byte, format!("pwrite({descriptor}, bytes([{byte}]) * {length}, {at})"))
        }
    };
    model.resize(model.len().max(at + length), 0);
    model[at..][..length].fill(byte);
    format!(
        "{call}; assert pread(both, {length}, {at}) == bytes([{byte}]) * {length}; time.sleep({}e-3)",
        random.random_range(0..30)
    )
}

struct Trial {
    seed: u64,
    random: StdRng,
    model: Vec<u8>,
    history: Vec<String>,
    machines: Vec<Puppet>,
    rack: Rack,
}

impl Trial {
    fn new(rack: Rack, mut machines: Vec<Puppet>) -> Self {
        let seed = seed();
        for puppet in &mut machines {
            puppet.run("import ctypes as c, time; libc = c.CDLL(None); libc.mmap.restype = c.c_void_p");
            puppet.run("both, writing = (open('file', O_CREAT | access) for access in (O_RDWR, O_WRONLY))");
            puppet.run(
                "appending, only_appending = (open('file', O_APPEND | access) for access in (O_RDWR, O_WRONLY))",
            );
            puppet.run("mapped = libc.mmap(None, 1 << 24, 3, mmap.MAP_SHARED, both, c.c_long(0))");
            keep_doing(
                puppet,
                "stat('file'); pread(both, 9000, 400 * urandom(1)[0] // 3); time.sleep(0.001)",
            );
        }
        Self {
            seed,
            random: StdRng::seed_from_u64(seed),
            model: Vec::new(),
            history: Vec::new(),
            machines,
            rack,
        }
    }

    fn run(&mut self, machine: usize, call: &str) {
        self.history.push(format!("machine {machine}: {call}"));
        self.machines[machine].run(call);
    }

    fn check(&mut self, machine: usize) {
        let look = match self.random.random() {
            true => "pread(both, 1 << 24, 0)".into(),
            false => format!("c.string_at(mapped, {})", self.model.len()),
        };
        let found = self.machines[machine].ask(&format!("fstat(both).st_size, {look}.hex()"));
        let hex: String = self.model.iter().flat_map(|&byte| ['0', char::from(b'0' + byte)]).collect();
        let Self { seed, history, model, .. } = self;
        assert!(
            found == format!("({}, '{hex}')", model.len()),
            "seed {seed}: {look} on machine {machine} after {history:#?}"
        );
    }

    fn take_turn(&mut self) {
        let machine = self.random.random_range(0..self.machines.len());
        let (begin, end) = match self.random.random_range(0..3) {
            0 => ("flock(both, LOCK_EX)", "flock(both, LOCK_UN)"),
            1 => ("lockf(both, LOCK_EX)", "lockf(both, LOCK_UN)"),
            _ => (REOPEN, "fsync(writing)"),
        };
        for step in 0..=self.random.random_range(1..4) {
            let call = if step == 0 { begin.into() } else { change(&mut self.random, &mut self.model) };
            self.run(machine, &call);
            if self.random.random_bool(0.4) {
                self.check(machine);
            }
        }
        self.run(machine, end);
        // A mapping needs no lock or `open`. Each machine puts back what its own page had before the other's store.
        if !self.model.is_empty() && self.random.random_bool(0.3) {
            let (at, other) =
                (self.random.random_range(0..self.model.len()), (machine + 1) % self.machines.len());
            self.run(other, REOPEN);
            for (machine, byte) in [(machine, 1), (other, 2), (machine, 1)] {
                self.run(
                    machine,
                    &format!(
                        "c.memset(mapped + {at}, {byte}, 1); fsync(both); c.string_at(mapped + {at}, 1)"
                    ),
                );
                self.model[at] = byte;
            }
        }
    }

    fn write_at_once(&mut self) {
        let (size, count) = (self.model.len(), self.machines.len());
        for (machine, puppet) in self.machines.iter_mut().enumerate() {
            let change = |_| change_own_stripe(&mut self.random, &mut self.model, size, machine, count);
            let line = format!("{REOPEN}; {}; fsync(writing)", Vec::from_iter((0..8).map(change)).join("; "));
            puppet.begin(&line);
            self.history.push(format!("machine {machine}, at once: {line}"));
        }
        let outcomes: Vec<_> = self.machines.iter_mut().map(Puppet::outcome).collect();
        assert!(
            outcomes.iter().all(|it| it == "None"),
            "seed {}: {outcomes:?} after {:#?}",
            self.seed,
            self.history
        );
        for machine in 0..count {
            self.run(machine, REOPEN);
            self.check(machine);
        }
    }

    fn finish(self) {
        let saved = std::fs::read(self.rack.files().join("file")).unwrap();
        assert!(saved == self.model, "seed {}: {:#?}", self.seed, self.history);
    }
}

#[test]
fn files_in_tmp_match_a_model_wherever_their_writes_are() {
    let rack = Rack::up("--compute 2");
    // The write buffers are then often full.
    rack.reconfigure(|config| config.file_cache = sk_protocol::size::ByteSize(48 << 20));
    std::fs::write(rack.files().join("model.py"), include_str!("scratch_model.py")).unwrap();
    let seed = seed();
    let script = format!("python3 /rack/model.py {seed} || touch /rack/round-0 /rack/round-1 /rack/round-2");
    let id =
        sk_testkit::finish(rack.command("submit --parsable -w compute-0 --wrap").arg(script)).succeeded();
    let id = id.trim();
    for (round, target) in [None, Some("compute-1"), Some("compute-0")].into_iter().enumerate() {
        sk_testkit::wait_until("a round is over", || rack.files().join(format!("round-{round}")).exists());
        if let Some(target) = target {
            let moved = rack.cli(&format!("move {id} --to {target}"));
            assert!(moved.status.success(), "{moved:?}: {:?}", rack.cli(&format!("logs {id}")));
        }
        std::fs::write(rack.files().join(format!("go-{round}")), "").unwrap();
    }
    rack.cli(&format!("wait {id}")).succeeded();
    assert_eq!(rack.cli(&format!("logs {id}")).succeeded(), "right\n", "seed {seed}");
}

/// A machine that keeps waiting for its commits is given the file without its extents, and must still know what it stores.
#[test]
fn bursts_of_synced_writes_on_two_nodes_match_a_model() {
    let (rack, first, second) = Puppet::pair();
    let seed = seed();
    let (mut machines, mut random) = ([first, second], StdRng::seed_from_u64(seed));
    for file in 0..8 {
        let (mut model, access) = (Vec::new(), ["O_WRONLY", "O_RDWR"][file % 2]);
        for machine in [file / 2 % 2, 1 - file / 2 % 2] {
            let mut calls = vec![format!("f = open('{file}', O_CREAT | {access})")];
            for _ in 0..40 {
                let hole = if file >= 4 && random.random_bool(0.1) { 5000 } else { 0 };
                let at =
                    if random.random() { model.len() + hole } else { random.random_range(0..=model.len()) };
                let (length, byte) =
                    ([1, 100, 4096][random.random_range(0..3)], random.random_range(1..10u8));
                model.resize(model.len().max(at + length), 0);
                model[at..][..length].fill(byte);
                let wait = if random.random() { "fsync(f)" } else { "fstat(f)" };
                calls.push(format!("pwrite(f, bytes([{byte}]) * {length}, {at}); {wait}"));
            }
            let look = format!("found = stat('{file}'); found.st_size, found.st_blocks, found.st_mtime_ns");
            let shown = machines[machine].ask(&format!("{}; close(f); {look}", calls.join("; ")));
            let hex: String = model.iter().flat_map(|&byte| ['0', char::from(b'0' + byte)]).collect();
            let read = format!("Path('{file}').read_bytes().hex()");
            assert!(machines[machine].ask(&read) == format!("'{hex}'"), "seed {seed}: {calls:#?}");
            assert_eq!(Puppet::on_login_machine().ask(&format!("chdir({:?}); {look}", rack.files())), shown);
            assert!(
                std::fs::read(rack.files().join(file.to_string())).unwrap() == model,
                "seed {seed}: {calls:#?}"
            );
        }
    }
}

#[test]
fn random_writes_and_stores_on_two_nodes_match_a_model() {
    let (rack, first, second) = Puppet::pair();
    let mut trial = Trial::new(rack, vec![first, second]);
    (0..TURNS).for_each(|_| trial.take_turn());
    trial.finish();
}

#[test]
fn concurrent_writers_on_nodes_and_a_login_machine_match_a_model_whenever_their_kernels_write_back() {
    let ((rack, first, second), mut user) = (Puppet::pair(), Puppet::on_login_machine());
    user.run(&format!("chdir({:?})", rack.files()));
    let mut trial = Trial::new(rack, vec![first, second, user]);
    for puppet in &mut trial.machines {
        puppet.run("from random import choice, randrange");
        keep_doing(puppet, WRITE_BACK);
    }
    for _ in 0..TURNS / 5 {
        (0..3).for_each(|_| trial.take_turn());
        trial.write_at_once();
    }
    trial.finish();
}

/// Each round has a new tree, since a node that has been recalled gets no lease for a while. The first calls meet lent names.
#[test]
fn folders_that_two_nodes_rename_and_remove_at_once_match_a_model() {
    let ((rack, first, second), mut judge) = (Puppet::pair(), Puppet::on_login_machine());
    let (mut nodes, mut random) = ([first, second], StdRng::seed_from_u64(seed()));
    for machine in nodes.iter_mut().chain([&mut judge]) {
        machine.run(&format!("exec({:?})", include_str!("names_model.py")));
    }
    for round in 0..12 {
        judge.run(&format!("mkdir(top := {:?}); chdir(top); make()", rack.files().join(round.to_string())));
        for node in &mut nodes {
            node.run(&format!("chdir('/rack/{round}'); held.clear(); hold_and_use_all()"));
        }
        for count in [1, 2, 8] {
            nodes.iter_mut().for_each(|it| it.begin(&format!("change({}, {count})", random.random::<u32>())));
            nodes.iter_mut().for_each(|node| assert_eq!(node.outcome(), "None"));
            let differences = format!("differences({})", judge.ask("model()"));
            for node in &mut nodes {
                assert_eq!(node.ask(&differences), "{}", "seed {}, round {round}", seed());
            }
        }
    }
}
