// A parent of 192 MiB forks a worker for each task: forks TASKS AT_ONCE STORES. Each stores to so many pages of its own copy,
// and checks them all. It prints the most MiB that it and its parent had together, by the kernel's account. With
// no stores, it has the kernel copy every page in one call.
#include <err.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGES = 192 << 8, STRIDE = 7919, STORES_PER_LOOK = 4096 };
static volatile long (*table)[512];

static long kib_of(pid_t pid) {
    char path[64], line[128];
    // In a job, only a thread's own file counts what is cached and nothing else.
    snprintf(path, sizeof path, "/proc/%d/task/%d/smaps_rollup", pid, pid);
    FILE *file = fopen(path, "r");
    long kib = -1;
    while (file && fgets(line, sizeof line, file)) sscanf(line, "Pss_Anon: %ld", &kib);
    if (kib < 0) err(1, "%s", path);
    fclose(file);
    return kib;
}

static void work(long task, long stores) {
    long most = 0;
    if (stores == 0) {
        if (madvise((void *)((long)table & -4096), PAGES * sizeof *table, MADV_POPULATE_WRITE)) err(1, "madvise");
        most = kib_of(getppid()) + kib_of(getpid());
    }
    for (long store = 1; store <= stores; store++) {
        table[(task + store * STRIDE) % PAGES][0] += store;
        long kib = store % STORES_PER_LOOK ? 0 : kib_of(getppid()) + kib_of(getpid());
        if (kib > most) most = kib;
    }
    for (long store = 1; store <= PAGES; store++) {
        long page = (task + store * STRIDE) % PAGES;
        if (table[page][0] != page + 1 + (store <= stores ? store : 0)) errx(1, "page %ld is wrong", page);
    }
    printf("%ld\n", most >> 10);
    exit(0);
}

static int reap(void) {
    int status = 0, pid = wait(&status);
    if (status) errx(1, "a worker failed");
    return pid > 0;
}

int main(int argc, char **argv) {
    if (argc != 4 || !(table = malloc(PAGES * sizeof *table))) errx(2, "usage: forks TASKS AT_ONCE STORES");
    for (long page = 0; page < PAGES; page++) table[page][0] = page + 1;
    for (long task = 0; task < atol(argv[1]); task++) {
        if (task >= atol(argv[2])) reap();
        if (!fork()) work(task, atol(argv[3]));
    }
    while (reap()) {}
}
