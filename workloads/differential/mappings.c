// mmap, munmap, mprotect and mremap.
#include "differential.h"

#include <sys/syscall.h>

enum { ONTO = MREMAP_MAYMOVE | MREMAP_FIXED };

static int random_protection(void) {
    return ONE_OF(READ_WRITE, READ_WRITE, READ_WRITE, READ_WRITE, PROT_READ, PROT_NONE, READ_WRITE | PROT_EXEC);
}

// The C library would check some arguments itself.
static char *remap(char *from, long bytes, long new_bytes, long flags, char *to) {
    return (char *)syscall(SYS_mremap, from, bytes, new_bytes, flags, to);
}

void move_into_arena(char *from, struct span to) {
    bool has_moved = remap(from, bytes_of(to), bytes_of(to), ONTO, start_of(to)) == start_of(to);
    trace("  moved to %ld+%ld: %s", to.first, to.pages, outcome(has_moved - 1));
    has_moved ? note_mapped(to) : (void)munmap(from, bytes_of(to));
}

static void map(const char *what, int flags, int file, long offset) {
    struct span span = random_span(random_pages());
    int protection = random_protection();
    flags |= ONE_OF(MAP_FIXED, MAP_FIXED, MAP_FIXED, MAP_FIXED_NOREPLACE, 0);
    flags |= ONE_OF(0, 0, 0, MAP_POPULATE, MAP_NORESERVE, MAP_STACK);
    // The rack locks such a mapping only as it is touched, so it is unlocked at once.
    if (span.pages < 64 && below(16) == 0) munlockall(), flags |= MAP_LOCKED;
    // Whether a hint is taken depends on gaps and on huge pages.
    bool is_anywhere = !(flags & (MAP_FIXED | MAP_FIXED_NOREPLACE));
    race_over(span, span);
    char *start = mmap(is_anywhere ? NULL : start_of(span), bytes_of(span), protection, flags, file, offset);
    trace("mmap %s %ld+%ld protection %d flags %#x offset %ld: %s", what, span.first, span.pages, protection, flags,
          offset / PAGE, outcome((long)start));
    if (flags & MAP_LOCKED) munlockall();
    if (start != MAP_FAILED) is_anywhere ? move_into_arena(start, span) : note_mapped(span);
    end_race();
    trace_samples(span);
}

void map_anonymous(void) {
    // The rack would let this be wiped on a fork, which such a round never asks for.
    if (mood.has_stacks && below(8) == 0) {
        int zero = open("/dev/zero", O_RDWR);
        map("/dev/zero", MAP_PRIVATE, zero, 0);
        close(zero);
    } else {
        map("anonymous", MAP_PRIVATE | MAP_ANONYMOUS | (mood.has_stacks && below(4) == 0 ? MAP_GROWSDOWN : 0), -1, 0);
    }
}

static long random_offset(void) { return below(2) ? 0 : below(FILE_PAGES) * PAGE; }

void map_private_file(void) {
    long file = below(COUNT(constant_files));
    map(file ? "constant memory file" : "constant file", MAP_PRIVATE, constant_files[file], random_offset());
}

void map_shared(void) {
    long file = below(COUNT(changing_files) + 1);
    if (file == COUNT(changing_files)) return map("shared", MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    map((const char *[]){"file 0", "file 1", "file 2"}[file], MAP_SHARED, changing_files[file], random_offset());
}

// Most of these fail, some only after they have unmapped what they were to replace.
void map_wrongly(void) {
    int file = constant_files[below(COUNT(constant_files))], other = -1;
    switch (below(9)) {
    case 0: map("closed file", MAP_PRIVATE, 999, 0); break;
    case 1: map("write-only file", MAP_PRIVATE, other = reopen(file, O_WRONLY), 0); break;
    case 2: map("read-only file", MAP_SHARED, other = reopen(file, O_RDONLY), 0); break;
    case 3: map("path", MAP_PRIVATE, other = reopen(file, O_PATH), 0); break;
    case 4: map("growing file", MAP_PRIVATE | MAP_GROWSDOWN, file, 0); break;
    case 5: map("file of no type", 0, file, 0); break;
    case 6: map("beyond any file", MAP_PRIVATE, file, INT64_MAX - PAGE + 1); break;
    case 7: map("folder", MAP_PRIVATE, other = open("/", O_RDONLY), 0); break;
    case 8: map("growing shared", MAP_SHARED | MAP_ANONYMOUS | MAP_GROWSDOWN, -1, 0); break;
    }
    close(other);
}

void unmap(void) {
    struct span span = random_span(random_pages());
    race_over(span, span);
    int result = munmap(start_of(span) + (below(20) == 0), bytes_of(span) - below(2));
    end_race();
    trace("munmap %ld+%ld: %s", span.first, span.pages, outcome(result));
    if (result == 0) note_unmapped(span);
    trace_samples(span);
}

void protect(void) {
    struct span span = below(2) ? random_piece() : random_span(random_pages());
    int protection = random_protection();
    protection & PROT_WRITE ? race_to_store(span) : race_over(span, span);
    int result = mprotect(start_of(span), bytes_of(span), protection);
    end_race();
    trace("mprotect %ld+%ld %d: %s", span.first, span.pages, protection, outcome(result));
    note_cut(span);
    trace_samples(span);
}

void resize(void) {
    struct span from = random_piece(), to = {from.first, random_pages()}, elsewhere = random_span(to.pages);
    if (to.first + to.pages > ARENA_PAGES) return;
    int flags = below(2) ? MREMAP_MAYMOVE : 0;
    race_over(from, to);
    char *start = remap(start_of(from), bytes_of(from), bytes_of(to), flags, NULL);
    end_race();
    trace("mremap %ld+%ld to %ld pages flags %d: %s", from.first, from.pages, to.pages, flags, outcome((long)start));
    if (start == MAP_FAILED) return;
    note_unmapped(from);
    start == start_of(to) ? note_mapped(to) : move_into_arena(start, to = elsewhere);
    trace_samples(to);
}

void move(void) {
    struct span from = random_piece(), to = random_span(below(2) ? from.pages : random_pages());
    int flags = ONE_OF(ONTO, ONTO, ONTO | MREMAP_DONTUNMAP, MREMAP_MAYMOVE | MREMAP_DONTUNMAP);
    if (flags & MREMAP_DONTUNMAP && below(4)) to = random_span(from.pages);
    // The call would unlock the whole mapping, whose extent is left open.
    if (flags & MREMAP_DONTUNMAP) munlockall();
    race_over(from, to);
    char *start = remap(start_of(from), bytes_of(from), bytes_of(to), flags, flags & MREMAP_FIXED ? start_of(to) : NULL);
    end_race();
    trace("mremap %ld+%ld to %ld+%ld flags %d: %s", from.first, from.pages, to.first, to.pages, flags, outcome((long)start));
    if (start == MAP_FAILED) return note_unmapped(to);
    flags & MREMAP_DONTUNMAP ? note_cut(from) : note_unmapped(from);
    flags & MREMAP_FIXED ? note_mapped(to) : move_into_arena(start, to);
    trace_samples(from);
    trace_samples(to);
}

// The rack and older kernels refuse this. Then nothing may have moved, and moving each piece must give the same.
void move_several(void) {
    struct span from = random_span(random_pages()), to = random_span(from.pages);
    if (labs(from.first - to.first) < from.pages || !is_mapped(from.first)) return;
    bool is_refused = remap(start_of(from), bytes_of(from), bytes_of(to), ONTO, start_of(to)) == MAP_FAILED;
    for (struct span piece = {from.first, 0}; (piece.first += piece.pages) < from.first + from.pages;) {
        piece = piece_of((struct span){piece.first, from.first + from.pages - piece.first});
        char *target = start_of(piece) + (to.first - from.first) * PAGE;
        if (is_refused && is_mapped(piece.first))
            MUST(remap(start_of(piece), bytes_of(piece), bytes_of(piece), ONTO, target) == target || mood.is_crowded);
    }
    trace("mremap all of %ld+%ld to %ld", from.first, from.pages, to.first);
    note_unmapped(from), note_unmapped(to);
    trace_samples(to);
}

void duplicate(void) {
    struct span from = random_span(1), to = random_span(random_pages());
    int flags = ONE_OF(ONTO, ONTO, MREMAP_MAYMOVE, 0);
    // Linux would unmap the source first, and what it then does has changed.
    if (to.first <= from.first && from.first < to.first + to.pages) return;
    race_over(to, to);
    char *start = remap(start_of(from), 0, bytes_of(to), flags, start_of(to));
    end_race();
    trace("mremap %ld+0 to %ld+%ld flags %d: %s", from.first, to.first, to.pages, flags, outcome((long)start));
    if (start == MAP_FAILED) return note_unmapped(to);
    flags & MREMAP_FIXED ? note_mapped(to) : move_into_arena(start, to);
    trace_samples(to);
}

void remap_wrongly(void) {
    struct span from = random_piece(), to = random_span(from.pages);
    char *start = start_of(from), *target = start_of(to);
    long bytes = bytes_of(from), new_bytes = bytes, flags = ONTO, mistake = below(7);
    switch (mistake) {
    case 0: start++; break;
    case 1: target++; break;
    case 2: flags = MREMAP_FIXED; break;
    case 3: flags |= 64; break;
    case 4: new_bytes = 0; break;
    case 5: new_bytes = 1L << 62; break;
    case 6: target = start; break;
    }
    trace("mremap %ld+%ld with mistake %ld: %s", from.first, from.pages, mistake,
          outcome((long)remap(start, bytes, new_bytes, flags, target)));
    trace_samples(from);
    trace_samples(to);
}
