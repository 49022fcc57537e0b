//! A process's size counts all of its memory, wherever that is.

use sk_testkit::Rack;

const HELPERS: &str = r#"
import os, re, resource, subprocess, sys, threading, time
def hold(mib): return [bytes([1 + block % 250]) * 2**20 for block in range(mib)]
def read(path): return open(path).read()
def labelled(text, label): return sum(map(int, re.findall(rf"^{label}:\s+(\d+) kB$", text, re.M))) >> 10
def brief(folder):
    status = read(f"{folder}/status")
    stat = read(f"{folder}/stat").rsplit(")")[-1].split()
    return [int(read(f"{folder}/statm").split()[1]) >> 8, int(stat[21]) >> 8, labelled(status, "VmRSS"), labelled(status, "RssAnon")]
def sizes(folder):
    maps = [read(f"{folder}/smaps"), read(f"{folder}/smaps_rollup")]
    return brief(folder) + [labelled(text, label) for text in maps for label in ("Rss", "Anonymous")]
def near(mib, *found): assert all(mib - 5 <= size <= mib + 30 for size in found), (mib, found)
def peak(who): return resource.getrusage(who).ru_maxrss >> 10
"#;

fn check(script: &str) {
    check_with("--mem 600M --cache 48M", script);
}

/// It must hold on plain Linux too.
fn check_with(options: &str, script: &str) {
    let program = ["/usr/bin/python3", "-c", &format!("{HELPERS}{script}")];
    sk_testkit::finish(std::process::Command::new(program[0]).args(&program[1..])).succeeded();
    Rack::up("").run(options, &program).succeeded();
}

#[test]
fn a_process_sees_its_whole_size_and_its_peak() {
    check(
        r#"
early = os.open("/proc/self/statm", os.O_RDONLY)
os.read(early, 99)
kept = hold(100)
for mib in 200, 100:
    more = hold(mib - 100)
    near(mib, *sizes("/proc/self"), int(os.pread(early, 99, 0).split()[1]) >> 8)
    near(mib, int(subprocess.check_output(["ps", "-o", "rss=", str(os.getpid())])) >> 10)
    near(200, labelled(read("/proc/self/status"), "VmHWM"), peak(resource.RUSAGE_SELF))
    del more
hold(150)
near(250, labelled(read("/proc/self/status"), "VmHWM"), peak(resource.RUSAGE_SELF))
assert read("/proc/self/stat").split()[:3:2] == [str(os.getpid()), "R"]
if os.fork() == 0:
    near(100, *sizes("/proc/self"), peak(resource.RUSAGE_SELF))
    os._exit(0)
assert os.wait()[1] == 0
"#,
    );
}

#[test]
fn a_parent_is_told_its_childs_whole_peak() {
    check(
        r#"
child = subprocess.Popen(["sh", "-c", sys.executable + " -c 'b\"x\" * (200 << 20)'; true"])
os.waitid(os.P_PID, child.pid, os.WEXITED | os.WNOWAIT)
near(200, os.wait4(child.pid, 0)[2].ru_maxrss >> 10, peak(resource.RUSAGE_CHILDREN))
child = subprocess.Popen([sys.executable, "-c", "import os; kept = b'x' * (100 << 20); os.execv('/bin/true', ['true'])"])
os.waitid(os.P_PID, child.pid, os.WEXITED | os.WNOWAIT)
assert read(f"/proc/{child.pid}/stat").split()[2] == "Z"
near(100, os.wait3(0)[2].ru_maxrss >> 10)
near(0, peak(resource.RUSAGE_SELF))
"#,
    );
}

#[test]
fn a_process_reads_in_its_status_what_it_has_just_changed() {
    check(
        r#"
kept = hold(100)
for mask in range(0o777):
    os.umask(mask)
    assert f"Umask:\t{mask:04o}" in read("/proc/self/status"), mask
"#,
    );
}

#[test]
fn threads_that_read_their_size_together_get_whole_texts() {
    check(
        r#"
from concurrent.futures import ThreadPoolExecutor
kept, labels = hold(100), lambda: [line.split(":")[0] for line in read("/proc/self/status").split("\n")]
expected, deadline = labels(), time.time() + 30
def look(_):
    while brief("/proc/thread-self")[0] < 100:
        assert time.time() < deadline
    for _ in range(300):
        assert labels() == expected
        near(100, *brief("/proc/self"))
    near(100, *brief("/proc/thread-self"))
list(ThreadPoolExecutor(4).map(look, range(4)))
"#,
    );
}

#[test]
fn a_jobs_cgroup_files_count_what_is_evicted() {
    let script = r#"
kept = hold(100), len(hold(100))
number = lambda name: int(read(f"/sys/fs/cgroup/{name}")) >> 20
time.sleep(0.1)
stat = dict(line.split() for line in open("/sys/fs/cgroup/memory.stat"))
near(100, number("memory.current"), int(stat["anon"]) >> 20)
near(200, number("memory.peak"))
"#;
    Rack::up("").run("--cache 48M", &["/usr/bin/python3", "-c", &format!("{HELPERS}{script}")]).succeeded();
}

#[test]
fn a_process_reads_its_present_status_beside_another_open_descriptor() {
    let script = r#"
kept = hold(100)
other = open("/proc/self/status")
for mask in range(100):
    os.pread(other.fileno(), 4096, 0)
    os.umask(mask)
    assert f"Umask:\t{mask:04o}" in read("/proc/self/status"), "an old text"
"#;
    check(script);
}

#[test]
fn a_status_that_is_half_read_when_its_process_becomes_paged_goes_on() {
    let script = r#"
labels = lambda text: [line.split(":")[0] for line in text.split("\n")]
os.umask(0o11)
early = os.open("/proc/self/status", os.O_RDONLY)
text = os.read(early, 3)
assert f"/proc/{os.getpid()}/" not in read("/proc/mounts"), "it is paged already"
os.umask(0o22)
kept = hold(100)
present = read("/proc/self/status")
text = (text + b"".join(iter(lambda: os.read(early, 100), b""))).decode()
assert labels(text) == labels(present) and "Umask:\t0011" in text, text
assert "Umask:\t0022" in present and "Umask:\t0022" in read("/proc/self/status")
near(100, labelled(os.pread(early, 4096, 0).decode(), "VmRSS"))
"#;
    check_with("--mem 600M --cache 96M", script);
}

#[test]
fn slow_readers_of_a_status_each_get_the_text_that_they_began() {
    check(
        r#"
from concurrent.futures import ThreadPoolExecutor
kept = hold(100)
def begin(mask):
    os.umask(mask)
    file = os.open("/proc/self/status", os.O_RDONLY)
    return mask, file, os.read(file, 1)
def finish(begun):
    mask, file, text = begun
    text = (text + b"".join(iter(lambda: os.read(file, 5), b""))).decode()
    assert f"Umask:\t{mask:04o}" in text, (mask, text)
list(ThreadPoolExecutor(3).map(finish, [begin(mask) for mask in (0o111, 0o222, 0o333)]))
"#,
    );
}

#[test]
fn a_process_counts_the_shared_memory_that_it_has_used() {
    check(
        r#"
import mmap
def resident():
    maps = [labelled(read(f"/proc/self/{name}"), "Rss") for name in ("smaps", "smaps_rollup")]
    return brief("/proc/self")[:3] + maps + [int(read("/proc/self/statm").split()[2]) >> 8]
def fill(mib):
    for block in range(mib): shared[block << 20:block + 1 << 20] = b"x" * 2**20
shared = mmap.mmap(-1, 300 << 20)
filler = threading.Thread(target=fill, args=[200])
filler.start(), filler.join()
near(200, *resident())
if os.fork() == 0:
    near(0, *resident())
    fill(100)
    near(100, *resident())
    os._exit(0)
assert os.wait()[1] == 0
fill(260)
shared.close()
near(0, *resident())
near(260, labelled(read("/proc/self/status"), "VmHWM"), peak(resource.RUSAGE_SELF))
"#,
    );
}

#[test]
fn a_small_process_counts_a_named_shared_file_that_it_has_mapped() {
    let script = r#"
import mmap
file = os.open("/dev/shm", os.O_RDWR | os.O_TMPFILE)
os.ftruncate(file, 200 << 20)
assert f"/proc/{os.getpid()}/" not in read("/proc/mounts"), "it is paged already"
shared = mmap.mmap(file, 0)
for page in range(200 << 8): shared[page << 12] = 1
near(200, *brief("/proc/self")[:3])
shared.close()
shared = mmap.mmap(file, 0)
near(0, *brief("/proc/self")[:3])
"#;
    check_with("--mem 600M --cache 96M", script);
}

#[test]
fn a_process_that_is_not_dumpable_shows_nobody_its_addresses_or_its_memory() {
    const SCRIPT: &str = "
import ctypes, os, sys
def may_read(path):
    try: return bool(open(path).read())
    except PermissionError: return False
def shown(pid):
    has_stack = open(f'/proc/{pid}/stat').read().split()[27] != '0'
    return [has_stack, may_read(f'/proc/{pid}/smaps'), may_read(f'/proc/{pid}/smaps_rollup')]
held, parent = b'x' * (100 << 20), os.getpid()
for is_dumpable in True, False:
    ctypes.CDLL(None).prctl(4, is_dumpable)
    if os.fork() == 0: os._exit(shown(parent) != [is_dumpable] * 3)
    assert os.wait()[1] == 0 and all(shown(parent))
print(os.environ['SPLITKERNEL_JOB_ID'], '--core', parent, flush=True); sys.stdin.read()";
    let rack = Rack::up("");
    let user = rack.account(61_001);
    let mut job = sk_testkit::start(user.command("run -- /usr/bin/python3 -c").arg(SCRIPT));
    assert!(user.cli(&format!("inspect {}", job.read_line())).refusal().contains("not dumpable"));
    job.finish().succeeded();
}

#[test]
fn pagemap_calls_no_evicted_page_untouched() {
    const SCRIPT: &str = "
import array, ctypes, mmap, os
table = mmap.mmap(-1, 128 << 20, flags=mmap.MAP_PRIVATE)
start, pagemap = ctypes.addressof(ctypes.c_char.from_buffer(table)) >> 9, os.open('/proc/self/pagemap', 0)
touched = lambda: [entry >> 62 > 0 for entry in array.array('Q', os.pread(pagemap, 8 << 15, start))]
assert not any(touched()[1024:-1024])
for page in range(1 << 14): table[page << 12] = 1
assert all(touched()[:1 << 14]) and not any(touched()[3 << 13:-1024])";
    Rack::up("").run("--cache 20M", &["/usr/bin/python3", "-c", SCRIPT]).succeeded();
}
