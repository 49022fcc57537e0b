// Work that must end whatever other threads do. These run on one CPU.
#include "check.h"

#include <spawn.h>

// Each takes a few seconds, so this only turns a hang into a failure.
#define HANG_SECONDS 90
// Those that fetch gigabytes take as long as their share of a CPU dictates. They have this long for each step instead.
#define STALL_SECONDS 45
#define STEP_BYTES (4 * MIB)
#define BUSY_BYTES (64 * MIB)

// So large that each new program is paged from its start.
static _Alignas(PAGE) char table[256 * MIB];

static void *keep_rewriting_pages(void *seed) {
    for (unsigned state = (long)seed;;) {
        int choice = rand_r(&state);
        // Across a border, so that nearly every turn misses.
        memset(table + choice % (BUSY_BYTES / PAGE) * PAGE + 64, choice >> 15, PAGE);
        __asm__ volatile("" : : "r"(table) : "memory");
    }
}

static void end_step(void) { alarm(STALL_SECONDS), show_progress(); }

// With few threads, whether one of them always has a fault waiting depends on the machine.
enum { FEW = 4, MANY = 64 };

static void start_missing(int threads) {
    alarm(HANG_SECONDS);
    for (long seed = 0; seed < threads; seed++) start_thread(keep_rewriting_pages, (void *)seed);
    sleep(1);
}

static void start_children(const char *promise, int threads) {
    if (argument) return;
    char *arguments[] = {"child", (char *)promise, memset(calloc(1, 100001), 'x', 100000), NULL};
    start_missing(threads);
    for (int round = 0; round < 60; round++) {
        pid_t child;
        CHECK(posix_spawn(&child, "/proc/self/exe", NULL, NULL, arguments, NULL) == 0 && status_of(child) == 0);
        CHECK(posix_spawn(&child, "/no such program", NULL, NULL, arguments, NULL) == ENOENT);
        end_step();
    }
}

PROMISE(children_start_while_their_parents_threads_keep_missing) { start_children(__func__, FEW); }

PROMISE(children_start_while_their_parent_always_has_a_fault_waiting) { start_children(__func__, MANY); }

// Six children each check every page of BUSY_BYTES, twice over.
static void check_in_children(bool (*is_right)(long offset)) {
    pid_t children[6];
    int steps[2];
    CHECK(pipe(steps) == 0);
    for (int i = 0; i < 6; i++)
        children[i] = IN_CHILD(for (long at = 0; at < 2 * BUSY_BYTES; at += PAGE) {
            CHECK(is_right(at % BUSY_BYTES));
            if ((at + PAGE) % STEP_BYTES == 0) CHECK(write(steps[1], "", 1) == 1);
        });
    for (close(steps[1]); read(steps[0], &(char){0}, 1) == 1;) end_step();
    for (int i = 0; i < 6; i++) CHECK(status_of(children[i]) == 0);
}

static bool is_idle_page_right(long offset) { return holds_at(table + 2 * BUSY_BYTES + offset, PAGE, 1, offset); }

PROMISE(children_read_all_they_inherit_while_their_parent_always_has_a_fault_waiting) {
    fill(table + 2 * BUSY_BYTES, BUSY_BYTES, 1);
    start_missing(MANY);
    check_in_children(is_idle_page_right);
}

static void *keep_storing_in_order(void *first) {
    for (long page = (long)first;; page = (page + 4) % (BUSY_BYTES / PAGE)) ((volatile char *)table)[page * PAGE]++;
}

static bool is_busy_page_right(long offset) { return holds(table + offset + 64, PAGE - 64, offset); }

PROMISE(children_read_all_they_inherit_while_their_parents_threads_keep_storing_to_it) {
    alarm(HANG_SECONDS);
    for (long at = 0; at < BUSY_BYTES; at += PAGE) fill(table + at + 64, PAGE - 64, at);
    for (long first = 0; first < 4; first++) start_thread(keep_storing_in_order, (void *)first);
    check_in_children(is_busy_page_right);
}

static void *do_nothing(void *unused) { return unused; }

PROMISE(forks_threads_and_layout_calls_end_while_other_threads_keep_missing) {
    int file = filled_file(2 * MIB, 1);
    start_missing(FEW);
    for (long round = 0; round < 30; round++) {
        char *a = map(4 * MIB, 0), *shared = map(MIB, MAP_SHARED);
        fill(a, 16 * PAGE, round);
        CHECK(status_of(IN_CHILD(CHECK(holds(a, 16 * PAGE, round)); fill(shared, PAGE, round))) == 0);
        CHECK(holds(shared, PAGE, round) && pthread_join(start_thread(do_nothing, NULL), NULL) == 0);
        CHECK(mlock(a, 16 * PAGE) == 0 && munlock(a, 16 * PAGE) == 0 && sbrk(MIB) != (void *)-1);
        CHECK(mmap(a, 2 * MIB, READ_WRITE, MAP_PRIVATE | MAP_FIXED, file, 0) == a && holds(a, PAGE, 1));
        CHECK(madvise(table, BUSY_BYTES / 8, MADV_DONTNEED) == 0 && munmap(a, 4 * MIB) == 0 && munmap(shared, MIB) == 0);
    }
}

PROMISE(a_private_mapping_of_a_memfd_is_filled_without_waiting_for_itself) {
    alarm(HANG_SECONDS);
    int file = memfd_create("snapshot", 0);
    CHECK(ftruncate(file, 128 * MIB) == 0);
    char *shared = mmap(NULL, 128 * MIB, READ_WRITE, MAP_SHARED, file, 0);
    for (long at = 0; at < 128 * MIB; at += PAGE) shared[at] = 1;
    volatile char *copy = mmap(NULL, 128 * MIB, READ_WRITE, MAP_PRIVATE, file, 0);
    for (long at = 0; at < 128 * MIB; at += PAGE) CHECK(copy[at]++ == 1);
}
