// Prints how many microseconds each kind of supervised operation takes: the median of many short batches.
#define _GNU_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { BATCHES = 31, KIB = 1024, MIB = 1024 * KIB };

static char *self, *scratch;

static char *map(long bytes) {
    return mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
}

static void run(char *program, char *argument) {
    if (fork() == 0) _exit(program ? execl(program, program, argument, NULL) : 0);
    wait(NULL);
}

static void *nothing(void *unused) { return unused; }

static void fork_only(void) { run(NULL, NULL); }
static void run_small(void) { run("/bin/true", NULL); }
static void run_large(void) { run(self, "map"); }
static void map_and_unmap(void) { munmap(map(256 * KIB), 256 * KIB); }
static void grow_heap(void) { sbrk(128 * KIB); }
static void discard(void) { madvise(scratch, 64 * KIB, MADV_DONTNEED); }

static void thread(void) {
    pthread_t id;
    pthread_create(&id, NULL, nothing, NULL);
    pthread_join(id, NULL);
}

static int ascending(const void *a, const void *b) { return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b); }

static void measure(const char *name, void (*operation)(void), int batch) {
    double each[BATCHES];
    for (int i = 0; i < BATCHES; i++) {
        struct timespec start, end;
        clock_gettime(CLOCK_MONOTONIC, &start);
        for (int j = 0; j < batch; j++) operation();
        clock_gettime(CLOCK_MONOTONIC, &end);
        each[i] = ((end.tv_sec - start.tv_sec) * 1e6 + (end.tv_nsec - start.tv_nsec) / 1e3) / batch;
    }
    qsort(each, BATCHES, sizeof *each, ascending);
    dprintf(1, "%.1f %s\n", each[BATCHES / 2], name);
}

int main(int count, char **arguments) {
    if (count > 1) return map(64 * MIB) == MAP_FAILED;
    self = arguments[0];
    measure("light process: fork, exit", fork_only, 5);
    measure("light process: fork, exec a small program, exit", run_small, 5);
    measure("light process: fork, exec a program that maps 64 MiB, exit", run_large, 5);
    scratch = map(64 * MIB);
    measure("paged process: fork, exit", fork_only, 5);
    measure("paged process: fork, exec a small program, exit", run_small, 5);
    measure("paged process: start and join a thread", thread, 20);
    measure("paged process: mmap, munmap", map_and_unmap, 50);
    measure("paged process: madvise(MADV_DONTNEED)", discard, 50);
    measure("paged process: brk", grow_heap, 50);
}
