// System V segments.
#include "differential.h"

#include <sys/shm.h>

static struct { int id; long pages; } segments[3];
static long recent[4];

// One small attachment keeps each alive until the process ends.
void make_segments(void) {
    bool are_small = below(3) == 0;
    for (int i = 0; i < COUNT(segments); i++) {
        segments[i].pages = are_small ? 1 : random_pages();
        segments[i].id = shmget(IPC_PRIVATE, segments[i].pages * PAGE - below(2), 0700);
        MUST(shmat(segments[i].id, NULL, 0) != MAP_FAILED && shmctl(segments[i].id, IPC_RMID, NULL) == 0);
    }
}

void attach(void) {
    long segment = below(COUNT(segments));
    struct span span = random_span(segments[segment].pages);
    int flags = ONE_OF(SHM_REMAP, SHM_REMAP, SHM_REMAP | SHM_RND, 0) | ONE_OF(0, 0, 0, SHM_RDONLY, SHM_EXEC);
    char *wanted = below(5) == 0 ? NULL : start_of(span) + (below(8) == 0);
    race_over(span, span);
    char *start = shmat(segments[segment].id, wanted, flags);
    end_race();
    trace("shmat %ld at %ld+%ld flags %#o: %s", segment, span.first, span.pages, flags, outcome((long)start));
    if (start == MAP_FAILED) return;
    wanted ? note_mapped(span) : move_into_arena(start, span);
    recent[below(COUNT(recent))] = span.first;
    trace_samples(span);
}

void detach(void) {
    long first = recent[below(COUNT(recent))];
    struct span span = {first, ARENA_PAGES - first < LONGEST ? ARENA_PAGES - first : LONGEST};
    race_over(span, span);
    int result = shmdt(start_of(span));
    end_race();
    trace("shmdt %ld: %s", first, outcome(result));
    // Linux counts each piece of an attachment, so only whether the arena has any is compared.
    for (int i = 0; i < COUNT(segments); i++) {
        struct shmid_ds status;
        MUST(shmctl(segments[i].id, IPC_STAT, &status) == 0);
        if (status.shm_nattch == 1) trace("  segment %d is not attached", i);
    }
    for (long page = first; result == 0 && page < first + span.pages; page++)
        if (!is_mapped(page)) note_unmapped((struct span){page, 1});
    trace_samples(span);
}
