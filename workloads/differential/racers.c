// Other threads, which use a range while a call changes it, in ways that leave the trace as it is.
#include "differential.h"

#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <stdatomic.h>

enum { WATCHED = 4, CHURN_PAGES = 4096 };

static sem_t may_begin, has_begun, has_ended;
static atomic_bool must_end;
static bool is_on;
// If it has pages, the racer stores to them. Otherwise it watches.
static struct span stored;
static uint64_t stamp;
static struct { long page; uint64_t before, other; bool has_changed; } watched[WATCHED];

static void watch(void) {
    for (long turn = 0; !must_end; turn++) {
        typeof(*watched) *it = &watched[turn % WATCHED];
        uint64_t value = load_word(it->page, 0);
        if (value != it->before) {
            if (it->has_changed && value != it->other && !mood.is_crowded)
                errx(1, "page %ld went from %lx by %lx to %lx", it->page, it->before, it->other, value);
            it->other = value, it->has_changed = true;
        }
        if (turn % WATCHED == 0) store_word(it->page, UNCOMPARED_WORD, turn);
        if (turn % 64 == 63) sched_yield();
    }
}

// It keeps count in each page. A store that is refused is made after the call, which may allow it.
static void store_throughout(void) {
    enum { MOST = 24, WORD = 2 };
    uint64_t last[MOST] = {0};
    long count = stored.pages < MOST ? stored.pages : MOST;
    for (bool is_last = false; !is_last; sched_yield()) {
        is_last = must_end;
        for (long i = 0; i < count; i++) {
            long page = stored.first + i * stored.pages / count;
            uint64_t found = last[i] ? load_word(page, WORD) : 0, next = is_last ? stamp : mix(stamp + found);
            // Two pages of the range may be views of one shared page.
            bool is_ours = found == last[i];
            for (long other = 0; other < count; other++) is_ours |= found == last[other];
            if (!is_ours) errx(1, "page %ld lost a store: it has %lx, not %lx", page, found, last[i]);
            last[i] = store_word(page, WORD, next) == 0 ? next : 0;
        }
    }
}

static void *race(void *unused) {
    for (;;) {
        sem_wait(&may_begin);
        sem_post(&has_begun);
        stored.pages ? store_throughout() : watch();
        sem_post(&has_ended);
    }
    return unused;
}

// Keeps eviction going.
static void *churn(void *unused) {
    volatile char *pages = mmap(NULL, CHURN_PAGES * PAGE, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    for (long page = 0;; page = (page + 1) % CHURN_PAGES) {
        pages[page * PAGE]++;
        if (page % 32 == 0) usleep(1000);
    }
    return unused;
}

void start_racers(bool churns) {
    pthread_t thread;
    MUST(pthread_create(&thread, NULL, race, NULL) == 0);
    MUST(!churns || pthread_create(&thread, NULL, churn, NULL) == 0);
}

static void begin(void) {
    must_end = false;
    is_on = true;
    sem_post(&may_begin);
    sem_wait(&has_begun);
}

void race_over(struct span one, struct span other) {
    if (mood.is_child || below(3)) return;
    stored.pages = 0;
    for (int i = 0; i < WATCHED; i++) {
        struct span span = i % 2 ? one : other;
        long page = span.first + ONE_OF(0, below(span.pages), below(span.pages));
        watched[i] = (typeof(*watched)){.page = page};
    }
    // Twice, because a load may make a stack grow over a page that was loaded before.
    for (int i = 0; i < 2 * WATCHED; i++) watched[i % WATCHED].before = load_word(watched[i % WATCHED].page, 0);
    begin();
}

void race_to_store(struct span span) {
    // Whether a store makes a stack grow can depend on the call.
    if (mood.is_child || mood.has_stacks || below(3)) return;
    stored = span, stamp = mix(below(INT64_MAX));
    begin();
}

void end_race(void) {
    if (!is_on || mood.is_child) return;
    int error = errno;
    must_end = true;
    is_on = false;
    sem_wait(&has_ended);
    for (int i = 0; i < WATCHED && !stored.pages && !mood.is_crowded; i++) {
        typeof(*watched) *it = &watched[i];
        uint64_t after = load_word(it->page, 0);
        if (it->has_changed && after != it->other)
            errx(1, "page %ld went from %lx by %lx to %lx", it->page, it->before, it->other, after);
    }
    errno = error;
}
