// madvise and locks. A span may cross holes and mappings of every kind, so these often stop halfway.
#include "differential.h"

#include <sys/syscall.h>

enum { POPULATE_READ = 22, POPULATE_WRITE = 23, DONTNEED_LOCKED = 24, COLLAPSE = 25, GUARD_INSTALL = 102, GUARD_REMOVE };

static struct span random_target(void) { return below(3) ? random_span(random_pages()) : random_piece(); }

static int advise(struct span span, int advice) {
    int result = madvise(start_of(span), bytes_of(span), advice);
    end_race();
    note_cut(span);
    return result;
}

static void advise_and_trace(struct span span, int advice) {
    int result = advise(span, advice);
    // A private file mapping that is paged looks anonymous, and so is refused for another reason.
    if (advice == MADV_REMOVE && errno == EACCES) errno = EINVAL;
    // The same, for populating it beyond the end of its file.
    if ((advice == POPULATE_READ || advice == POPULATE_WRITE) && errno == EHWPOISON) errno = EFAULT;
    trace("madvise %ld+%ld %d: %s", span.first, span.pages, advice, outcome(result));
    trace_samples(span);
}

void discard(void) {
    struct span span = random_target();
    int advice = ONE_OF(MADV_DONTNEED, MADV_DONTNEED, MADV_DONTNEED, DONTNEED_LOCKED, MADV_REMOVE);
    race_over(span, span);
    advise_and_trace(span, advice);
}

// When the pages go is left open, so they are made to go before we look.
void free_lazily(void) {
    struct span span = random_target();
    trace("madvise %ld+%ld free: %s", span.first, span.pages, outcome(advise(span, MADV_FREE)));
    advise_and_trace(span, MADV_DONTNEED);
}

void advise_on_forks(void) {
    struct span span = random_target();
    int advice = ONE_OF(MADV_DONTFORK, MADV_DOFORK, MADV_KEEPONFORK, mood.has_stacks ? MADV_DOFORK : MADV_WIPEONFORK);
    race_to_store(span);
    advise_and_trace(span, advice);
}

void hint(void) {
    struct span span = random_target();
    int advice = ONE_OF(MADV_NORMAL, MADV_RANDOM, MADV_SEQUENTIAL, MADV_WILLNEED, MADV_HUGEPAGE, MADV_NOHUGEPAGE,
                        MADV_DONTDUMP, MADV_DODUMP, MADV_COLD, MADV_PAGEOUT, POPULATE_READ, POPULATE_WRITE, COLLAPSE,
                        MADV_UNMERGEABLE, GUARD_REMOVE);
    race_to_store(span);
    // Whether huge pages can be had is left to chance.
    advice == COLLAPSE ? (void)advise(span, advice) : advise_and_trace(span, advice);
}

// The rack refuses the last two, which must then do nothing.
void advise_wrongly(void) {
    struct span span = random_target();
    int advice = ONE_OF(-1, 7, 99, MADV_HWPOISON, MADV_HWPOISON + 1, MADV_MERGEABLE, GUARD_INSTALL);
    if (advice != MADV_MERGEABLE && advice != GUARD_INSTALL) return advise_and_trace(span, advice);
    MUST(access("/rack", F_OK) != 0 || (madvise(start_of(span), bytes_of(span), advice) == -1 && errno == EINVAL));
    trace_samples(span);
}

void lock(void) {
    struct span span = random_span(below(8) ? 1 + below(64) : random_pages());
    int flags = ONE_OF(0, 0, 0, MLOCK_ONFAULT, MLOCK_ONFAULT, 2);
    race_to_store(span);
    int result = syscall(SYS_mlock2, start_of(span) + 1, bytes_of(span) - 1, flags);
    end_race();
    trace("mlock %ld+%ld %d: %s", span.first, span.pages, flags, outcome(result));
    note_cut(span);
}

void unlock(void) {
    if (below(4) == 0) return trace("munlockall: %s", outcome(munlockall()));
    struct span span = random_target();
    trace("munlock %ld+%ld: %s", span.first, span.pages, outcome(munlock(start_of(span), bytes_of(span))));
    note_cut(span);
}
