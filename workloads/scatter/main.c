// Long loops of scattered updates, whose addresses come from an array: scatter MIB UPDATES THREADS LEVELS [restless]
//
// With two LEVELS each address is looked up in a second table. If restless, the main thread meanwhile keeps forking,
// changing mappings, and making that second table unreadable for a moment. It prints a hash of the table.
// If SCATTER_FILTER is set, it runs itself again under a seccomp filter that kills for sigaltstack, which it never calls.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { MOST_THREADS = 64, LOOKUPS = 1 << 20, SPARE_BYTES = 4 << 20 };

static uint64_t *table;
static uint32_t *places, *lookups;
static long words, updates, threads, levels;
static atomic_long finished;

// Each thread has words of its own, so the result does not depend on their order.
static void *update(void *argument) {
    long thread = (long)argument, count = updates / threads, stride = threads;
    uint64_t *own = table + thread;
    const uint32_t *place = places + thread * count, *lookup = lookups;
    if (levels == 1)
        for (long i = 0; i < count; i++) own[place[i] * stride] += i;
    else
        for (long i = 0; i < count; i++) own[lookup[place[i]] * stride] += i;
    finished++;
    return NULL;
}

// The access is made again when this returns.
static void wait_for_lookups(int signal, siginfo_t *info, void *context) {
    if ((uintptr_t)info->si_addr - (uintptr_t)lookups >= LOOKUPS * sizeof *lookups) abort();
    usleep(100);
}

static void disturb(long round) {
    char *spare = mmap(NULL, SPARE_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    for (long at = 0; at < SPARE_BYTES; at += 64 << 10) spare[at] = 1;
    madvise(spare, SPARE_BYTES, MADV_DONTNEED);
    if (spare[0] || munmap(spare, SPARE_BYTES)) abort();
    if (round % 16 == 0) {
        int status;
        if (!fork()) _exit(places[random() % updates] >= words);
        if (wait(&status) < 0 || status) abort();
    }
    if (mprotect(lookups, LOOKUPS * sizeof *lookups, PROT_NONE)) abort();
    usleep(1000);
    if (mprotect(lookups, LOOKUPS * sizeof *lookups, PROT_READ | PROT_WRITE)) abort();
    usleep(10000);
}

static void add_filter(void) {
    struct sock_filter rules[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_sigaltstack, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog filter = {sizeof rules / sizeof *rules, rules};
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)) abort();
}

int main(int argc, char **argv) {
    if (argc < 5) return 2;
    if (getenv("SCATTER_FILTER")) {
        add_filter();
        unsetenv("SCATTER_FILTER");
        return execv(argv[0], argv);
    }
    words = atol(argv[1]) << 17, updates = atol(argv[2]), threads = atol(argv[3]), levels = atol(argv[4]);
    if (threads < 1 || threads > MOST_THREADS) return 2;
    table = malloc(words * sizeof *table);
    places = malloc(updates * sizeof *places);
    lookups = mmap(NULL, LOOKUPS * sizeof *lookups, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = wait_for_lookups, .sa_flags = SA_SIGINFO}, NULL);
    for (long i = 0; i < words; i++) table[i] = i * 0x9e3779b97f4a7c15;
    for (long i = 0; i < LOOKUPS; i++) lookups[i] = random() % (words / threads);
    for (long i = 0; i < updates; i++) places[i] = random() % (levels == 1 ? words / threads : LOOKUPS);

    pthread_t ids[MOST_THREADS];
    for (long thread = 0; thread < threads; thread++) pthread_create(&ids[thread], NULL, update, (void *)thread);
    for (long round = 0; argc > 5 && finished < threads; round++) disturb(round);
    for (long thread = 0; thread < threads; thread++) pthread_join(ids[thread], NULL);

    uint64_t hash = 0;
    for (long i = 0; i < words; i++) hash = hash * 1099511628211 + table[i];
    printf("%lx\n", hash);
}
