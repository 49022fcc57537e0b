// Loads and stores as it is told, and says what it saw. It keeps no record of what is right: the checker does.
//
// A round is one line. For each thread it has a count, and that many steps of `ACTION FIRST COUNT ARGUMENT`.
// The answer has a number for each step. memory.rs says what the actions mean.
#define _GNU_SOURCE
#include <err.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

enum { WORDS = 512, PAGE = 8 * WORDS, MAX_STEPS = 64, CHILDS_VERSION = 0xfffffff };
enum { FIRST_SHARED = PAGES + COUNTER_PAGES, MAX_SHARED_COUNT = 32 };

// Far from where the kernel places mappings, so that nothing else takes a hole while it is unmapped.
static uint64_t (*const pages)[WORDS] = (void *)0x200000000000;
static uint64_t (*counters)[WORDS];
static int shared_file;
static uint64_t stamp;

static struct lane {
    struct step {
        char action;
        uint64_t first, count, argument, seen;
        int child, line;
    } steps[MAX_STEPS];
    int length;
    pthread_t thread;
    uint64_t buffer[MAX_SHARED_COUNT][WORDS];
} lanes[THREADS];

// The last word of a page tells its job's pages from others', so that the audit can count their copies.
static uint64_t word(uint64_t tag, uint64_t index) {
    return index == 0 ? tag : (tag * (index * MULTIPLIER | 1)) ^ (tag && index == WORDS - 1 ? stamp : 0);
}

// `at` has the page with number `first`, or is to get it.
static void store_at(uint64_t (*at)[WORDS], uint64_t first, uint64_t count, uint64_t version) {
    for (uint64_t page = first; page < first + count; page++, at++)
        for (uint64_t index = 0; index < WORDS; index++) (*at)[index] = word(version << 20 | page, index);
}

static uint64_t load_at(uint64_t (*at)[WORDS], uint64_t first, uint64_t count) {
    uint64_t digest = 0;
    for (uint64_t page = first; page < first + count; page++, at++) {
        uint64_t tag = (*at)[0], torn = 0;
        for (uint64_t index = 1; index < WORDS; index++) torn |= (*at)[index] ^ word(tag, index);
        if (torn) dprintf(2, "page %lu is torn; it starts with %#lx\n", page, tag);
        digest = digest * 31 + (torn ? -1 : tag);
    }
    return digest;
}

static void store(uint64_t first, uint64_t count, uint64_t version) { store_at(pages + first, first, count, version); }

static uint64_t load(uint64_t first, uint64_t count) { return load_at(pages + first, first, count); }

static void map(uint64_t first, uint64_t count) {
    int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE;
    if (mmap(pages[first], count * PAGE, PROT_READ | PROT_WRITE, flags, -1, 0) == MAP_FAILED) err(1, "mmap");
}

// One call moves only what lies in one mapping, and earlier moves have split ours.
static void move(uint64_t first, uint64_t count, uint64_t to) {
    if (mremap(pages[first], count * PAGE, count * PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, pages[to]) != MAP_FAILED) return;
    if (errno != EFAULT || count == 1) err(1, "mremap");
    move(first, count / 2, to);
    move(first + count / 2, count - count / 2, to + count / 2);
}

// The child looks only when the round is over, after its parent has changed the same pages.
static void fork_child(struct step *step, uint64_t version) {
    int line[2];
    if (socketpair(AF_UNIX, SOCK_STREAM, 0, line) || (step->child = fork()) < 0) err(1, "fork");
    if (!step->child) {
        close(line[0]);
        if (read(line[1], &step->action, 1) != 1) _exit(1);
        uint64_t seen = load(step->first, step->count);
        store(step->first, step->count, version);
        _exit(write(line[1], &seen, sizeof seen) != sizeof seen);
    }
    close(line[1]);
    step->line = line[0];
}

static void hear_child(struct step *step) {
    int status;
    send(step->line, "", 1, MSG_NOSIGNAL);
    if (waitpid(step->child, &status, 0) < 0) err(1, "waitpid");
    if (WIFSIGNALED(status)) raise(WTERMSIG(status));
    if (read(step->line, &step->seen, sizeof step->seen) != sizeof step->seen) errx(1, "a child said nothing");
    close(step->line);
}

static void *follow(void *argument) {
    struct lane *lane = argument;
    for (struct step *step = lane->steps; step < lane->steps + lane->length; step++) {
        uint64_t first = step->first, count = step->count;
        off_t offset = (first - FIRST_SHARED) * PAGE, bytes = count * PAGE;
        step->seen = 0;
        switch (step->action) {
        case 'l': step->seen = load(first, count); break;
        case 'u': step->seen = load(first, count), store(first, count, step->argument); break;
        case 's': store(first, count, step->argument); break;
        case 'f': fork_child(step, CHILDS_VERSION), store(first, count, step->argument); break;
        case 'm': move(first, count, step->argument), map(first, count); break;
        case 'd':
            if (madvise(pages[first], count * PAGE, MADV_DONTNEED)) err(1, "madvise");
            break;
        case 'r':
            if (munmap(pages[first], count * PAGE)) err(1, "munmap");
            map(first, count);
            break;
        case 'R':
            if (pread(shared_file, lane->buffer, bytes, offset) != bytes) err(1, "pread");
            step->seen = load_at(lane->buffer, first, count);
            break;
        case 'W':
            store_at(lane->buffer, first, count, step->argument);
            if (pwrite(shared_file, lane->buffer, bytes, offset) != bytes) err(1, "pwrite");
            break;
        case 'D': fork_child(step, step->argument), hear_child(step); break;
        case 'P':
            if (fallocate(shared_file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, bytes)) err(1, "fallocate");
            break;
        case 'c':
            for (uint64_t page = first; page < first + count; page++)
                step->seen = step->seen * 31 + counters[page][lane - lanes]++;
        }
    }
    return NULL;
}

static int read_round(void) {
    for (struct lane *lane = lanes; lane < lanes + THREADS; lane++) {
        if (scanf("%d", &lane->length) != 1) return 0;
        for (struct step *step = lane->steps; step < lane->steps + lane->length; step++)
            if (scanf(" %c %lu %lu %lu", &step->action, &step->first, &step->count, &step->argument) != 4) return 0;
    }
    return 1;
}

static void map_counters(void) {
    enum { QUARTER = COUNTER_PAGES / 4 };
    counters = pages + PAGES;
    map(PAGES, 2 * QUARTER);
    int segment = shmget(IPC_PRIVATE, QUARTER * PAGE, 0600);
    if (shmat(segment, counters[2 * QUARTER], 0) == (void *)-1 || shmctl(segment, IPC_RMID, NULL)) err(1, "shmat");
    int file = open("/tmp/zeros", O_RDWR | O_CREAT, 0600), flags = MAP_PRIVATE | MAP_FIXED_NOREPLACE;
    if (ftruncate(file, QUARTER * PAGE)) err(1, "/tmp/zeros");
    if (mmap(counters[3 * QUARTER], QUARTER * PAGE, PROT_READ | PROT_WRITE, flags, file, 0) == MAP_FAILED) err(1, "mmap");
}

int main(int count, char **arguments) {
    map(0, PAGES);
    map_counters();
    stamp = strtoull(arguments[1], NULL, 10);
    int is_sealed = count > 2;
    shared_file = memfd_create("shared", is_sealed ? MFD_ALLOW_SEALING : 0);
    if (shared_file < 0 || ftruncate(shared_file, SHARED_PAGES * PAGE)) err(1, "memfd");
    if (is_sealed && fcntl(shared_file, F_ADD_SEALS, F_SEAL_GROW | F_SEAL_SHRINK)) err(1, "seal");
    int flags = MAP_SHARED | MAP_FIXED_NOREPLACE;
    if (mmap(pages[FIRST_SHARED], SHARED_PAGES * PAGE, PROT_READ | PROT_WRITE, flags, shared_file, 0) == MAP_FAILED) err(1, "mmap");
    setlinebuf(stdout);
    fputs("ready\n", stderr);
    puts("ready");
    while (read_round()) {
        for (struct lane *lane = lanes; lane < lanes + THREADS; lane++)
            if (pthread_create(&lane->thread, NULL, follow, lane)) errx(1, "no thread");
        for (struct lane *lane = lanes; lane < lanes + THREADS; lane++) pthread_join(lane->thread, NULL);
        for (struct lane *lane = lanes; lane < lanes + THREADS; lane++)
            for (struct step *step = lane->steps; step < lane->steps + lane->length; step++) {
                if (step->action == 'f') hear_child(step);
                printf("%x ", (uint32_t)(step->seen ^ step->seen >> 32));
            }
        puts("");
    }
}
