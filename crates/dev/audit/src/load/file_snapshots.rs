//! Takes snapshots of the load's files, and reads each one twice.

use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::{Shared, poll};
use crate::command::output_of;
use crate::record::{Event, FileSnapshot, now};
use crate::worker::files::{Answer, CLIENTS, Register};

/// Most of a snapshot's data is overwritten in this time, and a fault often falls within it.
const LIFETIME_SECONDS: f64 = 6.0;
/// Each snapshot excuses lost checkpoints. So with those, every second one is followed by none for long enough that a job
/// can take a checkpoint, die and resume.
const RESPITE_SECONDS: f64 = 30.0;
const REGISTERS_READ: usize = 24;

/// `mount` is the top of the rack's files.
pub fn take_until_stopped(shared: &Shared, mount: &Path, seed: u64) {
    let mut random = SmallRng::seed_from_u64(seed);
    for number in (0..).take_while(|_| shared.goes_on()) {
        let name = format!("{}-{number}", shared.name);
        let order =
            |verb| output_of(&mut shared.rack.command_with_timeout(&format!("snapshot {verb} {name}")));
        let (began, is_taken, ended) = (now(), order("create").is_ok(), now());
        if is_taken {
            let folder = mount.join(".snapshots").join(&name).join(&shared.name);
            let read = |register: Register| {
                register.read(&folder).unwrap_or_else(|error| Answer::Failed(error.to_string()))
            };
            let registers =
                (0..REGISTERS_READ).map(|_| Register::choose(random.random_range(0..CLIENTS), &mut random));
            let first: Vec<_> = registers.map(|register| (register, read(register))).collect();
            poll(|| (!shared.goes_on() || now() > ended + LIFETIME_SECONDS).then_some(()));
            let reads =
                first.into_iter().map(|(register, first)| (register, [first, read(register)])).collect();
            shared.events.note(&Event::FileSnapshot(FileSnapshot { began, ended, reads }));
        }
        // A command that has failed may still have had its effect.
        poll(|| {
            _ = order("delete");
            output_of(&mut shared.rack.command_with_timeout("snapshot list"))
                .ok()
                .filter(|list| !list.contains(&name))
        });
        if !is_taken {
            shared.events.note(&Event::FileSnapshot(FileSnapshot { began, ended: now(), reads: Vec::new() }));
        }
        if shared.options.checkpoints && number % 2 == 1 {
            poll(|| (!shared.goes_on() || now() > ended + RESPITE_SECONDS).then_some(()));
        }
        sleep(Duration::from_millis(200));
    }
}
