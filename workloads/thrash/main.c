// Four workers add to random words of a table each, and check the sums: turns HABIT TOUCHES.
// HABIT says how they depend on each other. See `habits`.
#define _GNU_SOURCE
#include <assert.h>
#include <err.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { WORKERS = 4, WORDS = 4 << 20, STEP = 64, PAGE = 4096 };

struct worker {
    pthread_t thread;
    uint64_t *table, random, weighted_sum;
    atomic_long touches, signals;
};

static struct worker workers[WORKERS];
static _Thread_local struct worker *self;
static long quota;
static void (*step)(void);

static uint64_t *any_word(void) {
    self->random = self->random * 6364136223846793005u + 1442695040888963407u;
    return self->table + (self->random >> 33) % WORDS;
}

static void touch(void) {
    for (int i = 0; i < STEP; i++) {
        uint64_t *word = any_word();
        ++*word;
        self->weighted_sum += word - self->table;
    }
    self->touches += STEP;
}

static void under_a_mutex(void) {
    static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    touch();
    pthread_mutex_lock(&mutex);
    touch();
    pthread_mutex_unlock(&mutex);
}

// They begin to wait for each other only once they have had time to start taking turns.
static void in_lockstep(void) {
    for (int i = 0; i < 16; i++) touch();
    for (int other = 0; other < WORKERS && self->touches > quota / 2; other++)
        while (workers[other].touches < self->touches) continue;
}

// The kernel holds the pipe's lock while it faults on the table.
static int channel[2];
static void through_a_pipe(void) {
    uint64_t word;
    touch();
    assert(write(channel[1], any_word(), sizeof word) == sizeof word);
    assert(read(channel[0], &word, sizeof word) == sizeof word);
}

static void count_signal(int number) { (void)number, self->signals++; }

// Nobody stops until everybody has done the quota, and then answered a signal.
static void until_all_are_done(void) {
    do touch();
    while (self->touches < quota);
    for (int other = 0; other < WORKERS; other++) {
        while (workers[other].touches < quota) touch();
    }
    struct worker *next = workers + (self - workers + 1) % WORKERS;
    pthread_kill(next->thread, SIGUSR1);
    for (int other = 0; other < WORKERS; other++) {
        while (!workers[other].signals) touch();
    }
}

static void forking_and_unmapping(void) {
    for (int i = 0; i < 256; i++) touch();
    char *scratch = mmap(0, 8 * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    memset(scratch, 1, 8 * PAGE);
    uint64_t *word = any_word(), before = *word;
    int status;
    pid_t child = fork();
    if (!child) _exit(*word != before || scratch[PAGE] != 1);
    assert(waitpid(child, &status, 0) == child && status == 0);
    munmap(scratch, 8 * PAGE);
}

static pthread_barrier_t *start;

static void *work(void *worker) {
    self = worker;
    self->random = self - workers;
    self->table = mmap(0, WORDS * sizeof *self->table, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    for (uint64_t i = 0; i < WORDS; i++) self->table[i] = i;
    pthread_barrier_wait(start);
    while (self->touches < quota) step();
    for (uint64_t i = 0; i < WORDS; i++) self->weighted_sum -= (self->table[i] - i) * i;
    assert(self->weighted_sum == 0);
    return 0;
}

static const struct { const char *name; void (*step)(void); } habits[] = {
    {"threads", touch},          {"processes", touch},     {"mutex", under_a_mutex},
    {"spinning", in_lockstep},   {"pipe", through_a_pipe}, {"endless", until_all_are_done},
    {"forks", forking_and_unmapping},
};

int main(int argc, char **argv) {
    for (size_t i = 0; argc == 3 && i < sizeof habits / sizeof *habits; i++)
        if (!strcmp(argv[1], habits[i].name)) step = habits[i].step;
    if (!step) errx(2, "usage: turns HABIT TOUCHES");
    quota = atol(argv[2]);
    assert(pipe(channel) == 0);
    signal(SIGUSR1, count_signal);
    pthread_barrierattr_t shared;
    pthread_barrierattr_init(&shared);
    pthread_barrierattr_setpshared(&shared, PTHREAD_PROCESS_SHARED);
    start = mmap(0, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    pthread_barrier_init(start, &shared, WORKERS);

    if (!strcmp(argv[1], "processes")) {
        for (int i = 0; i < WORKERS; i++)
            if (!fork()) _exit(!!work(workers + i));
        for (int i = 0, status; i < WORKERS; i++) assert(wait(&status) > 0 && status == 0);
    } else {
        for (int i = 0; i < WORKERS; i++) pthread_create(&workers[i].thread, 0, work, workers + i);
        for (int i = 0; i < WORKERS; i++) pthread_join(workers[i].thread, 0);
    }
    puts("right");
}
