//! Ways in which a process could notice that it is paged: by its limits, its core file or its size.

use sk_testkit::{Rack, must_fail_with, wait_until};

use crate::batch::submit;
use crate::pager_limits::{install, succeeds};
use crate::suspending::log;

#[test]
fn an_agent_takes_little_of_a_limit_on_addresses_or_data() {
    const MAIN: &str = r#"
        enum { ADDRESSES = 9 };
        static char *volatile block;
        if (getenv("LATE")) free(block = memset(malloc(64 << 20), 1, 64 << 20)), setrlimit(ADDRESSES, (long[]){100 << 20, 100 << 20});
        for (int mebibytes = 0; mebibytes < 80; mebibytes++) {
            if (!(block = malloc(1 << 20))) return mebibytes + 1;
            memset(block, 1, 1 << 20);
        }
        while (block = malloc(4096)) {}
        int status;
        if (fork() == 0) munmap(0, 4096), _exit(0);
        return wait(&status) < 0 || status;"#;
    let rack = Rack::up("");
    let program = install(&rack, MAIN);
    for start in ["ulimit -Sv 102400;", "ulimit -v 102400;", "ulimit -d 102400;", "LATE=1"] {
        rack.shell("--cache 32M", &format!("{start} {program}"));
    }
}

const BEYOND_THE_END: &str = r#"
    int file = open("/tmp/table", O_RDWR | O_CREAT, 0600), ends[2];
    char *pages = mmap(0, 4 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0);
    int can_send(long page) { return write(ends[1], pages + page * 4096, 1) == 1; }
    pipe(ends);"#;

#[test]
fn a_call_that_failed_beyond_a_files_end_works_once_the_file_has_grown() {
    const MAIN: &str = r#"
        if (can_send(0) || ftruncate(file, 4096) || !can_send(0)) return 1;
        if (can_send(1) || pwrite(file, "", 1, 4096) != 1) return 2;
        for (alarm(30); !can_send(1);) {}"#;
    succeeds(&Rack::up(""), "", &format!("{BEYOND_THE_END} {MAIN}"));
}

#[test]
fn a_call_that_failed_beyond_a_files_end_works_just_after_an_append() {
    const MAIN: &str = r#"
        void *keep_mapping() { for (;;) munmap(mmap(0, 4 << 20, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 4 << 20); }
        for (long page = 0; page < 1000; page++) {
            if (page == 800) pthread_create(&(long){0}, 0, keep_mapping, 0);
            if (can_send(page) || pwrite(file, "", 1, page * 4096) != 1) return 1;
            if (!can_send(page)) return 77;
        }"#;
    succeeds(&Rack::up(""), "", &format!("{BEYOND_THE_END} {MAIN}"));
}

/// The kernel's file is what a program in `core_pattern` would get. Its writes count as the process's own.
#[test]
fn the_kernel_dumps_none_of_the_paged_memory_of_a_process_that_its_filter_kills() {
    const MAIN: &str = r#"
        unsigned long kills_getsid[] = {0x20, 0x7c01000015, 0x8000000000000006, 0x7fff000000000006}, filter[] = {4, kills_getsid};
        char *volatile memory = memset(malloc(32 << 20), 1, 32 << 20);
        prctl(22, 2, filter);
        system("cat /proc/self/coredump_filter"), getsid(0);"#;
    let rack = Rack::up("");
    let script = format!(
        "cd /tmp; ulimit -c unlimited; echo 7 > /proc/$$/coredump_filter; {} || grep wchar /proc/$$/io",
        install(&rack, MAIN)
    );
    let output = rack.shell("--cache 16M", &script);
    let written_bytes: u64 = output.strip_prefix("00000007\nwchar:").expect(&output).trim().parse().unwrap();
    assert!(written_bytes < 1 << 20, "{output}");
}

#[test]
fn forked_workers_that_each_fetch_a_table_count_it_once_in_their_jobs_peak() {
    const MAIN: &str = r#"
        volatile long *table = malloc(32 << 20);
        for (long at = 0; at < 4 << 20; at++) table[at] = at;
        fork(), fork(), fork(), write(1, ".", 1);
        while (access("/rack/go", F_OK)) usleep(10000);
        for (long at = 0; at < 4 << 20; at += 512) table[at];
        int done = open("/rack/go", O_WRONLY | O_APPEND);
        for (write(done, ".", 1); lseek(done, 0, SEEK_END) < 8;) usleep(10000);"#;
    let rack = Rack::up("--compute 2");
    let id = submit(&rack, "--mem 512M --cache 512M", &install(&rack, MAIN));
    wait_until("they are ready", || log(&rack, &id).len() == 8);
    rack.cli(&format!("move {id}")).succeeded();
    std::fs::write(rack.files().join("go"), "").unwrap();
    rack.cli(&format!("wait {id}")).succeeded();
    let job = rack.json(&format!("jobs {id}"));
    assert!(job[0]["report"]["peak_memory_bytes"].as_u64().is_some_and(|peak| peak < 64 << 20), "{job}");
}

mod known_issues {
    use super::*;

    pub(super) fn fails(options: &str, main: &str) {
        let rack = Rack::up("");
        must_fail_with("exit status: 77", || _ = succeeds(&rack, options, main));
    }

    #[test]
    fn a_job_that_locks_pages_stays_within_its_cache() {
        const MAIN: &str = "return mlock(malloc(6 << 20), 6 << 20);";
        let report = succeeds(&Rack::up(""), "--cache 4M", MAIN);
        let peak = report["peak_cache_bytes"].as_u64().unwrap();
        must_fail_with("it held", || assert!(peak <= 4 << 20, "it held {peak} bytes"));
    }

    #[test]
    fn a_jobs_peak_counts_only_the_pages_that_it_has_touched() {
        const MAIN: &str = "
            volatile char *rows = malloc(256 << 20);
            for (long at = 0; at < 256 << 20; at += 4096) if (at % (64 << 10) < 48 << 10) rows[at] = 1;";
        let peak = succeeds(&Rack::up(""), "--cache 512M", MAIN)["peak_memory_bytes"].as_u64().unwrap();
        must_fail_with("its peak was", || {
            assert!(peak < 210 << 20, "it touched 192M, and its peak was {peak}")
        });
    }
}

mod limits {
    use super::known_issues::fails;

    #[test]
    fn a_store_to_a_page_that_is_lent_to_a_pipe_shows_there() {
        const MAIN: &str = "
            enum { PIPES = 64 };
            volatile char *memory = memset(malloc(PIPES << 20), 1, PIPES << 20);
            int ends[PIPES][2];
            for (long at = 0; at < PIPES; at++)
                if (pipe(ends[at]) || vmsplice(ends[at][1], (long[]){memory + (at << 20), 1}, 1L, 0) != 1) return 1;
            for (long at = 0; at < PIPES << 20; at += 4096) memory[at + 1]++;
            for (long at = 0; at < PIPES; at++) memory[at << 20] = 2;
            for (char at = 0, byte; at < PIPES; at++) if (read(ends[at][0], &byte, 1) == 1 && byte != 2) return 77;";
        fails("--cache 16M", MAIN);
    }

    #[test]
    fn a_process_counts_an_evicted_shared_page_that_another_had_brought_in() {
        const MAIN: &str = r#"
            enum { BYTES = 64 << 20, STEP = 1 << 20 };
            volatile char *memory = mmap(0, BYTES, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
            for (long start = 0; start < BYTES; start += STEP) {
                if (fork() == 0) memset(memory + start, 1, STEP), _exit(0);
                wait(0);
                for (long at = start; at < start + STEP; at += 4096) memory[at];
            }
            char text[200] = {}, *second;
            read(open("/proc/self/statm", O_RDONLY), text, 199), strtol(text, &second, 10);
            if (atol(second) * 4096 < BYTES) return 77;"#;
        fails("--cache 16M", MAIN);
    }
}
