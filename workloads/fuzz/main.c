// fuzz SEED OPERATIONS THREADS [OPERATION TO LEAVE OUT]...
//
// The seed fixes each thread's choices but not how threads interleave. To reduce a failure, try one thread,
// then leave operations out.
#include "fuzz.h"
#include <err.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/time.h>

#define OFTEN(name, weight) {#name, name, weight}
static struct { const char *name; operation *run; int weight; } operations[] = {
    OFTEN(load, 220),        OFTEN(store, 130),         OFTEN(scatter, 130),       OFTEN(pipe_through, 60),
    OFTEN(futex_on, 20),     OFTEN(use_stack, 10),      OFTEN(append_to_log, 100), OFTEN(read_log, 60),
    OFTEN(map, 50),          OFTEN(map_shared, 5),      OFTEN(map_file, 5),        OFTEN(map_over, 15),
    OFTEN(unmap, 40),        OFTEN(remap, 40),          OFTEN(move_break, 15),     OFTEN(protect, 30),
    OFTEN(discard, 25),      OFTEN(free_lazily, 10),    OFTEN(hint, 15),           OFTEN(set_inheritance, 10),
    OFTEN(fork_and_go_on, 3), OFTEN(fork_and_wait, 1),
};
enum { KINDS = sizeof operations / sizeof *operations };

int thread_count;
static int total_weight;
static uint64_t steps_each;
static struct actor actors[MAX_THREADS];

void step(struct actor *actor) {
    int kind = 0;
    for (int lot = below(actor, total_weight); lot >= operations[kind].weight; kind++) lot -= operations[kind].weight;
    actor->steps++;
    actor->operation = actor->history[actor->steps % HISTORY].operation = operations[kind].name;
    actor->history[actor->steps % HISTORY].from = NULL;
    operations[kind].run(actor);
}

static pthread_barrier_t all_started;

static void *act(void *argument) {
    struct actor *actor = argument;
    MUST(actor, pipe(actor->pipe) == 0);
    pthread_barrier_wait(&all_started);
    while (actor->steps < steps_each) step(actor);
    actor->operation = "the last check";
    check_everything(actor);
    reap(actor);
    return NULL;
}

static void leave_out(const char *name) {
    for (int kind = 0; kind < KINDS; kind++)
        if (!strcmp(operations[kind].name, name)) return (void)(operations[kind].weight = 0);
    errx(2, "no operation is called %s", name);
}

static void make_pattern_file(void) {
    static uint64_t pages[MAX_PAGES][WORDS];
    for (int page = 0; page < MAX_PAGES; page++) write_pattern(pages[page], page + 1);
    char path[] = "/tmp/fuzz-XXXXXX";
    pattern_file = mkstemp(path);
    if (pattern_file < 0 || unlink(path) || write(pattern_file, pages, sizeof pages) != sizeof pages) err(2, "%s", path);
}

static void interrupt(int signal) { (void)signal; }

int main(int argc, char **argv) {
    if (argc < 4 || (thread_count = atoi(argv[3])) < 1 || thread_count > MAX_THREADS)
        errx(2, "usage: fuzz SEED OPERATIONS THREADS [OPERATION TO LEAVE OUT]...");
    steps_each = (strtoull(argv[2], NULL, 10) + thread_count - 1) / thread_count;
    for (int n = 4; n < argc; n++) leave_out(argv[n]);
    for (int kind = 0; kind < KINDS; kind++) total_weight += operations[kind].weight;
    make_pattern_file();

    // Signals land in the middle of faults and calls. No call that changes memory may fail with EINTR.
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = interrupt}, NULL);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 20000}, {0, 20000}}, NULL);

    pthread_t threads[MAX_THREADS];
    pthread_barrier_init(&all_started, NULL, thread_count);
    for (int thread = 0; thread < thread_count; thread++) {
        actors[thread].thread = thread;
        actors[thread].random = mix(strtoull(argv[1], NULL, 10) * MAX_THREADS + thread + 1);
        if (thread && (errno = pthread_create(&threads[thread], NULL, act, &actors[thread]))) err(2, "a thread");
    }
    act(&actors[0]);
    for (int thread = 1; thread < thread_count; thread++) pthread_join(threads[thread], NULL);
    dprintf(STDOUT_FILENO, "%lu operations passed\n", steps_each * thread_count);
}
