// A seeded fuzzer of Linux's memory semantics. Each thread keeps a model of its own mappings, changes both at
// random, and compares them. It passes on plain Linux, so a failure inside a job is the rack's.
#define _GNU_SOURCE
#include <errno.h>
#include <stdbool.h>
#include <stdint.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { PAGE = 4096, WORDS = PAGE / 8, MAX_PAGES = 1600, MAX_REGIONS = 32, MAX_THREADS = 32, HISTORY = 24 };

// A page is the pattern of `stamp` (zeros for 0), with one word flipped by `poke`.
struct page {
    uint64_t stamp, poke;
    const char *changed_by;
    bool may_be_freed;  // After MADV_FREE it may turn to zeros at any time, until it is written.
};

enum kind { ANONYMOUS, SHARED, FILE_COPY, HEAP };
enum inheritance { COPY, WIPE, OMIT };

// Part of one kernel mapping, alike throughout. An operation on less than a region splits it first.
struct region {
    char *base;
    size_t pages;  // 0 marks a free slot.
    enum kind kind;
    enum inheritance inheritance;
    int protection;
    size_t file_page;
    struct page model[MAX_PAGES];
};

struct span { struct region *region; size_t first, pages; };

struct actor {
    int thread, generation, pipe[2];
    pid_t child;
    uint64_t random, steps;
    const char *operation;
    struct { const char *operation; char *from; size_t pages; } history[HISTORY];
    struct region regions[MAX_REGIONS], heap;
};

// model.c
extern int pattern_file;
uint64_t mix(uint64_t value);
uint64_t below(struct actor *, uint64_t bound);
size_t random_length(struct actor *, size_t most);
uint64_t *address_of(struct region *, size_t page);
void write_pattern(uint64_t *words, uint64_t stamp);
void reset(struct actor *, struct span);
void check(struct actor *, struct span);
void check_copy(struct actor *, struct region *, size_t page, const uint64_t *words);
void fill(struct actor *, struct span);
void poke(struct actor *, struct region *, size_t page);
bool pick(struct actor *, int protection, size_t most_pages, struct span *);
void note(struct actor *, struct span);
struct span whole(struct region *);
_Noreturn void fail(struct actor *, const char *format, ...) __attribute__((format(printf, 2, 3)));
#define MUST(actor, condition) ((condition) ? (void)0 : fail(actor, "not %s (%s)", #condition, strerror(errno)))

// The operations, in mappings.c, accesses.c and forks.c.
typedef void operation(struct actor *);
operation map, map_shared, map_file, map_over, unmap, remap, move_break, protect, discard, free_lazily, hint;
operation load, store, scatter, pipe_through, futex_on, use_stack, append_to_log, read_log;
operation set_inheritance, fork_and_go_on, fork_and_wait, reap, check_everything;
void check_log_snapshot(struct actor *);

// main.c
extern int thread_count;
void step(struct actor *);
