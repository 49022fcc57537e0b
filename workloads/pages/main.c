// A large process that checks every page it reads: pages BYTES THREADS
//
// It obeys commands from standard input, and answers each with a line of JSON:
//   fill FROM TO            writes incompressible pages, from one percentage of its memory to another
//   check FROM TO           reads them back
//   uniform SECONDS PAUSE   touches random pages, dirtying half, with PAUSE microseconds between touches
//   skewed SECONDS PAUSE    the same, but low addresses are far more popular
//   chase SECONDS 0         like uniform, but threads share all pages, and each address depends on the page before
//   load SECONDS RUN        each thread goes round its own part in a fixed random order of runs of RUN pages (0: in order)
//   store SECONDS RUN       the same, dirtying every page
//   fork 0 0                times a fork, then checks that parent and child no longer see each other's stores
#define _GNU_SOURCE
#include <err.h>
#include <math.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { WORDS = 512, MAX_THREADS = 64, FORK_SAMPLES = 2000 };
// A touch that takes longer than this has faulted. One that only misses the processor's caches takes under 1 µs.
enum { MISS_NS = 3000 };
// A walk looks at the clock after this many pages.
enum { WALK_PAGES = 1 << 16 };
// Latencies are counted in buckets that are 1/32 of an octave wide.
enum { BUCKETS = 32 * 40 };

static uint64_t (*pages)[WORDS], page_count, thread_count;
static uint32_t *versions;  // Also in the first word of each page. Outside `chase`, only a page's own thread changes it.
static char command[16];
static double first, second;

static struct worker {
    uint64_t number, random, touches, latencies[BUCKETS];
    pthread_t thread;
} workers[MAX_THREADS];

static uint64_t now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000ull + now.tv_nsec;
}

static uint64_t mix(uint64_t value) {
    value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
    value = (value ^ value >> 27) * 0x94d049bb133111eb;
    return value ^ value >> 31;
}

static void check_between(uint64_t page, uint64_t version, uint64_t oldest, uint64_t newest) {
    uint64_t wrong = version < oldest || version > newest;
    for (uint64_t word = 1; word < WORDS; word++) wrong |= pages[page][word] ^ mix(page * WORDS + word);
    if (wrong) errx(1, "WRONG DATA in page %lu: version %lu, expected %lu to %lu", page, version, oldest, newest);
}

static void check(uint64_t page) {
    check_between(page, pages[page][0], versions[page], versions[page]);
}

static void record(struct worker *worker, uint64_t ns) {
    if (ns > MISS_NS) worker->latencies[(int)(32 * log2(ns))]++;
}

static void *sweep(void *argument) {
    struct worker *worker = argument;
    uint64_t start = page_count * first / 100, count = (uint64_t)(page_count * second / 100) - start;
    uint64_t end = start + count * (worker->number + 1) / thread_count;
    for (uint64_t page = start + count * worker->number / thread_count; page < end; page++) {
        if (command[0] == 'c') check(page);
        else for (uint64_t word = 1; word < WORDS; word++) pages[page][word] = mix(page * WORDS + word);
        worker->touches++;
    }
    return NULL;
}

static void *storm(void *argument) {
    struct worker *worker = argument;
    uint64_t rows = page_count / thread_count;
    for (uint64_t end = now_ns() + first * 1e9, after = 0; after < end; worker->touches++) {
        uint64_t random = mix(++worker->random);
        double lot = (random >> 11) * 0x1p-53;
        // The fourth power sends half of all touches to 6% of the pages.
        uint64_t page = (uint64_t)(rows * (command[0] == 's' ? pow(lot, 4) : lot)) * thread_count + worker->number;
        uint64_t before = now_ns();
        if (random & 1) __atomic_fetch_add(pages[page], 1, __ATOMIC_SEQ_CST);
        else __atomic_load_n(pages[page], __ATOMIC_SEQ_CST);
        after = now_ns();
        record(worker, after - before);
        versions[page] += random & 1;
        check(page);
        if (second) usleep(second);
    }
    return NULL;
}

// The next address is a hash of a word of this page, so nothing can know it before the page has arrived. The time
// of the touch goes in too, so that not even a helper that fetches pages for itself can get ahead of the thread.
static void *chase(void *argument) {
    struct worker *worker = argument;
    uint64_t random = worker->random;
    for (uint64_t end = now_ns() + first * 1e9, after = 0; after < end; worker->touches++) {
        uint64_t page = (random >> 16) % page_count, dirties = random & 1;
        uint64_t oldest = __atomic_load_n(&versions[page], __ATOMIC_SEQ_CST);
        uint64_t before = now_ns();
        uint64_t version = dirties ? __atomic_fetch_add(pages[page], 1, __ATOMIC_SEQ_CST)
                                   : __atomic_load_n(pages[page], __ATOMIC_SEQ_CST);
        uint64_t link = __atomic_load_n(&pages[page][1 + random % (WORDS - 1)], __ATOMIC_SEQ_CST);
        after = now_ns();
        record(worker, after - before);
        // Each other thread may have made a store that it has not yet counted.
        uint64_t newest = __atomic_fetch_add(&versions[page], dirties, __ATOMIC_SEQ_CST) + thread_count - 1;
        check_between(page, version, oldest, newest);
        random = mix(random ^ link ^ after);
    }
    return NULL;
}

// The addresses come from a table, so a pager can foresee them. It checks only each page's version, and `check` the rest.
static void *walk(void *argument) {
    struct worker *worker = argument;
    uint64_t share = page_count / thread_count, run = second ?: share, count = share / run * run;
    uint64_t step = command[0] == 's', end = now_ns() + first * 1e9;
    uint32_t *order = malloc(count * sizeof *order);
    for (uint64_t at = 0; at < count; at += run) {
        uint64_t other = mix(++worker->random) % (at / run + 1) * run;
        order[at] = order[other];
        order[other] = worker->number * share + at;
    }
    for (uint64_t at = 0; at < count; at++) order[at] = order[at - at % run] + at % run;
    for (uint64_t at = 0; now_ns() < end; at %= count) {
        uint64_t stop = at + WALK_PAGES < count ? at + WALK_PAGES : count, wrong = 0;
        for (worker->touches += stop - at; at < stop; at++) {
            uint32_t page = order[at];
            wrong |= pages[page][0] ^ versions[page];
            if (step) pages[page][0] = ++versions[page];
        }
        if (wrong) errx(1, "WRONG DATA: a page had an old version");
    }
    free(order);
    return NULL;
}

static uint64_t latencies[BUCKETS], misses, touches, fewest_touches;

static void on_all_threads(void *(*work)(void *)) {
    for (struct worker *worker = workers; worker < workers + thread_count; worker++) {
        *worker = (struct worker){.number = worker - workers, .random = mix(now_ns())};
        if (pthread_create(&worker->thread, NULL, work, worker)) errx(2, "cannot start a thread");
    }
    for (struct worker *worker = workers; worker < workers + thread_count; worker++) {
        pthread_join(worker->thread, NULL);
        touches += worker->touches;
        if (worker == workers || worker->touches < fewest_touches) fewest_touches = worker->touches;
        for (int bucket = 0; bucket < BUCKETS; bucket++) {
            latencies[bucket] += worker->latencies[bucket];
            misses += worker->latencies[bucket];
        }
    }
}

// Rounded up to the end of its bucket.
static double percentile_us(double fraction) {
    uint64_t seen = 0;
    for (int bucket = 0; bucket < BUCKETS && misses; bucket++)
        if ((seen += latencies[bucket]) >= fraction * misses) return exp2((bucket + 1) / 32.0) / 1000;
    return 0;
}

// Returns when `fork` did. Each side then changes the pages that the other is about to check.
static uint64_t fork_and_diverge(void) {
    pid_t child = fork();
    uint64_t forked = now_ns();
    if (child < 0) err(2, "fork");
    for (uint64_t sample = 0; sample < 2 * FORK_SAMPLES; sample++) {
        uint64_t page = mix(sample % FORK_SAMPLES) % page_count, step = child ? 1 : 1000;
        check(page);
        pages[page][0] += step;
        versions[page] += step;
    }
    if (!child) _exit(0);
    int status;
    if (waitpid(child, &status, 0) < 0 || status) errx(1, "the child failed");
    return forked;
}

static void *reserve(uint64_t bytes) {
    void *memory = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) err(2, "mmap");
    return memory;
}

int main(int argc, char **argv) {
    if (argc != 3 || (thread_count = atoi(argv[2])) < 1 || thread_count > MAX_THREADS)
        errx(2, "usage: pages BYTES THREADS");
    page_count = strtoull(argv[1], NULL, 10) / sizeof *pages;
    pages = reserve(page_count * sizeof *pages);
    versions = reserve(page_count * sizeof *versions);
    while (scanf("%15s %lf %lf", command, &first, &second) == 3) {
        memset(latencies, 0, sizeof latencies);
        misses = touches = fewest_touches = 0;
        uint64_t start = now_ns(), end = 0;
        if (!strcmp(command, "fill") || !strcmp(command, "check")) on_all_threads(sweep);
        else if (!strcmp(command, "uniform") || !strcmp(command, "skewed")) on_all_threads(storm);
        else if (!strcmp(command, "chase")) on_all_threads(chase);
        else if (!strcmp(command, "load") || !strcmp(command, "store")) on_all_threads(walk);
        else if (!strcmp(command, "fork")) end = fork_and_diverge();
        else errx(2, "unknown command %s", command);
        printf("{\"seconds\": %.6f, \"touches\": %lu, \"misses\": %lu, ", ((end ?: now_ns()) - start) / 1e9, touches, misses);
        printf("\"fewest_touches\": %lu, ", fewest_touches);
        printf("\"p50_us\": %.0f, \"p99_us\": %.0f, \"max_us\": %.0f}\n", percentile_us(0.5), percentile_us(0.99), percentile_us(1));
        fflush(stdout);
    }
}
