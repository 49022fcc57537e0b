// What each page should hold, and the comparison with what it does.
#include "fuzz.h"
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>

int pattern_file;  // Its page n has stamp n + 1.

uint64_t mix(uint64_t value) {
    value = (value ^ value >> 31) * 0x9e3779b97f4a7c15;
    return (value ^ value >> 29) * 0xd6e8feb86659fd93;
}

uint64_t below(struct actor *actor, uint64_t bound) { return (mix(++actor->random) >> 8) % bound; }

// From 1 to `most`, short ones and long ones alike.
size_t random_length(struct actor *actor, size_t most) {
    size_t bound = (size_t)2 << below(actor, 12);
    return 1 + below(actor, bound < most ? bound : most);
}

uint64_t *address_of(struct region *region, size_t page) { return (uint64_t *)(region->base + page * PAGE); }

struct span whole(struct region *region) { return (struct span){region, 0, region->pages}; }

// One stamp in four gives a page that compresses well, in case the pager treats those differently.
static uint64_t pattern(uint64_t stamp, size_t word) { return stamp * mix(stamp % 4 ? word + 1 : 1); }

static size_t poked_word(uint64_t poke) { return poke % WORDS; }

void write_pattern(uint64_t *words, uint64_t stamp) {
    for (size_t word = 0; word < WORDS; word++) words[word] = pattern(stamp, word);
}

// Models pages as they are when newly mapped.
void reset(struct actor *actor, struct span span) {
    for (size_t page = span.first; page < span.first + span.pages; page++) {
        uint64_t stamp = span.region->kind == FILE_COPY ? span.region->file_page + page + 1 : 0;
        span.region->model[page] = (struct page){.stamp = stamp, .changed_by = actor->operation};
    }
}

void check_copy(struct actor *actor, struct region *region, size_t page, const uint64_t *words) {
    struct page *model = &region->model[page];
    for (size_t word = 0; word < WORDS; word++) {
        uint64_t expected = pattern(model->stamp, word) ^ (word == poked_word(model->poke) ? model->poke : 0);
        uint64_t found = words[word];
        if (found != expected && !(model->may_be_freed && found == 0))
            fail(actor, "word %zu of page %p (%zu of %zu, kind %d) is %#lx, not %#lx; last changed by %s", word,
                 address_of(region, page), page, region->pages, region->kind, found, expected, model->changed_by);
    }
}

void check(struct actor *actor, struct span span) {
    bool downwards = below(actor, 4) == 0;
    for (size_t n = 0; n < span.pages; n++) {
        size_t page = span.first + (downwards ? span.pages - 1 - n : n);
        check_copy(actor, span.region, page, address_of(span.region, page));
    }
}

void fill(struct actor *actor, struct span span) {
    bool downwards = below(actor, 4) == 0, zeros = below(actor, 16) == 0;
    for (size_t n = 0; n < span.pages; n++) {
        size_t page = span.first + (downwards ? span.pages - 1 - n : n);
        uint64_t stamp = zeros ? 0 : below(actor, UINT64_MAX);
        write_pattern(address_of(span.region, page), stamp);
        span.region->model[page] = (struct page){.stamp = stamp, .changed_by = actor->operation};
    }
}

// The smallest change: it is lost unless the pager both brings the page back and sees that it is dirty.
void poke(struct actor *actor, struct region *region, size_t page) {
    struct page *model = &region->model[page];
    if (model->may_be_freed) return fill(actor, (struct span){region, page, 1});
    uint64_t *words = address_of(region, page), next = below(actor, UINT64_MAX);
    words[poked_word(next)] ^= next;
    words[poked_word(model->poke)] ^= model->poke;
    model->poke = next;
    model->changed_by = actor->operation;
}

// Chooses part of a region that allows `protection`, if it finds one.
bool pick(struct actor *actor, int protection, size_t most_pages, struct span *span) {
    for (int attempt = 0; attempt < 8; attempt++) {
        size_t slot = below(actor, MAX_REGIONS + 1);
        struct region *region = slot == MAX_REGIONS ? &actor->heap : &actor->regions[slot];
        if (!region->pages || (region->protection & protection) != protection) continue;
        size_t pages = random_length(actor, region->pages < most_pages ? region->pages : most_pages);
        *span = (struct span){region, below(actor, region->pages - pages + 1), pages};
        if (region->pages <= most_pages && below(actor, 4) == 0) *span = whole(region);
        note(actor, *span);
        return true;
    }
    return false;
}

void note(struct actor *actor, struct span span) {
    actor->history[actor->steps % HISTORY].from = (char *)address_of(span.region, span.first);
    actor->history[actor->steps % HISTORY].pages = span.pages;
}

void fail(struct actor *actor, const char *format, ...) {
    char reason[512], report[4096];
    va_list arguments;
    va_start(arguments, format);
    vsnprintf(reason, sizeof reason, format, arguments);
    va_end(arguments);
    int length = sprintf(report, "fuzz: thread %d, generation %d, step %lu, %s: %s\nits last steps:\n",
                         actor->thread, actor->generation, actor->steps, actor->operation, reason);
    for (size_t n = 1; n <= HISTORY; n++) {
        __auto_type past = &actor->history[(actor->steps + n) % HISTORY];
        if (past->from)
            length += sprintf(report + length, "  %s %p-%p\n", past->operation, past->from,
                              past->from + past->pages * PAGE);
    }
    _exit(write(STDERR_FILENO, report, length) < 0 ? 2 : 1);
}
