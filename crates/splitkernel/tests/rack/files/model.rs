//! Two nodes take turns to change one file in every way, through descriptors and mappings that they keep.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::Puppet;
use super::coherence::keep_doing;

const TURNS: usize = 100;
const BYTES_MAX: usize = 40_000;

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

fn run(seed: u64) {
    let (rack, first, second) = Puppet::pair();
    let (mut puppets, mut random, mut model) = ([first, second], StdRng::seed_from_u64(seed), Vec::new());
    for puppet in &mut puppets {
        puppet.run("import ctypes as c, time; libc = c.CDLL(None); libc.mmap.restype = c.c_void_p");
        puppet.run("both, writing = (open('file', O_CREAT | access) for access in (O_RDWR, O_WRONLY))");
        puppet.run(
            "appending, only_appending = (open('file', O_APPEND | access) for access in (O_RDWR, O_WRONLY))",
        );
        puppet.run("mapped = libc.mmap(None, 1 << 24, 3, mmap.MAP_SHARED, both, c.c_long(0))");
        keep_doing(puppet, "stat('file'); pread(both, 9000, 400 * urandom(1)[0] // 3); time.sleep(0.001)");
    }
    let mut history = Vec::new();
    for _ in 0..TURNS {
        let node = random.random_range(0..2);
        let (begin, end) = match random.random_range(0..3) {
            0 => ("flock(both, LOCK_EX)", "flock(both, LOCK_UN)"),
            1 => ("lockf(both, LOCK_EX)", "lockf(both, LOCK_UN)"),
            _ => ("close(open('file', O_RDONLY))", "fsync(writing)"),
        };
        let changes = (0..random.random_range(1..4)).map(|_| Some(()));
        for step in [None].into_iter().chain(changes) {
            let call = step.map_or(begin.into(), |()| change(&mut random, &mut model));
            history.push(format!("compute-{node}: {call}"));
            puppets[node].run(&call);
            if random.random_bool(0.4) {
                let look = match random.random() {
                    true => "pread(both, 1 << 24, 0)".into(),
                    false => format!("c.string_at(mapped, {})", model.len()),
                };
                let found = puppets[node].ask(&format!("fstat(both).st_size, {look}.hex()"));
                let hex: String = model.iter().flat_map(|&byte| ['0', char::from(b'0' + byte)]).collect();
                assert!(
                    found == format!("({}, '{hex}')", model.len()),
                    "seed {seed}: {look} after {history:#?}"
                );
            }
        }
        history.push(format!("compute-{node}: {end}"));
        puppets[node].run(end);
        // A mapping needs no lock or `open`. Each node puts back what its own page had before the other's store.
        if !model.is_empty() && random.random_bool(0.3) {
            let at = random.random_range(0..model.len());
            puppets[1 - node].run("close(open('file', O_RDONLY))");
            for (node, byte) in [(node, 1), (1 - node, 2), (node, 1)] {
                let call =
                    format!("c.memset(mapped + {at}, {byte}, 1); fsync(both); c.string_at(mapped + {at}, 1)");
                history.push(format!("compute-{node}: {call}"));
                puppets[node].run(&call);
                model[at] = byte;
            }
        }
    }
    assert!(std::fs::read(rack.files().join("file")).unwrap() == model, "seed {seed}: {history:#?}");
}

/// `FILE_MODEL_SEED` chooses another run.
#[test]
fn random_writes_and_stores_on_two_nodes_match_a_model() {
    run(std::env::var("FILE_MODEL_SEED").map_or(1, |seed| seed.parse().unwrap()));
}
