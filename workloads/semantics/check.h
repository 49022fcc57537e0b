// Small programs that check one of Linux's promises each, with their memory pushed out of a 16 MiB cache.
//
// `semantics NAME` runs one and exits 0 if the promise held. All but those in rack.c pass on plain Linux too.
#pragma once
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#define PAGE 4096L
#define MIB (1L << 20)
#define GIB (1L << 30)
#define READ_WRITE (PROT_READ | PROT_WRITE)

#define CHECK(condition) ((condition) ? (void)0 : fail(__FILE__, __LINE__, #condition))
#define FAILS(call, error) CHECK((long)(call) == -1 && errno == (error))

#define PROMISE(name)                                                                                        \
    static void name(void);                                                                                  \
    __attribute__((constructor)) static void add_##name(void) { add_promise(#name, name); }                  \
    static void name(void)

// Runs the statement in a child, and gives the child's pid.
#define IN_CHILD(...)                                                                                        \
    ({                                                                                                       \
        pid_t child_ = fork();                                                                               \
        CHECK(child_ >= 0);                                                                                  \
        if (child_ == 0) {                                                                                   \
            __VA_ARGS__;                                                                                     \
            _exit(0);                                                                                        \
        }                                                                                                    \
        child_;                                                                                              \
    })

// What follows the name on the command line.
extern const char *argument;

void add_promise(const char *name, void (*check)(void));
_Noreturn void fail(const char *file, int line, const char *condition);

char *map(long bytes, int flags);
// Every word gets a value that depends on its offset and on `seed`.
void fill(void *start, long bytes, long seed);
// `start` is `offset` bytes into what was filled.
bool holds_at(const void *start, long bytes, long seed, long offset);
bool holds(const void *start, long bytes, long seed);
bool is_zero(const void *start, long bytes);
long resident_bytes(const void *start, long bytes);
// On the rack, uses other memory until none of this is resident.
void evict(const void *start, long bytes);
// Uses more memory than the cache holds, once.
void churn(void);
// Does so in a thread, until the process ends.
void churn_for_ever(void);
bool on_rack(void);
// For work that takes minutes on a crowded host. The test calls a job stuck once it has printed nothing for too long.
void show_progress(void);
// A file with no name, filled from `seed`.
int filled_file(long bytes, long seed);

int status_of(pid_t child);
pthread_t start_thread(void *(*body)(void *), void *given);
double now(void);
