// Choosing addresses, and looking at what they hold.
#include "differential.h"

#include <setjmp.h>
#include <signal.h>
#include <stdio.h>

// Whether a page is surely in the same mapping as the one below it. When the kernel merges mappings is left open, and
// `mremap` depends on it.
static bool continues[ARENA_PAGES + 1];

char *start_of(struct span span) { return ARENA + span.first * PAGE; }

long bytes_of(struct span span) { return span.pages * PAGE; }

// The rack treats mappings differently from 256 KiB and from 2 MiB.
long random_pages(void) { return 1 + below(ONE_OF(2, 8, 40, 40, 200, 700, LONGEST, LONGEST)); }

// Mistakes are made at borders, so it often begins or ends close to one.
struct span random_span(long pages) {
    long first = below(ARENA_PAGES);
    if (below(2)) {
        while (continues[first]) first--;
        first += ONE_OF(0, 0, 0, -1, 1, -pages, -pages / 2);
    }
    return (struct span){first < 0 ? 0 : first > ARENA_PAGES - pages ? ARENA_PAGES - pages : first, pages};
}

struct span piece_of(struct span span) {
    long pages = 1;
    while (pages < span.pages && continues[span.first + pages]) pages++;
    return (struct span){span.first, pages};
}

struct span random_piece(void) { return piece_of(random_span(below(2) ? LONGEST : random_pages())); }

bool is_mapped(long page) { return mincore(ARENA + page * PAGE, PAGE, &(unsigned char){0}) == 0; }

void note_cut(struct span span) { continues[span.first] = continues[span.first + span.pages] = false; }

void note_mapped(struct span span) {
    memset(continues + span.first, true, span.pages);
    note_cut(span);
}

void note_unmapped(struct span span) { memset(continues + span.first, false, span.pages + 1); }

static __thread sigjmp_buf *after_fault;

static void on_fault(int number) {
    if (!after_fault) signal(number, SIG_DFL);
    else siglongjmp(*after_fault, number == SIGSEGV ? SEGMENTATION_FAULT : BUS_ERROR);
}

void catch_faults(void) {
    struct sigaction action = {.sa_handler = on_fault, .sa_flags = SA_NODEFER};
    MUST(sigaction(SIGSEGV, &action, NULL) == 0 && sigaction(SIGBUS, &action, NULL) == 0);
}

#define OR_FAULT(expression)                                                                                 \
    sigjmp_buf back;                                                                                         \
    uint64_t value_ = sigsetjmp(back, 0);                                                                    \
    after_fault = &back;                                                                                     \
    __asm__ volatile("" ::: "memory");                                                                       \
    if (value_ == 0) value_ = (expression);                                                                  \
    __asm__ volatile("" ::: "memory");                                                                       \
    after_fault = NULL;                                                                                      \
    return value_

static volatile uint64_t *words_of(long page) { return (uint64_t *)(ARENA + page * PAGE); }

uint64_t load_word(long page, long word) { OR_FAULT(words_of(page)[word]); }

uint64_t store_word(long page, long word, uint64_t value) { OR_FAULT((words_of(page)[word] = value, 0)); }

// 0 for zeros, which makes a trace easier to read.
uint64_t hash_of(const void *page) {
    const volatile uint64_t *words = page;
    uint64_t hash = 0;
    for (long word = 0; word < WORDS; word++)
        if (word != UNCOMPARED_WORD) hash = (hash ^ hash >> 29 ^ words[word]) * 0x9e3779b97f4a7c15;
    return hash;
}

uint64_t hash_page(long page) { OR_FAULT(hash_of(ARENA + page * PAGE)); }

// Only now and then, because looking brings pages into the cache.
void trace_samples(struct span span) {
    if (below(2)) return;
    long pages[] = {span.first, span.first + below(span.pages), span.first + span.pages - 1};
    uint64_t hashes[3];
    for (int i = 0; i < 3; i++) hashes[i] = hash_page(pages[i]);
    trace("  pages %ld %lx, %ld %lx, %ld %lx", pages[0], hashes[0], pages[1], hashes[1], pages[2], hashes[2]);
}

void trace_everything(void) {
    for (struct span piece = {0, 0}; (piece.first += piece.pages) < ARENA_PAGES;) {
        piece = piece_of((struct span){piece.first, ARENA_PAGES - piece.first});
        if (mprotect(start_of(piece), bytes_of(piece), PROT_READ) != 0) continue;
        uint64_t hash = 0;
        for (long page = piece.first; page < piece.first + piece.pages; page++) {
            uint64_t one = hash_page(page);
            // A difference may never come again, so say enough to tell where the wrong page came from.
            if (one > BUS_ERROR)
                trace("page %ld %lx: %lx %lx .. %lx", page, one, load_word(page, 0), load_word(page, 2),
                      load_word(page, WORDS - 1));
            hash = mix(hash) + one;
        }
        trace("finally %ld+%ld %lx", piece.first, piece.pages, hash);
        note_cut(piece);
    }
}
