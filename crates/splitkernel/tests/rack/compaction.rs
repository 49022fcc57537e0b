//! Overwriting a file needs no room, as on a local disk, though each write makes a new chunk.

use sk_testkit::{Rack, wait_until};

/// Fills a file of that many MiB, overwrites random blocks until it has written twice as much again, and checks every block.
const OVERWRITE: &str = "
import os, random, sys
path, blocks, size = sys.argv[1], int(sys.argv[2]) * 8, 128 << 10
file, versions = os.open(path, os.O_CREAT | os.O_RDWR), [0] * blocks
if path.endswith('unlinked'):
    os.unlink(path)
contents = lambda block: f'{block:7} {versions[block]:7} '.encode() * (size // 16)
for block in range(blocks):
    os.pwrite(file, contents(block), block * size)
os.fsync(file)
print('filled', flush=True)
input()
for block in random.choices(range(blocks), k=2 * blocks):
    versions[block] += 1
    os.pwrite(file, contents(block), block * size)
os.fsync(file)
os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
assert all(os.pread(file, size, block * size) == contents(block) for block in range(blocks))
";

#[test]
fn files_that_take_most_of_the_rack_can_be_overwritten_at_random_and_the_room_comes_back() {
    // No second copy of the larger file would fit.
    let rack = Rack::up("--compute 2 --node-disk 600M");
    let mut jobs = [("/rack/table", "330"), ("/rack/unlinked", "100")]
        .map(|(path, mebibytes)| rack.spawn("--mem 128M", &["python3", "-c", OVERWRITE, path, mebibytes]));
    jobs.iter_mut().for_each(|job| assert_eq!(job.read_line(), "filled"));
    jobs.iter_mut().for_each(|job| job.write_line("go"));
    jobs.into_iter().for_each(|job| drop(job.finish().succeeded()));
    wait_until("dead bytes are at most half of the live ones", || {
        rack.used_bytes("storage") <= 3 * (495 << 20)
    });
}

/// Fills 78% of the rack with files of 160K, overwrites 60K of each, and checks them all.
const OVERWRITE_SMALL_FILES: &str = "
import os
rack, size, part = os.statvfs('/rack'), 160 << 10, 60 << 10
numbers = range(int(rack.f_blocks * rack.f_frsize * 0.78) // size)
contents = lambda number, version, length: f'{number:7} {version:7} '.encode() * (length // 16)
for version, mode, length in [(0, 'wb', size), (1, 'r+b', part)]:
    for number in numbers:
        with open(f'/rack/{number}', mode) as file:
            file.write(contents(number, version, length))
            file.flush()
            os.fsync(file.fileno())
for number in numbers:
    with open(f'/rack/{number}', 'rb') as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        assert file.read() == contents(number, 1, part) + contents(number, 0, size - part)
";

#[test]
fn small_files_that_take_most_of_the_rack_can_be_overwritten_too() {
    let rack = Rack::up("--node-disk 132M");
    rack.spawn("--mem 128M", &["python3", "-c", OVERWRITE_SMALL_FILES]).finish().succeeded();
}
