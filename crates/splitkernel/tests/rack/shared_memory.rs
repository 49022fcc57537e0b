//! Shared memory is paged like any other, and stays shared meanwhile.

use sk_testkit::{Rack, Running, wait_until};

const CACHE_BYTES: u64 = 32 << 20;

/// Each stage prints its name and waits for a line, so that the test can look from outside.
const PRELUDE: &str = "import ctypes, mmap, multiprocessing, os, random, sys
MIB = 1 << 20
def piece(index, round=0): return random.Random(index * 2 + round).randbytes(MIB)
def stage(name): print(name, flush=True); sys.stdin.readline()
def in_child(work):
    if (pid := os.fork()) == 0: work(); os._exit(0)
    return pid
def succeeded(*pids): assert all(os.waitpid(pid, 0)[1] == 0 for pid in pids)
";

fn python(rack: &Rack, options: &str, script: &str) -> Running {
    rack.spawn(options, &["/usr/bin/python3", "-c", &format!("{PRELUDE}{script}")])
}

#[test]
fn fallocate_promises_no_room_twice() {
    let script = "
def allocated(mebibytes):
    file = os.open('/dev/shm', os.O_RDWR | os.O_TMPFILE)
    try: os.posix_fallocate(file, 0, mebibytes * MIB)
    except OSError as error: assert error.strerror.startswith('No space'); return None
    assert os.fstat(file).st_blocks * 512 == mebibytes * MIB
    return file
assert not allocated(129) and (first := allocated(80)) and not allocated(80)
os.pwrite(first, bytes([1]) * 8 * MIB, 0); os.posix_fallocate(first, 0, 128 * MIB); os.ftruncate(first, 0)
assert allocated(80)";
    python(&Rack::up(""), "--mem 128M", script).finish().succeeded();
}

#[test]
fn shared_memory_stays_on_its_node_while_it_is_locked() {
    let script = "
libc, mapping, resident = ctypes.CDLL(None), mmap.mmap(-1, 4 * MIB), ctypes.create_string_buffer(1024)
whole = ctypes.byref(ctypes.c_char.from_buffer(mapping)), ctypes.c_size_t(4 * MIB)
def left_after_a_scan():
    for _ in range(3): bytes([1]) * (64 * MIB)
    libc.mincore(*whole, resident)
    return sum(resident.raw)
mapping[:] = piece(0) * 4
assert libc.mlock(*whole) == 0 and left_after_a_scan() == 1024
assert libc.munlock(*whole) == 0
while left_after_a_scan() == 1024: pass
libc.shmat.restype, segment, LOCK, UNLOCK = ctypes.c_void_p, libc.shmget(0, 4 * MIB, 0o600), 11, 12
assert libc.shmctl(segment, LOCK, None) == 0
whole = ctypes.c_void_p(libc.shmat(segment, None, 0)), whole[1]
ctypes.memset(whole[0], 1, 4 * MIB)
assert left_after_a_scan() == 1024 and libc.shmctl(segment, UNLOCK, None) == 0
while left_after_a_scan() == 1024: pass";
    python(&Rack::up(""), "--cache 32M", script).finish().succeeded();
}

#[test]
fn shared_files_take_the_calls_that_tmpfs_takes() {
    let script = "
import errno, fcntl, time
def error_of(call, *arguments):
    try: call(*arguments)
    except OSError as error: return errno.errorcode[error.errno]
file = os.memfd_create('table'); os.write(file, b'text')
assert os.read(os.open(f'/proc/self/fd/{file}', fcntl.fcntl(file, fcntl.F_GETFL)), 9) == b'text'
assert error_of(mmap.mmap, -1, MIB, mmap.MAP_SHARED | mmap.MAP_PRIVATE) == 'EINVAL'
os.setxattr(file, 'user.a', bytes(60000)); os.setxattr(file, 'user.a', b'1'); os.setxattr(file, 'user.b', piece(0)[:999])
assert error_of(os.setxattr, file, 'user.a', b'', os.XATTR_CREATE) == 'EEXIST'
print('ready', flush=True)
while not os.path.exists('/rack/go'): time.sleep(0.05)
assert os.listxattr(file) == ['user.a', 'user.b'] and os.getxattr(file, 'user.b') == piece(0)[:999]
assert [error_of(os.removexattr, file, 'user.a') for _ in range(2)] == [None, 'ENODATA']";
    let rack = Rack::up("--compute 2");
    std::fs::write(rack.files().join("script.py"), format!("{PRELUDE}{script}")).unwrap();
    let id = crate::batch::submit(&rack, "", "exec /usr/bin/python3 /rack/script.py");
    let log = || crate::suspending::log(&rack, &id);
    wait_until("it is ready", || !log().is_empty());
    assert_eq!(log(), "ready\n");
    rack.cli(&format!("move {id}")).succeeded();
    std::fs::write(rack.files().join("go"), "").unwrap();
    assert!(rack.cli(&format!("wait {id}")).status.success(), "{}", log());
}

#[test]
fn a_listing_has_each_name_once_while_its_files_are_replaced() {
    let script = "
os.chdir('/dev/shm'); names, seen = [str(it) for it in range(3000)], []
for name in names: os.mknod(name)
for entry in os.scandir():
    seen.append(entry.name); assert len(seen) <= len(names)
    for name in entry.name, random.choice(names): os.mknod('new'); os.rename('new', name)
assert sorted(seen) == sorted(names)";
    python(&Rack::up(""), "", script).finish().succeeded();
}

#[test]
fn paging_sends_no_signal_for_a_lease() {
    let script = "
import contextlib, fcntl
file = os.open('/dev/shm/leased', os.O_RDWR | os.O_CREAT)
with contextlib.suppress(BlockingIOError): fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
for index in range(64): os.write(file, piece(index))";
    python(&Rack::up(""), "--cache 32M", script).finish().succeeded();
}

/// `tar --sparse` reads no file that has no blocks.
#[test]
fn a_shared_file_has_blocks_as_soon_as_it_is_stored_to() {
    let script = "
file = os.open('/dev/shm/table', os.O_RDWR | os.O_CREAT); os.ftruncate(file, MIB); mapping = mmap.mmap(file, MIB)
assert os.fstat(file).st_blocks == 0
mapping[:] = piece(0)
assert os.fstat(file).st_blocks > 0
os.ftruncate(file, 0); os.ftruncate(file, MIB)
assert os.fstat(file).st_blocks == 0
mapping[0] = 0; mapping[MIB - 1] = 1; mapping.flush(0, 4096); os.fchmod(file, 0o600)
assert os.fstat(file).st_blocks > 0";
    python(&Rack::up(""), "", script).finish().succeeded();
}

#[test]
fn a_shared_object_many_times_the_cache_lives_on_memory_nodes_and_outlasts_one() {
    let rack = Rack::up("");
    let script = "
file = os.memfd_create('large'); os.ftruncate(file, 128 * MIB); mapping = mmap.mmap(file, 128 * MIB)
def store():
    for index in range(0, 128, 2): mapping[index * MIB:(index + 1) * MIB] = piece(index)
child = in_child(store)
for index in range(1, 128, 2): os.pwrite(file, piece(index), index * MIB)
succeeded(child)
libc, resident = ctypes.CDLL(None), ctypes.create_string_buffer(128 * 256)
libc.mincore(ctypes.byref(ctypes.c_char.from_buffer(mapping)), ctypes.c_size_t(128 * MIB), resident)
stage(sum(resident.raw) * 4096)
for index in range(128):
    assert (os.pread(file, MIB, index * MIB) if index % 2 == 0 else mapping[index * MIB:(index + 1) * MIB]) == piece(index)
mapping.close(); os.close(file); stage('closed')";
    let mut job = python(&rack, "-c 2 --cache 32M", script);
    let resident: u64 = job.read_line().parse().unwrap();
    assert!(resident > 0 && resident < CACHE_BYTES, "the kernel holds {resident} bytes");
    wait_until("two copies are on memory nodes", || {
        rack.used_bytes("memory") >= 2 * ((128 << 20) - CACHE_BYTES)
    });
    rack.kill("memory-1");
    job.write_line("");
    assert_eq!(job.read_line(), "closed");
    wait_until("its memory is reclaimed", || rack.used_bytes("memory") < CACHE_BYTES);
    job.finish().succeeded();
}

#[test]
fn no_store_is_lost_and_no_sleeper_forgotten_while_pages_come_and_go() {
    let script = "
mapping = mmap.mmap(-1, 48 * MIB); counters = memoryview(mapping).cast('Q')
lock, total = multiprocessing.Lock(), multiprocessing.RawValue('Q')
def count(worker):
    for round in range(3):
        for page in range(48 * 256):
            counters[page * 512 + worker] += page
            if page % 64 == 0:
                with lock: total.value += 1
succeeded(*[in_child(lambda: count(worker)) for worker in range(3)])
assert total.value == 3 * 3 * 48 * 4
assert all(counters[page * 512 + worker] == 3 * page for page in range(48 * 256) for worker in range(3))";
    python(&Rack::up(""), "-c 2 --cache 32M", script).finish().succeeded();
}

#[test]
fn evicted_files_can_be_patched_cut_and_punched() {
    let script = "
random.seed(1); model = bytearray(b''.join(piece(index) for index in range(40)))
file = os.open('/dev/shm/file', os.O_RDWR | os.O_CREAT); os.write(file, model); mapping = mmap.mmap(file, len(model))
for step in range(1500):
    start = random.randrange(len(model) - 20000); length = random.randrange(1, 20000); end = start + length
    match random.randrange(5):
        case 0: model[start:end] = data = random.randbytes(length); os.pwrite(file, data, start)
        case 1: model[start:end] = mapping[start:end] = random.randbytes(length)
        case 2:
            assert ctypes.CDLL(None).fallocate(file, 3, ctypes.c_long(start), ctypes.c_long(length)) == 0
            model[start:end] = bytes(length)
        case 3: assert os.pread(file, length, start) == model[start:end]
        case 4: assert mapping[start:end] == model[start:end]
os.ftruncate(file, 12345678); os.ftruncate(file, len(model)); model[12345678:] = bytes(len(model) - 12345678)
assert all(mapping[at:at + MIB] == model[at:at + MIB] for at in range(0, len(model), MIB))";
    python(&Rack::up(""), "--cache 32M", script).finish().succeeded();
}

#[test]
fn small_shared_objects_need_no_memory_node() {
    let rack = Rack::up("");
    let script = "
stage('ready')
with multiprocessing.Pool(2) as pool: assert sum(pool.map(abs, range(-100, 0))) == 5050
os.system('cd /dev/shm; mkdir -p a/b; echo text > a/b/c; ln a/b/c d; ln -s d e; mv a f; rm -r f; cat e; ls')";
    let mut job = python(&rack, "", script);
    assert_eq!(job.read_line(), "ready");
    ["memory-0", "memory-1", "memory-2"].into_iter().for_each(|node| rack.freeze(node));
    assert_eq!(job.finish().succeeded(), "text\nd\ne\n");
}

#[test]
fn a_job_whose_shared_pages_are_lost_is_killed_before_it_reads_them() {
    let rack = Rack::up("--memory 2");
    let script = "
file = os.memfd_create('doomed')
for index in range(64): os.write(file, piece(index))
stage('stored')
try: os.pread(file, MIB, 0)
finally: print('went on', flush=True)";
    let mut job = python(&rack, "--cache 32M", script);
    assert_eq!(job.read_line(), "stored");
    ["memory-0", "memory-1"].into_iter().for_each(|node| rack.kill(node));
    job.write_line("");
    let killed = job.finish();
    assert!(killed.refusal().contains("memory-0") && killed.stdout.is_empty(), "{killed:?}");
}

#[test]
fn only_the_pages_of_a_sparse_mapping_that_were_written_count_against_the_reservation() {
    let script = "
mapping = mmap.mmap(-1, 64 << 30); places = range(0, len(mapping), 32 * MIB)
for place in places: mapping[place] = 1
assert all(mapping[place] == 1 for place in places)";
    python(&Rack::up(""), "--mem 64M", script).finish().succeeded();
}

#[test]
fn direct_reads_into_shared_memory_are_not_lost_to_eviction() {
    let script = "
open('/rack/input', 'wb').writelines(piece(index) for index in range(48))
mapping = mmap.mmap(-1, 48 * MIB); mapping.write(bytes([1]) * MIB * 8)
file = os.open('/rack/input', os.O_RDONLY | os.O_DIRECT)
assert os.preadv(file, [mapping], 0) == 48 * MIB
assert all(mapping[index * MIB:(index + 1) * MIB] == piece(index) for index in range(48))";
    python(&Rack::up(""), "-c 2 --cache 32M", script).finish().succeeded();
}

mod limits {
    use super::*;

    #[test]
    fn a_store_beyond_a_shared_objects_size_is_kept_in_its_last_page() {
        let script = "
file = os.memfd_create('short'); os.ftruncate(file, 4096); mapping = mmap.mmap(file, 4096); os.ftruncate(file, 100)
mapping[200] = 7; mapping.flush(); print(mapping[200])";
        let rack = Rack::up("");
        let loaded = python(&rack, "", script).finish().succeeded();
        sk_testkit::must_fail_with("left: \"0\\n\"", || assert_eq!(loaded, "7\n"));
    }
}
