//! Jobs that meet a limit of the pager's, or seem to, through no fault of their own.

use std::process::Command;

use sk_testkit::{Rack, finish, procfs};

const HEADERS: [&str; 8] = ["fcntl", "stdlib", "string", "time", "unistd", "sys/mman", "sys/shm", "sys/wait"];

pub fn install(rack: &Rack, main: &str) -> String {
    let (source, program) = (rack.dir().join("main.c"), rack.dir().join("program"));
    let headers = HEADERS.map(|header| format!("#include <{header}.h>\n")).concat();
    std::fs::write(&source, format!("{headers}int main(void) {{ {main} }}")).unwrap();
    finish(Command::new("cc").args(["-O1", "-w"]).arg(source).arg("-o").arg(&program)).succeeded();
    rack.install(program)
}

pub fn succeeds(rack: &Rack, options: &str, main: &str) -> serde_json::Value {
    let (job, report) = rack.run_with_report(options, &[&install(rack, main)]);
    job.succeeded();
    report
}

#[test]
fn a_buffer_that_forked_children_have_moved_is_charged_once() {
    const MAIN: &str = "
        size_t bytes = 48 << 20;
        long *words = malloc(bytes), wrong = 0;
        int moved[2], go[2];
        char byte = 0;
        if (pipe(moved) || pipe(go)) return 2;
        for (size_t i = 0; i < bytes / 8; i++) words[i] = i;
        for (int child = 1; child <= 3; child++) {
            if (fork()) continue;
            words = realloc(words, bytes + child * ((2 << 20) + 4096));
            close(go[1]), write(moved[1], &byte, 1), read(go[0], &byte, 1);
            for (size_t i = 0; i < bytes / 8; i++) wrong += words[i] != i;
            _exit(wrong > 0);
        }
        for (int child = 1; child <= 3; child++) read(moved[0], &byte, 1);
        close(go[1]);
        for (int status; wait(&status) > 0;) wrong += status != 0;
        return wrong > 0;";
    succeeds(&Rack::up(""), "-c 2 --mem 128M --cache 16M", MAIN);
}

#[test]
fn a_sparse_job_is_not_killed_for_the_zeros_that_were_guessed_for_it() {
    const MAIN: &str = "
        long bytes = 40L << 30, wrong = 0;
        volatile char *memory = mmap(0, bytes, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
        for (long at = 0; at < bytes; at += 2 << 20) memory[at] = 1;
        for (long at = 0; at < bytes; at += 2 << 20) wrong += memory[at] != 1;
        return wrong > 0;";
    succeeds(&Rack::up(""), "-c 2 --mem 400M", MAIN);
}

#[test]
fn a_sparse_job_that_forks_is_not_killed_for_the_zeros_that_were_guessed_for_it() {
    const MAIN: &str = "
        long bytes = 2L << 30, wrong = 0;
        volatile char *memory = mmap(0, bytes, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
        for (long at = 0; at < bytes; at += 2 << 20) memory[at] = 1;
        if (fork() == 0) _exit(sleep(2));
        for (long at = 0; at < bytes; at += 2 << 20) wrong += memory[at] != 1;
        return wait(0) < 0 || wrong > 0;";
    let rack = Rack::up("");
    (0..3).for_each(|_| _ = succeeds(&rack, "-c 2 --mem 400M", MAIN));
}

/// Forks so many workers, which each run `work` and then wait until all have.
fn in_workers(count: u32, work: &str) -> String {
    format!(
        "int done[2], wrong = 0;
        if (pipe(done)) return 2;
        for (int worker = 0; worker < {count}; worker++) {{
            if (fork()) continue;
            srand(worker);
            {work};
            close(done[1]), read(done[0], done, 1), usleep(500000), _exit(wrong > 0);
        }}
        close(done[1]);
        for (int status; wait(&status) > 0;) wrong += status != 0;
        return wrong > 0;"
    )
}

#[test]
fn pages_that_are_only_read_get_no_job_killed() {
    let rack = Rack::up("");
    let lookups = in_workers(4, "for (int left = 30000; left--;) wrong += table[rand() % (60 << 20)]");
    succeeds(&rack, "-c 2 --mem 64M", &format!("volatile char *table = calloc(60, 1 << 20); {lookups}"));

    std::fs::write(rack.files().join("table"), vec![1; 140 << 20]).unwrap();
    let map = r#"mmap(0, 140 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE, open("/rack/table", O_RDONLY), 0)"#;
    let scans = in_workers(4, "for (long at = 0; at < 140 << 20; at += 4096) wrong += table[at] != 1");
    succeeds(&rack, "-c 2 --mem 128M", &format!("volatile char *table = {map}; {scans}"));
}

#[test]
fn forked_readers_of_stored_pages_stay_within_what_the_node_allows() {
    // The zeros crowd the table out, so that each worker fetches a copy of its own.
    const FILL: &str = "
        volatile char *table = memset(malloc(150 << 20), 1, 150 << 20), *zeros = calloc(400, 1 << 20);
        for (long at = 0; at < 400 << 20; at += 4096) zeros[at];
        free(zeros);";
    let scans = in_workers(4, "for (long at = 0; at < 150 << 20; at += 4096) wrong += table[at] != 1");
    succeeds(&Rack::up(""), "-c 2 --mem 256M --cache 512M", &format!("{FILL} {scans}"));
}

#[test]
fn a_removed_segment_is_charged_no_longer() {
    const MAIN: &str = "
        for (int round = 0; round < 10; round++) {
            int bytes = 110 << 20, id = shmget(IPC_PRIVATE, bytes, 0600);
            char *volatile memory = memset(shmat(id, 0, 0), 1, bytes);
            if (round % 2 ? shmdt(memory) || shmctl(id, IPC_RMID, 0) : shmctl(id, IPC_RMID, 0) || shmdt(memory)) return 2;
            memory = memset(malloc(bytes), 1, bytes);
            free(memory);
        }";
    succeeds(&Rack::up(""), "-c 2 --mem 128M", MAIN);
}

#[test]
fn memory_that_has_just_been_freed_or_paged_is_not_charged_twice() {
    const START: &str = "
        char *fill(long mebibytes, int flags, int file) {
            return memset(mmap(0, mebibytes << 20, PROT_READ | PROT_WRITE, flags, file, 0), 1, mebibytes << 20);
        }
        enum { OWN = MAP_PRIVATE | MAP_ANONYMOUS };";
    let cases = [
        "for (int round = 0; round < 12; round++) if (fork()) wait(0); else fill(50, OWN, -1), usleep(40000), mmap(0, 1 << 30, PROT_WRITE, OWN, -1, 0), _exit(0)",
        "char *table = mmap(0, 1 << 30, PROT_WRITE, OWN, -1, 0);
        for (int round = 0; round < 12; round++) {
            system(\"exec dd if=/dev/zero of=/dev/null bs=52M count=8 status=none\");
            madvise(memset(table, 1, 52 << 20), 52 << 20, MADV_DONTNEED);
        }",
        "for (int round = 0; round < 6; round++) {
            int file = memfd_create(\"table\", 0);
            ftruncate(file, 56 << 20), munmap(fill(56, MAP_SHARED, file), 56 << 20), close(file);
            munmap(fill(56, OWN, -1), 56 << 20);
        }",
    ];
    let rack = Rack::up("");
    cases.iter().for_each(|case| _ = succeeds(&rack, "-c 2 --mem 64M", &format!("{START} {case};")));
}

#[test]
fn a_job_that_is_far_over_its_reservation_for_a_moment_is_killed() {
    let rack = Rack::up("");
    let program = install(
        &rack,
        "static char *volatile memory; memory = memset(malloc(200 << 20), 1, 200 << 20); free(memory);",
    );
    for options in ["--mem 128M --cache 100M", "--mem 128M --cache 512M"] {
        assert!(rack.run(options, &[&program]).refusal().contains("outgrew its reservation"));
    }
}

/// The filter refuses `clone`, and outlasts `execve`.
const GROW_UNDER_A_FILTER: &str = r#"
    unsigned long rules[] = {0x20, 0x3801000015, 0x5000100000006, 0x7fff000000000006}, filter[] = {4, rules};
    if (!getenv("FILTERED")) return prctl(22, 2, filter) || setenv("FILTERED", "", 1) || execl("/rack/program", "", NULL);
    for (int left = atoi(getenv("MEBIBYTES")); left--; usleep(1000)) {
        static char *volatile block;
        block = memset(malloc(1 << 20), 1, 1 << 20);
    }
    sleep(1);"#;

#[test]
fn a_process_that_cannot_have_an_agent_runs_unpaged_until_it_is_large() {
    let rack = Rack::up("");
    let program = install(&rack, GROW_UNDER_A_FILTER);
    let run = |script: &str| rack.run("--mem 1G --cache 16M", &["sh", "-c", script]);
    run("ulimit -v 60000; exec dd if=/dev/zero of=/dev/null bs=30M count=20").succeeded();
    run(&format!("MEBIBYTES=40 exec {program}")).succeeded();
    assert!(run(&format!("MEBIBYTES=400 exec {program}")).refusal().contains("could not be paged"));
}

/// The kernel refuses to reserve more than the machine has, and the job touches none of it.
#[test]
fn a_buffer_from_before_a_process_was_paged_can_outgrow_its_node() {
    const MAIN: &str = "
        char *buffer = mmap(0, 1 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        enum { REMAP = 25, MAY_MOVE = 1 };
        return syscall(REMAP, buffer, 1L << 20, 1000L << 30, MAY_MOVE) == -1 || fork() < 0;";
    succeeds(&Rack::up(""), "", MAIN);
}

#[test]
fn a_lock_ends_with_its_files_last_private_mapping() {
    const MAIN: &str = r#"
        enum { EXCLUSIVE_AT_ONCE = 6 };
        for (int round = 0; round < 600; round++) {
            int file = open("/dev/shm/table", O_RDWR | O_CREAT, 0600);
            if (ftruncate(file, 16 << 20) || flock(file, EXCLUSIVE_AT_ONCE)) return 1;
            volatile char *memory = mmap(0, 16 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0);
            for (long page = 0; page <= round % 20 * 25; page++) memory[page * 4096];
            munmap(memory, 16 << 20), close(file);
        }"#;
    succeeds(&Rack::up(""), "", MAIN);
}

#[test]
fn an_evicted_futex_can_be_taken_while_another_thread_advises_on_its_page() {
    const MAIN: &str = "
        enum { BYTES = 64 << 20, FUTEX = 202, LOCK_PI = 134, UNLOCK_PI = 135 };
        void *advise(void *table) { for (;;) madvise(table, BYTES, MADV_DONTFORK), madvise(table, BYTES, MADV_DOFORK); }
        char *table = mmap(0, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), *adviser;
        for (long at = 0; at < BYTES; at += 4096) table[at + 8] = 1;
        pthread_create(&adviser, NULL, advise, table);
        for (char *word = table; word < table + BYTES; word += 64 << 12)
            if (syscall(FUTEX, word, LOCK_PI, 0, NULL) || syscall(FUTEX, word, UNLOCK_PI)) return 1;";
    succeeds(&Rack::up(""), "-c 2 --cache 16M", MAIN);
}

#[test]
fn an_evicted_robust_mutex_reports_an_owner_that_exits_while_another_thread_advises_on_its_page() {
    const MAIN: &str = "
        enum { BYTES = 64 << 20, STEP = 1 << 20, EXIT = 60, ROBUST = 1, OWNER_DIED = 130 };
        static char *table, *thread, attributes[8], byte;
        static int locked[2], go[2];
        void *advise(void *unused) { for (;;) madvise(table, BYTES, MADV_DONTFORK), madvise(table, BYTES, MADV_DOFORK); }
        void *own(void *mutex) { pthread_mutex_lock(mutex), write(locked[1], &byte, 1), read(go[0], &byte, 1), syscall(EXIT, 0); }
        table = mmap(0, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        pipe(locked), pipe(go), pthread_mutexattr_setrobust(attributes, ROBUST);
        char *owners[BYTES / STEP], *volatile others = malloc(BYTES);
        for (long at = 0; at < BYTES; at += STEP) {
            pthread_mutex_init(table + at, attributes), pthread_create(owners + at / STEP, NULL, own, table + at);
            read(locked[0], &byte, 1);
        }
        for (int round = 0; round < 3; round++) memset(others, 1, BYTES);
        for (int count = 0; count < 2; count++) pthread_create(&thread, NULL, advise, NULL);
        usleep(100000), close(go[1]);
        for (long at = 0; at < BYTES; at += STEP) pthread_join(owners[at / STEP], NULL);
        for (long at = 0; at < BYTES; at += STEP) if (pthread_mutex_trylock(table + at) != OWNER_DIED) return 1;";
    succeeds(&Rack::up(""), "-c 2 --cache 16M", MAIN);
}

#[test]
fn small_file_mappings_count_only_while_they_hold_written_pages() {
    const START: &str = r#"
        char *volatile table = malloc(60 << 20), *inputs[40];
        int file = open("/dev/shm/input", O_RDWR | O_CREAT, 0600);
        char *map(void) { return mmap(0, 1 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0); }
        ftruncate(file, 1 << 20);"#;
    const REUSE: &str = "
        for (int index = 0; index < 40; index++) inputs[index] = memset(map(), 1, 1 << 20);
        sleep(2);
        for (int index = 0; index < 40; index++) munmap(inputs[index], 1 << 20);
        memset(table, 1, 60 << 20), sleep(1);";
    let rack = Rack::up("");
    let reads = in_workers(30, "for (int round = 0; round < 5; round++) munmap(map(), 1 << 20)");
    [&reads, REUSE].iter().for_each(|work| _ = succeeds(&rack, "--mem 80M", &format!("{START} {work}")));
}

#[test]
fn a_job_with_more_file_mappings_than_its_node_has_descriptors_still_reaches_its_memory() {
    const MAIN: &str = r#"
        char *volatile memory = malloc(48 << 20);
        int file = open("/bin/sh", O_RDONLY);
        for (int count = 0; count < 2100; count++) {
            char *mapping = mmap(0, 2 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_NORESERVE, file, 0);
            if (mapping == MAP_FAILED || (count % 100 == 0 && mapping[1] != 'E')) return 2;
        }
        memset(memory, 1, 48 << 20);
        for (long at = 0; at < 48 << 20; at += 4096) if (memory[at] != 1) return 1;"#;
    let rack = Rack::empty();
    let mut up = Command::new("prlimit");
    up.arg("--nofile=2000").arg(sk_testkit::binary()).arg("up").env("SPLITKERNEL_RACK", rack.dir());
    finish(&mut up).succeeded();
    succeeds(&rack, "-c 2 --cache 16M", MAIN);
}

/// It took a third of a second for each call, so the test would be out of time long before the last.
#[test]
fn calls_that_fail_at_the_limit_on_mappings_do_not_read_them_all() {
    const MAIN: &str = r#"
        enum { MOST = 1 << 17 };
        char *memory = mmap(0, MOST * 4096L, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
        char *spare = mmap(0, 1 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        for (long page = 0; page < MOST && mprotect(memory + page * 4096, 4096, PROT_READ) == 0;) page += 2;
        for (int calls = 0; calls < 2000; calls += 2) mlock(spare + 8192, 4096), munmap(spare + 8192, 4096);"#;
    succeeds(&Rack::up(""), "--cache 16M", MAIN);
}

#[test]
fn an_idle_jobs_shim_adds_little_to_what_it_shares_with_the_zygote() {
    let rack = Rack::up("--compute 1");
    let mut job = rack.spawn("--mem 16M", &["sh", "-c", "echo started; read -r _"]);
    job.read_line();
    let monitor = rack.pid("compute-0");
    let [shim, zygote] =
        [procfs::shims(monitor)[0], procfs::zygote(monitor).unwrap()].map(procfs::private_bytes);
    assert!(shim < zygote + (800 << 10), "{shim} and {zygote} bytes");
}

mod known_issues {
    use super::*;

    #[test]
    fn a_large_process_is_paged_though_its_filter_forbids_clone() {
        let rack = Rack::up("");
        let script = format!("MEBIBYTES=300 {}", install(&rack, GROW_UNDER_A_FILTER));
        sk_testkit::must_fail_with("could not be paged", || _ = rack.shell("--mem 1G", &script));
    }

    /// A node runs a job for each CPU, so this measures two and reckons with 64.
    #[test]
    fn a_small_job_for_each_of_many_cpus_leaves_the_monitor_within_its_bound() {
        let rack = Rack::up("--compute 1");
        let resident_bytes = [(); 2].map(|()| {
            let mut job = rack.spawn("--mem 16M", &["sh", "-c", "echo started; read -r _"]);
            job.read_line();
            (job, rack.monitor_resident_bytes("compute-0"))
        });
        let [one, two] = [0, 1].map(|index| resident_bytes[index].1);
        let reckoned = one + 63 * two.saturating_sub(one);
        sk_testkit::must_fail_with("the monitor would take", || {
            assert!(reckoned <= (64 << 20) + 64 * (16 << 20) / 200, "the monitor would take {reckoned} bytes")
        });
    }

    #[test]
    fn hundreds_of_processes_stay_within_a_small_cache() {
        const MAIN: &str = "
            char *volatile memory = malloc(32 << 20), byte;
            memset(memory, 1, 1 << 20);
            int go[2];
            if (pipe(go)) return 2;
            for (int child = 0; child < 700; child++) if (fork() == 0) close(go[1]), read(go[0], &byte, 1), _exit(0);
            close(go[1]);
            while (wait(0) > 0) {}";
        sk_testkit::must_fail_with("the cache was exceeded", || {
            let report = succeeds(&Rack::up(""), "-c 2 --cache 16M", MAIN);
            assert!(
                report["peak_cache_bytes"].as_u64().unwrap() <= 16 << 20,
                "the cache was exceeded: {report}"
            );
        });
    }
}
