#include "check.h"

#include <sys/utsname.h>
#include <time.h>

#define CHURN_BYTES (32 * MIB)

static struct {
    const char *name;
    void (*check)(void);
} promises[100];
static int promise_count;
const char *argument;
// With MOVES in its environment, a promise waits for two moves before it begins, so that a rebuilt job is saved too,
// and for another at its first eviction.
static atomic_bool owes_move;

void add_promise(const char *name, void (*check)(void)) {
    promises[promise_count].name = name;
    promises[promise_count++].check = check;
}

// The test makes /rack/refused if the promise holds something that no move can take along.
static void await_other_host(const char *announcement) {
    struct utsname before, after;
    CHECK(uname(&before) == 0 && write(2, announcement, strlen(announcement)) > 0);
    do usleep(2000), uname(&after);
    while (strcmp(before.nodename, after.nodename) == 0 && access("/rack/refused", F_OK) != 0);
}

int main(int count, char **arguments) {
    for (int i = 0; i < promise_count; i++) {
        if (count < 2) {
            puts(promises[i].name);
        } else if (strcmp(arguments[1], promises[i].name) == 0) {
            argument = arguments[2];
            if ((owes_move = getenv("MOVES"))) unsetenv("MOVES"), await_other_host("ready\n"), await_other_host("moved\n");
            promises[i].check();
            return 0;
        }
    }
    CHECK(count < 2);
}

void fail(const char *file, int line, const char *condition) {
    dprintf(2, "%s:%d: %s does not hold (errno: %m)\n", file, line, condition);
    _exit(1);
}

char *map(long bytes, int flags) {
    char *start = mmap(NULL, bytes, READ_WRITE, MAP_ANONYMOUS | (flags & MAP_SHARED ? 0 : MAP_PRIVATE) | flags, -1, 0);
    CHECK(start != MAP_FAILED);
    return start;
}

static uint64_t word_at(long offset, long seed) {
    uint64_t mixed = (offset + (seed << 40) + 1) * 0x9e3779b97f4a7c15;
    return mixed ^ mixed >> 29;
}

void fill(void *start, long bytes, long seed) {
    for (long at = 0; at < bytes; at += 8) *(uint64_t *)((char *)start + at) = word_at(at, seed);
}

bool holds_at(const void *start, long bytes, long seed, long offset) {
    for (long at = 0; at < bytes; at += 8)
        if (*(const uint64_t *)((const char *)start + at) != word_at(offset + at, seed)) return false;
    return true;
}

bool holds(const void *start, long bytes, long seed) { return holds_at(start, bytes, seed, 0); }

bool is_zero(const void *start, long bytes) {
    for (long at = 0; at < bytes; at++)
        if (((const char *)start)[at]) return false;
    return true;
}

// From the page tables, because `mincore` would count the kernel's cache of a file.
long resident_bytes(const void *start, long bytes) {
    int pagemap = open("/proc/thread-self/pagemap", O_RDONLY);
    long resident = 0;
    for (long page = (long)start / PAGE; page * PAGE < (long)start + bytes; page++) {
        uint64_t entry;
        CHECK(pread(pagemap, &entry, 8, page * 8) == 8);
        resident += entry >> 63 ? PAGE : 0;
    }
    close(pagemap);
    return resident;
}

static char *crowd_the_cache(void) {
    char *other = map(CHURN_BYTES, 0);
    for (int round = 0; round < 2; round++)
        for (long at = 0; at < CHURN_BYTES; at += PAGE) other[at]++;
    return other;
}

static void await_owed_move(void) {
    if (owes_move && atomic_exchange(&owes_move, false)) await_other_host("evicted\n");
}

void churn(void) {
    munmap(crowd_the_cache(), CHURN_BYTES);
    await_owed_move();
}

static void *keep_churning(void *unused) {
    for (;;) churn();
    return unused;
}

void churn_for_ever(void) { start_thread(keep_churning, NULL); }

// It looks while the cache is still full. Once there is room, a miss next door may fetch some of the pages too.
void evict(const void *start, long bytes) {
    for (long rounds = 0, left = resident_bytes(start, bytes); on_rack() && left > 0; rounds++) {
        CHECK(rounds < 100);
        char *other = crowd_the_cache();
        left = resident_bytes(start, bytes);
        munmap(other, CHURN_BYTES);
    }
    await_owed_move();
}

bool on_rack(void) { return access("/rack", F_OK) == 0; }

void show_progress(void) { CHECK(write(1, "\n", 1) == 1); }

int filled_file(long bytes, long seed) {
    char path[] = "/tmp/semantics-XXXXXX", *contents = map(bytes, 0);
    int file = mkstemp(path);
    fill(contents, bytes, seed);
    CHECK(write(file, contents, bytes) == bytes && unlink(path) == 0);
    munmap(contents, bytes);
    return file;
}

int status_of(pid_t child) {
    int status;
    CHECK(waitpid(child, &status, 0) == child);
    return status;
}

pthread_t start_thread(void *(*body)(void *), void *given) {
    pthread_t thread;
    CHECK(pthread_create(&thread, NULL, body, given) == 0);
    return thread;
}

double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}
