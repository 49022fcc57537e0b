// Threads store to random pages as those are evicted, and check that none is lost: races HAZARD MIB THREADS SECONDS
//
// Meanwhile the main thread keeps giving the kernel a reason to copy a page at its next store:
//   fork     it forks a child that exits at once
//   split    it makes a huge page of a region and splits that, which maps the zero page wherever there are only zeros
//   none     it does nothing
#define _GNU_SOURCE
#include <err.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { PAGE = 4096, REGION_PAGES = 512, REGION = REGION_PAGES * PAGE, COLLAPSE = 25, STACK = 64 << 10 };
// Each thread makes at least so many, however slow the machine is.
enum { LEAST_STORES = 20 };

static volatile char *memory;
static char *expected;
static long pages, threads, deadline;
static atomic_long finished;
static pthread_barrier_t start;

static void check(long page) {
    if (memory[page * PAGE] != expected[page]) errx(1, "a store to page %ld was lost", page);
}

// Each thread has pages of its own, and each of those is all zeros half of the time.
static void *store(void *argument) {
    unsigned thread = (long)argument, seed = thread;
    pthread_barrier_wait(&start);
    for (long done = 0; done < LEAST_STORES || time(NULL) < deadline; done++) {
        long page = rand_r(&seed) % (pages / threads) * threads + thread;
        check(page);
        memory[page * PAGE] = expected[page] ^= 1;
    }
    finished++;
    return NULL;
}

static void fork_a_child(void) {
    pid_t child = fork();
    if (!child) _exit(0);
    if (waitpid(child, NULL, 0) < 0) err(2, "fork");
    usleep(100000);
}

static void collapse_and_split(void) {
    volatile char *region = memory + random() % (pages / REGION_PAGES) * REGION;
    for (long page = 0; page < REGION_PAGES; page++) region[page * 181 % REGION_PAGES * PAGE];
    if (!madvise((void *)region, REGION, COLLAPSE)) madvise((void *)region, PAGE, MADV_COLD);
    usleep(2000);
}

int main(int argc, char **argv) {
    if (argc != 5) errx(2, "usage: races HAZARD MIB THREADS SECONDS");
    pages = atol(argv[2]) << 8, threads = atol(argv[3]), deadline = time(NULL) + atol(argv[4]);
    char *mapped = mmap(NULL, pages * PAGE + REGION, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    memory = mapped + -(uintptr_t)mapped % REGION, expected = calloc(pages, 1);

    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    pthread_attr_setstacksize(&attributes, STACK);
    pthread_barrier_init(&start, NULL, threads);
    for (long thread = 0; thread < threads; thread++)
        if (pthread_create(&(pthread_t){0}, &attributes, store, (void *)thread)) errx(2, "cannot start a thread");
    while (finished < threads) {
        if (!strcmp(argv[1], "fork")) fork_a_child();
        else if (!strcmp(argv[1], "split")) collapse_and_split();
        else usleep(10000);
    }
    for (long page = 0; page < pages; page++) check(page);
}
