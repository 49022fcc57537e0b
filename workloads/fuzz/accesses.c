// Loads and stores, by the program and by the kernel on its behalf.
#include "fuzz.h"
#include <fcntl.h>
#include <linux/futex.h>
#include <sys/syscall.h>
#include <time.h>

enum { PIPE_PAGES = 8, LOG_PAGES = 2039, LOG_STRIDE = 701 };

void load(struct actor *actor) {
    struct span span;
    if (pick(actor, PROT_READ, below(actor, 8) ? 8 : MAX_PAGES, &span)) check(actor, span);
}

void store(struct actor *actor) {
    struct span span;
    if (pick(actor, PROT_WRITE, below(actor, 8) ? 8 : MAX_PAGES, &span)) fill(actor, span);
}

void scatter(struct actor *actor) {
    struct span span;
    if (!pick(actor, PROT_WRITE, MAX_PAGES, &span)) return;
    for (int n = below(actor, 8); n >= 0; n--) poke(actor, span.region, span.first + below(actor, span.pages));
}

void check_everything(struct actor *actor) {
    for (struct region *region = actor->regions; region < actor->regions + MAX_REGIONS; region++)
        if (region->protection & PROT_READ) check(actor, whole(region));
    check(actor, whole(&actor->heap));
}

// The kernel reads some pages and writes others, and the program touches neither first.
void pipe_through(struct actor *actor) {
    struct span from, to;
    // A user who has many pipes gets small ones (pipe(7)), and a write that did not fit would block.
    size_t fits = fcntl(actor->pipe[1], F_GETPIPE_SZ) / PAGE;
    if (!pick(actor, PROT_READ, fits < PIPE_PAGES ? fits : PIPE_PAGES, &from) || !pick(actor, PROT_WRITE, from.pages, &to)) return;
    struct page models[PIPE_PAGES];
    for (size_t n = 0; n < to.pages; n++) {
        models[n] = from.region->model[from.first + n];
        models[n].changed_by = actor->operation;
        if (models[n].may_be_freed) return;
    }
    ssize_t bytes = to.pages * PAGE;
    MUST(actor, write(actor->pipe[1], address_of(from.region, from.first), bytes) == bytes);
    MUST(actor, read(actor->pipe[0], address_of(to.region, to.first), bytes) == bytes);
    memcpy(&to.region->model[to.first], models, to.pages * sizeof *models);
}

// A futex wait that times out, rather than returning at once, has read the value that we expect.
void futex_on(struct actor *actor) {
    struct span span;
    if (!pick(actor, PROT_WRITE, 1, &span)) return;
    struct page *model = &span.region->model[span.first];
    if (model->may_be_freed) return;
    uint64_t expected[WORDS];
    write_pattern(expected, model->stamp);
    size_t word = (model->poke + 1) % WORDS;
    int wait = below(actor, 2) ? FUTEX_WAIT : FUTEX_WAIT_PRIVATE;
    uint64_t *futex = address_of(span.region, span.first) + word;
    long result = syscall(SYS_futex, futex, wait, (uint32_t)expected[word], &(struct timespec){0});
    MUST(actor, result < 0 && (errno == ETIMEDOUT || errno == EINTR));
}

static void descend(struct actor *actor, int depth) {
    uint64_t frame[WORDS], expected[WORDS], stamp = below(actor, UINT64_MAX);
    write_pattern(frame, stamp);
    if (depth) descend(actor, depth - 1); else load(actor);
    write_pattern(expected, stamp);
    MUST(actor, memcmp(frame, expected, PAGE) == 0);
}

void use_stack(struct actor *actor) { descend(actor, random_length(actor, 256)); }

// All threads write the same pages. Each puts its entry n in its own word of a page that n determines, and
// then publishes n, so any thread or forked child can tell what every word must hold.
static uint64_t logs[LOG_PAGES][WORDS], published[MAX_THREADS][WORDS];

static uint64_t *log_word(int thread, uint64_t entry) { return &logs[entry * LOG_STRIDE % LOG_PAGES][thread * 8]; }

static void expect_entry(struct actor *actor, int thread, uint64_t entry, uint64_t newest_allowed) {
    uint64_t found = __atomic_load_n(log_word(thread, entry), __ATOMIC_ACQUIRE);
    if (found < entry || found > newest_allowed || (found - entry) % LOG_PAGES)
        fail(actor, "thread %d's entry %lu at %p is %lu", thread, entry, log_word(thread, entry), found);
}

void append_to_log(struct actor *actor) {
    for (int n = below(actor, 4); n >= 0; n--) {
        uint64_t entry = published[actor->thread][0] + 1;
        if (entry > LOG_PAGES) expect_entry(actor, actor->thread, entry - LOG_PAGES, entry - LOG_PAGES);
        __atomic_store_n(log_word(actor->thread, entry), entry, __ATOMIC_RELEASE);
        __atomic_store_n(published[actor->thread], entry, __ATOMIC_RELEASE);
    }
}

void read_log(struct actor *actor) {
    int thread = below(actor, thread_count);
    uint64_t newest = __atomic_load_n(published[thread], __ATOMIC_ACQUIRE), age = random_length(actor, LOG_PAGES) - 1;
    if (newest > age) expect_entry(actor, thread, newest - age, UINT64_MAX);
}

// In a new child: the other threads' last entries are all there, and none that they wrote after the fork.
void check_log_snapshot(struct actor *actor) {
    for (int thread = 0; thread < thread_count; thread++) {
        uint64_t newest = published[thread][0];
        for (uint64_t n = 0; n < 16; n++) {
            uint64_t age = n < 8 ? n : LOG_PAGES + 7 - n;
            if (newest > age) expect_entry(actor, thread, newest - age, newest + 1);
        }
    }
}
