//! `mlockall` and `MAP_LOCKED` keep pages on the compute node, or fail.

use sk_testkit::{Rack, wait_until};

use crate::batch::submit;
use crate::pager_limits::{install, succeeds};
use crate::suspending::log;

/// `evict` has a child push all that is not locked out of a cache of 32M.
const PRELUDE: &str = r#"
    enum { MIB = 1 << 20, EAGAIN = 11, ENOMEM = 12, EPERM = 1 };
    extern int *__errno_location(void);
    #define ERRNO (*__errno_location())
    #define MUST(what) if (!(what)) return printf("line %d: %s\n", __LINE__, #what), 1
    char *map(long bytes, int flags) { return mmap(0, bytes, PROT_READ | PROT_WRITE, flags ? flags | MAP_ANONYMOUS : MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); }
    int is_resident(char *start, long bytes) {
        char pages[4096];
        return mincore((long)start & -4096, bytes, pages) == 0 && !memchr(pages, 0, bytes / 4096);
    }
    int is_locked(char *start) { return msync((long)start & -4096, 4096, MS_INVALIDATE) != 0; }
    void evict() { system("python3 -c \"for _ in range(3): b'x' * (96 << 20)\""); }
"#;

fn holds(options: &str, main: &str) {
    succeeds(&Rack::up(""), options, &format!("{PRELUDE} {main}"));
}

#[test]
fn a_mapping_that_is_made_locked_stays_on_its_node() {
    const MAIN: &str = r#"
        enum { PAGES = 512, BYTES = PAGES * 4096 };
        int file = open("/tmp/table", O_RDWR | O_CREAT, 0600);
        int kinds[] = {MAP_PRIVATE | MAP_ANONYMOUS, MAP_SHARED | MAP_ANONYMOUS, MAP_PRIVATE, MAP_PRIVATE | MAP_FIXED};
        char *volatile others = malloc(48 << 20), *locked = 0, resident[PAGES];
        ftruncate(file, BYTES);
        for (int kind = 0; kind < 4; kind++) {
            locked = memset(mmap(locked, BYTES, PROT_READ | PROT_WRITE, kinds[kind] | MAP_LOCKED, file, 0), 1, BYTES);
            for (int round = 0; round < 4; round++) memset(others, 1, 48 << 20);
            if (mincore(locked, BYTES, resident) || memchr(resident, 0, PAGES)) return 10 + kind;
            if (madvise(locked, BYTES, MADV_DONTNEED) == 0 || munmap(locked, BYTES)) return 20 + kind;
        }"#;
    succeeds(&Rack::up(""), "--cache 16M", MAIN);
}

#[test]
fn a_process_that_has_locked_all_its_memory_gets_it_back_and_keeps_it_on_its_node() {
    const MAIN: &str = "
        munmap(map(64 * MIB, 0), 64 * MIB);
        char *own = memset(map(4 * MIB, 0), 1, 4 * MIB), *shared = memset(map(MIB, MAP_SHARED), 2, MIB), stack[65536];
        for (int round = 0; is_resident(own, 4 * MIB); round++) { evict(); MUST(round < 20); }
        MUST(mlockall(MCL_CURRENT) == 0 && is_resident(own, 4 * MIB) && is_resident(shared, MIB));
        evict();
        MUST(is_resident(own, 4 * MIB) && is_resident(shared, MIB) && is_resident(stack, sizeof stack));
        MUST(own[MIB] == 1 && shared[0] == 2 && is_locked(own) && is_locked(stack) && !is_locked(map(MIB, 0)));
        MUST(mlockall(MCL_CURRENT) == 0 && munlockall() == 0 && !is_locked(own));";
    holds("--cache 32M", MAIN);
}

#[test]
fn future_mappings_are_locked_until_munlockall_and_not_in_a_child() {
    const MAIN: &str = r#"
        int file = open("/dev/shm/table", O_RDWR | O_CREAT, 0600), status;
        MUST(ftruncate(file, MIB) == 0 && mlockall(MCL_FUTURE) == 0);
        char *kinds[] = {map(MIB, 0), map(MIB, MAP_SHARED), sbrk(MIB + 4096) + 4096, shmat(shmget(0, MIB, 0600), 0, 0),
                         mmap(0, MIB, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0)};
        for (int kind = 0; kind < 5; kind++) memset(kinds[kind], 1, MIB);
        evict();
        for (int kind = 0; kind < 5; kind++) MUST(is_locked(kinds[kind]) && is_resident(kinds[kind], MIB));
        if (fork() == 0) _exit(is_locked(kinds[0]) || is_locked(map(64 * MIB, 0)));
        MUST(wait(&status) > 0 && status == 0);
        MUST(munlockall() == 0 && !is_locked(kinds[0]) && !is_locked(map(64 * MIB, 0)));"#;
    holds("--cache 32M", MAIN);
}

#[test]
fn locks_beyond_half_of_a_jobs_cache_are_refused() {
    const MAIN: &str = "
        char *large = map(20 * MIB, 0), *small;
        int status;
        MUST(mlockall(MCL_CURRENT) && ERRNO == ENOMEM && !is_locked(large));
        MUST(map(20 * MIB, MAP_PRIVATE | MAP_LOCKED) == MAP_FAILED && ERRNO == EAGAIN);
        MUST(mlockall(MCL_FUTURE) == 0 && (small = map(10 * MIB, 0)) != MAP_FAILED);
        MUST(map(10 * MIB, 0) == MAP_FAILED && ERRNO == EAGAIN && sbrk(10 * MIB) == MAP_FAILED);
        MUST(sbrk(4096) != MAP_FAILED);
        MUST(syscall(25, small, 10L * MIB, 20L * MIB, 1L) == -1 && ERRNO == EAGAIN);
        if (fork() == 0) _exit(map(10 * MIB, MAP_PRIVATE | MAP_LOCKED) != MAP_FAILED);
        MUST(wait(&status) > 0 && status == 0);";
    holds("--cache 32M", MAIN);
}

#[test]
fn a_user_can_lock_a_small_program_within_the_usual_ulimit_and_no_more() {
    const MAIN: &str = "
        enum { MEMLOCK = 8 };
        MUST(setrlimit(MEMLOCK, (long[]){8 * MIB, 8 * MIB}) == 0 && setuid(1001) == 0);
        MUST(mlockall(MCL_CURRENT | MCL_FUTURE) == 0 && is_locked(map(MIB, 0)));
        MUST(map(8 * MIB, 0) == MAP_FAILED && ERRNO == EAGAIN);
        MUST(munlockall() == 0 && map(8 * MIB, 0) != MAP_FAILED && mlockall(MCL_CURRENT) && ERRNO == ENOMEM);
        MUST(setrlimit(MEMLOCK, (long[]){0, 0}) == 0 && mlockall(MCL_FUTURE) && ERRNO == EPERM);";
    holds("--cache 128M", MAIN);
}

#[test]
fn mlockall_outlasts_checkpoints_and_a_move() {
    const MAIN: &str = r#"
        char *earlier = memset(map(MIB, 0), 1, MIB);
        MUST(mlockall(MCL_CURRENT | MCL_FUTURE) == 0 && write(1, ".", 1));
        while (access("/rack/go", F_OK)) usleep(10000);
        char *later = memset(map(MIB, 0), 2, MIB);
        evict();
        MUST(is_locked(earlier) && is_resident(earlier, MIB) && earlier[0] == 1);
        MUST(is_locked(later) && is_resident(later, MIB));"#;
    let rack = Rack::up("--compute 2");
    let id = submit(&rack, "--cache 32M --requeue", &install(&rack, &format!("{PRELUDE} {MAIN}")));
    wait_until("it is ready", || !log(&rack, &id).is_empty());
    for command in ["checkpoint", "checkpoint", "move"] {
        rack.cli(&format!("{command} {id}")).succeeded();
    }
    std::fs::write(rack.files().join("go"), "").unwrap();
    assert!(rack.cli(&format!("wait {id}")).status.success(), "{}", log(&rack, &id));
}
