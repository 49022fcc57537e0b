// Work that must end whatever other threads do. These run on one CPU.
#include "check.h"

#include <spawn.h>

// Each takes a few seconds, so this only turns a hang into a failure.
#define HANG_SECONDS 90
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

static void start_missing(void) {
    alarm(HANG_SECONDS);
    for (long seed = 0; seed < 4; seed++) start_thread(keep_rewriting_pages, (void *)seed);
    sleep(1);
}

PROMISE(children_start_while_their_parents_threads_keep_missing) {
    if (argument) return;
    char *arguments[] = {"child", (char *)__func__, memset(calloc(1, 100001), 'x', 100000), NULL};
    start_missing();
    for (int round = 0; round < 60; round++) {
        pid_t child;
        CHECK(posix_spawn(&child, "/proc/self/exe", NULL, NULL, arguments, NULL) == 0 && status_of(child) == 0);
        CHECK(posix_spawn(&child, "/no such program", NULL, NULL, arguments, NULL) == ENOENT);
    }
}

static void *do_nothing(void *unused) { return unused; }

PROMISE(forks_threads_and_layout_calls_end_while_other_threads_keep_missing) {
    int file = filled_file(2 * MIB, 1);
    start_missing();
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
