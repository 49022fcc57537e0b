// Every way of changing shared memory goes through the same page, in one order, and within the cache and the seals.
#include "check.h"

#include <sys/file.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>

enum { SECONDS = 3, WORDS = PAGE / 8, PUNCH = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE };

static int file;
static volatile long (*words)[WORDS];

// Or the file that the argument names.
static void map_memfd(long bytes) {
    bool is_named = argument && argument[0] == '/';
    file = is_named ? open(argument, O_CREAT | O_RDWR, 0600) : memfd_create("writers", MFD_ALLOW_SEALING);
    CHECK(ftruncate(file, bytes) == 0);
    CHECK((words = mmap(NULL, bytes, READ_WRITE, MAP_SHARED, file, 0)) != MAP_FAILED);
}

static void *keep_writing_back(void *unused) {
    for (;; usleep(20)) CHECK(sync_file_range(file, 0, 0, SYNC_FILE_RANGE_WRITE) == 0);
    return unused;
}

enum { SLOTS = 8192 };
static atomic_long asked, returned;

static long slot_of(long round) { return round * 2654435761 % SLOTS; }

static void *keep_producing(void *unused) {
    for (long round = 1;; returned = round++) {
        while (asked < round) sched_yield();
        CHECK(pwrite(file, &round, 8, slot_of(round) * PAGE) == 8);
    }
    return unused;
}

static void *keep_browsing(void *unused) {
    for (unsigned seed = 1;;) (void)words[rand_r(&seed) % SLOTS][1];
    return unused;
}

// In /rack, an unlock drops the file's pages.
static void *keep_unlocking(void *unused) {
    for (;; usleep(2000)) CHECK(flock(file, LOCK_EX) == 0 && flock(file, LOCK_UN) == 0);
    return unused;
}

// A processor's `rep movsb` may store a write's last byte a second time, after the whole word could be seen. So the store
// gives that byte the same value as the write does, and differs from it in the other seven.
PROMISE(a_store_over_a_write_that_has_yet_to_return_is_kept) {
    static long stored[SLOTS];
    map_memfd(SLOTS * PAGE);
    if (argument && strstr(argument, "locked")) start_thread(keep_unlocking, NULL);
    for (long slot = 0; slot < SLOTS; slot++) words[slot][1] = 1;
    start_thread(keep_producing, NULL), start_thread(keep_browsing, NULL);
    for (double end = now() + SECONDS; now() < end;) {
        long round = asked + 1;
        volatile long *word = words[slot_of(round)];
        (void)*word;
        for (asked = round; *word != round;) sched_yield();
        *word = stored[slot_of(round)] = round ^ (-1UL >> 8);
        CHECK(sync_file_range(file, slot_of(round) * PAGE, PAGE, SYNC_FILE_RANGE_WRITE) == 0);
        while (returned < round) sched_yield();
    }
    for (long slot = 0; slot < SLOTS; slot++) CHECK(words[slot][0] == stored[slot]);
}

// No supervisor sees this kill coming.
PROMISE(a_write_that_was_seen_is_kept_though_a_timer_kills_its_thread) {
    map_memfd(PAGE);
    long seen = 0;
    for (double end = now() + SECONDS; now() < end;) {
        pid_t writer = IN_CHILD({
            timer_t timer;
            CHECK(timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_signo = SIGKILL}, &timer) == 0);
            CHECK(timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 2000000}, NULL) == 0);
            for (long count = words[0][0] + 1;; count++) CHECK(pwrite(file, &count, 8, 0) == 8);
        });
        for (bool has_ended = false; !has_ended;) {
            has_ended = waitpid(writer, NULL, WNOHANG) == writer;
            long last = seen;
            CHECK((seen = words[0][0]) >= last);
        }
    }
}

static void *keep_punching(void *way) {
    for (;;) CHECK((way == 0 ? madvise((void *)words, PAGE, MADV_REMOVE) : fallocate(file, PUNCH, 0, (long)way)) == 0);
}

static void keep_storing_beside_holes(long way) {
    map_memfd(PAGE);
    start_thread(keep_writing_back, NULL), start_thread(keep_punching, (void *)way);
    long value = 1;
    for (double end = now() + SECONDS; now() < end; value++) {
        words[0][0] = value;
        for (long i = 0, last = value, loaded; i < 200; i++, last = loaded)
            CHECK((loaded = words[0][0]) == last || loaded == 0);
    }
}

PROMISE(no_earlier_store_comes_back_after_a_hole) {
    const long ways[] = {0, PAGE, 64};
    for (int i = 0; i < 3; i++) CHECK(status_of(IN_CHILD(keep_storing_beside_holes(ways[i]))) == 0);
}

PROMISE(removing_goes_through_every_mapping_and_gap_until_one_refuses) {
    map_memfd(3 * PAGE);
    char *all = map(6 * PAGE, 0);
    for (long page = 0; page < 3; page++) {
        char *place = all + (4 - 2 * page) * PAGE;
        CHECK(mmap(place, PAGE, READ_WRITE, MAP_SHARED | MAP_FIXED, file, page * PAGE) == place);
    }
    CHECK(mmap(all + PAGE, PAGE, READ_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == all + PAGE);
    fill(all, 6 * PAGE, 1);
    CHECK(madvise(all, 3 * PAGE - 1, MADV_REMOVE) == 0 && is_zero(all, 3 * PAGE));
    fill(all, 6 * PAGE, 2);
    FAILS(madvise(all, 6 * PAGE, MADV_REMOVE), EINVAL);
    CHECK(is_zero(all, 3 * PAGE) && holds_at(all + 3 * PAGE, 3 * PAGE, 2, 3 * PAGE));
    CHECK(munmap(all + 3 * PAGE, PAGE) == 0);
    FAILS(madvise(all + 2 * PAGE, 3 * PAGE, MADV_REMOVE), ENOMEM);
    sigset_t blocked;
    CHECK(is_zero(all + 4 * PAGE, PAGE) && sigprocmask(SIG_BLOCK, NULL, &blocked) == 0 && sigisemptyset(&blocked));
}

enum { OWNERS = 3, PAGES = 4 };
static int direct;

// Each thread owns one word of every page, and one whole page, and knows what they must hold.
static void *keep_changing_own_words(void *given) {
    long owner = (long)given, latest[PAGES + 1] = {0}, whole[WORDS] = {0}, count = 0;
    unsigned seed = (argument ? atoi(argument) : 0) * OWNERS + owner + 1;
    for (double end = now() + SECONDS; now() < end;) {
        long pick = rand_r(&seed) % (PAGES + 1), page = pick < PAGES ? pick : PAGES + owner, way = rand_r(&seed) % 8;
        long offset = page * PAGE + owner * 64, loaded = words[page][owner * 8];
        void *word = (void *)&words[page][owner * 8];
        if (rand_r(&seed) % 2) CHECK(pread(file, &loaded, 8, offset) == 8);
        CHECK(loaded == latest[pick]);
        latest[pick] = whole[owner * 8] = ++count;
        struct iovec from = {&count, 8};
        if (way == 0) CHECK(pwrite(file, &count, 8, offset) == 8);
        else if (way == 1) CHECK(pwrite(direct, &count, 8, offset) == 8);
        else if (way == 2) CHECK(pwritev(file, &from, 1, offset) == 8);
        else if (way == 3) CHECK(process_vm_writev(getpid(), &from, 1, &(struct iovec){word, 8}, 1, 0) == 8);
        else if (way == 4) CHECK(fallocate(file, PUNCH, offset, 64) == 0), latest[pick] = 0;
        else if (way == 5 && pick == PAGES) CHECK(pwrite(file, whole, PAGE, page * PAGE) == PAGE);
        else if (way == 6 && pick == PAGES) CHECK(madvise((void *)words[page], PAGE, MADV_REMOVE) == 0), latest[pick] = 0;
        else *(volatile long *)word = count;
    }
    return NULL;
}

static void *keep_resizing(void *unused) {
    for (unsigned seed = 1;; usleep(300)) CHECK(ftruncate(file, (PAGES + OWNERS) * PAGE + rand_r(&seed) % MIB) == 0);
    return unused;
}

// The argument is the seed.
PROMISE(mixed_writers_of_shared_memory_lose_no_byte) {
    map_memfd((PAGES + OWNERS) * PAGE);
    char path[32];
    sprintf(path, "/proc/self/fd/%d", file);
    direct = open(path, O_WRONLY | (on_rack() ? O_DIRECT : 0));
    churn_for_ever(), start_thread(keep_resizing, NULL), start_thread(keep_writing_back, NULL);
    pthread_t owners[OWNERS];
    for (long owner = 0; owner < OWNERS; owner++) owners[owner] = start_thread(keep_changing_own_words, (void *)owner);
    for (long owner = 0; owner < OWNERS; owner++) CHECK(pthread_join(owners[owner], NULL) == 0);
}

enum { LONG = 96 * MIB, PART = 128 << 10 };
static atomic_long most_cached;

static void *keep_measuring(void *unused) {
    for (;; usleep(500)) {
        // `cachestat` counts at one moment, where `mincore` would count pages that come as others go.
        long range[2] = {0}, counts[5];
        CHECK(syscall(451, file, range, counts, 0) == 0);
        if (counts[0] * PAGE > most_cached) most_cached = counts[0] * PAGE;
    }
    return unused;
}

static void write_much(int way) {
    char *part = map(PART, 0), *copy = map(PART, 0);
    struct iovec parts[LONG / PART];
    int source = way == 2 ? filled_file(LONG, 1) : -1;
    fill(part, PART, 1);
    for (int i = 0; i < LONG / PART; i++) parts[i] = (struct iovec){part, PART};
    file = memfd_create("long", 0);
    start_thread(keep_measuring, NULL);
    for (int i = 0; way == 0 && i < LONG / PART; i++) CHECK(write(file, part, PART) == PART);
    if (way == 1) CHECK(writev(file, parts, LONG / PART) == LONG);
    if (way == 2) CHECK(sendfile(file, source, &(off_t){0}, GIB) == LONG);
    for (long at = 0; at < LONG; at += PART)
        CHECK(pread(file, copy, PART, at) == PART && holds_at(copy, PART, 1, way == 2 ? at : 0));
    if (argument) printf("%d %ld\n", way, most_cached), fflush(stdout);
    CHECK(!on_rack() || most_cached <= (way == 0 ? 16 : 24) * MIB);
}

// The source never faults, so nothing else holds these writes back.
PROMISE(writes_of_any_length_stay_near_the_cache) {
    for (int way = 0; way < 3; way++) CHECK(status_of(IN_CHILD(write_much(way))) == 0);
}

PROMISE(seals_and_limits_go_by_the_size_that_the_last_write_left) {
    char bytes[100] = {1};
    struct iovec halves[] = {{bytes, 50}, {bytes, 50}};
    struct stat status;
    file = memfd_create("sized", MFD_ALLOW_SEALING);
    CHECK(fcntl(file, F_ADD_SEALS, F_SEAL_SHRINK) == 0 && write(file, bytes, 100) == 100);
    CHECK(fstat(file, &status) == 0 && status.st_size == 100 && status.st_blocks > 0);
    FAILS(ftruncate(file, 50), EPERM);
    if (on_rack()) FAILS(pwrite(file, bytes, 100, 1L << 48), EFBIG);
    CHECK(fchmod(file, 04755) == 0 && write(file, bytes, 100) == 100 && fcntl(file, F_ADD_SEALS, F_SEAL_GROW) == 0);
    CHECK(ftruncate(file, 200) == 0 && fallocate(file, 0, 0, 200) == 0 && pwritev(file, halves, 2, 100) == 100);
    FAILS(write(file, bytes, 1), EPERM);
    FAILS(writev(file, halves, 2), EPERM);
    FAILS(pwritev2(file, halves, 2, 0, RWF_APPEND), EPERM);
    FAILS(sendfile(file, filled_file(PAGE, 1), &(off_t){0}, 8), EPERM);
    CHECK(lseek(file, 0, SEEK_SET) == 0 && writev(file, halves, 2) == 100 && fcntl(file, F_SETFL, O_APPEND) == 0);
    FAILS(pwrite(file, bytes, 1, 0), EPERM);
    CHECK(lseek(file, 0, SEEK_END) == 200);
}
