// Fills memory of every kind with words that depend on their index, and crashes in the way that its argument names.
#define _GNU_SOURCE
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#define MIB (1 << 20)

uint64_t *heap, *shared, *untouched, *secret;
uint64_t data[MIB] = {1};
pthread_barrier_t started;

static uint64_t *filled(uint64_t *words, size_t bytes) {
    for (size_t index = 0; index < bytes / 8; index++) words[index] = (index + 1) * 0x9e3779b97f4a7c15;
    return words;
}

static void *map(size_t bytes, int flags) { return mmap(0, bytes, PROT_READ | PROT_WRITE, flags | MAP_ANONYMOUS, -1, 0); }

static void *bystander(void *unused) {
    pthread_barrier_wait(&started);
    for (;;) pause();
}

static void *culprit(void *how) {
    volatile int local = 1234;
    pthread_barrier_wait(&started);
    if (!strcmp(how, "filter")) {
        struct sock_filter kill = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS);
        prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){1, &kill});
        getppid();
    }
    if (!strcmp(how, "undumpable")) prctl(PR_SET_DUMPABLE, 0);
    *(volatile int *)16 = local;
    return 0;
}

int main(int count, char **arguments) {
    // Half of the data segment is never read, and so is still only in the program's file.
    filled(data + MIB / 2, 4 * MIB);
    shared = filled(map(8 * MIB, MAP_SHARED), 8 * MIB);
    heap = filled(malloc(128 * MIB), 128 * MIB);
    untouched = map(512 * MIB, MAP_PRIVATE | MAP_NORESERVE);
    if (!strcmp(arguments[1], "endless")) map(900000ul * MIB, MAP_PRIVATE | MAP_NORESERVE);
    madvise(secret = filled(map(MIB, MAP_PRIVATE), MIB), MIB, MADV_DONTDUMP);
    if (!strcmp(arguments[1], "child") && fork()) {
        int status;
        return wait(&status) < 0 || !WIFSIGNALED(status);
    }
    pthread_t thread;
    pthread_barrier_init(&started, 0, 2);
    pthread_create(&thread, 0, culprit, arguments[1]);
    bystander(0);
}
