// Loads and stores: the program's, the kernel's, and a child's.
#include "differential.h"

#include <stdio.h>
#include <sys/uio.h>
#include <sys/wait.h>

enum { MOST_FAULTS = 4, BUFFER_PAGES = 16 };

void load(void) {
    struct span span = random_span(1 + random_pages() / 4);
    uint64_t hash = 0;
    for (long page = span.first, faults = 0; page < span.first + span.pages && faults < MOST_FAULTS; page++) {
        uint64_t one = hash_page(page);
        faults += one == SEGMENTATION_FAULT || one == BUS_ERROR;
        hash = mix(hash) + one;
    }
    trace("load %ld+%ld: %lx", span.first, span.pages, hash);
}

void store(void) {
    struct span span = random_span(1 + random_pages() / 2);
    long word = ONE_OF(0, 0, 3 + below(WORDS - 3)), stride = ONE_OF(1, 1, 3, 17), faults = 0;
    uint64_t stamp = below(INT64_MAX), hash = 0;
    for (long page = span.first; page < span.first + span.pages && faults < MOST_FAULTS; page += stride) {
        uint64_t fault = store_word(page, word, mix(stamp + page));
        if (fault) faults++, hash = mix(hash) + page + fault;
    }
    trace("store %ld+%ld word %ld stride %ld: %lx", span.first, span.pages, word, stride, hash);
}

static uint64_t buffer[BUFFER_PAGES][WORDS];

void load_by_call(void) {
    struct span span = random_span(1 + below(BUFFER_PAGES));
    struct iovec local = {buffer, bytes_of(span)}, remote = {start_of(span), bytes_of(span)};
    long got = process_vm_readv(getpid(), &local, 1, &remote, 1, 0);
    uint64_t hash = 0;
    for (long page = 0; page < got / PAGE; page++) hash = mix(hash) + hash_of(buffer[page]);
    trace("process_vm_readv %ld+%ld: %s %ld %lx", span.first, span.pages, outcome(got), got, hash);
}

static bool shares(struct span span, int file) {
    char line[512], name[256] = "", sharing, *start, *end;
    sprintf(line, "/proc/self/fd/%d", file);
    FILE *maps = fopen("/proc/self/maps", "r");
    MUST(maps && readlink(line, name, sizeof name - 1) > 0);
    bool does = false;
    while (!does && fgets(line, sizeof line, maps))
        does = strstr(line, name) && sscanf(line, "%p-%p %*3c%c", &start, &end, &sharing) == 3 && sharing == 's' &&
               start < start_of(span) + bytes_of(span) && end > start_of(span);
    fclose(maps);
    return does;
}

void store_by_call(void) {
    struct span span = random_span(1 + below(BUFFER_PAGES));
    struct iovec local = {buffer, bytes_of(span)}, remote = {start_of(span), bytes_of(span)};
    for (long page = 0; page < span.pages; page++) memset(buffer[page], 3 + below(200), PAGE);
    long file = below(COUNT(constant_files) + 1);
    // A remote write is refused where a file of /tmp is shared.
    if (file == COUNT(constant_files) && !mood.is_crowded && (shares(span, constant_files[0]) || shares(span, changing_files[0])))
        file = 0;
    long put = file == COUNT(constant_files) ? process_vm_writev(getpid(), &local, 1, &remote, 1, 0)
                                             : pread(constant_files[file], remote.iov_base, remote.iov_len, 0);
    trace("store by call %ld to %ld+%ld: %s %ld", file, span.first, span.pages, outcome(put), put);
    trace_samples(span);
}

// The child's steps leave their mark on shared memory, and must leave none on the rest.
void fork_and_wait(void) {
    long steps = below(40), looks_at_everything = below(8) == 0;
    if (mood.is_child && below(2)) return;
    struct span watched = random_span(random_pages());
    race_over(watched, watched);
    int gate[2];
    MUST(pipe(gate) == 0);
    pid_t child = fork();
    if (child == 0) {
        mood.is_child = true;
        close(gate[1]);
        MUST(read(gate[0], &(char){0}, 1) == 0);
        for (long page = 0; page < ARENA_PAGES; page++)
            if (!is_mapped(page)) note_unmapped((struct span){page, 1});
        take_steps(steps);
        if (looks_at_everything) trace_everything();
        _exit(0);
    }
    end_race();
    close(gate[0]), close(gate[1]);
    MUST(child > 0 || mood.is_crowded);
    int status = 0;
    MUST(child < 0 || waitpid(child, &status, 0) == child);
    if (status != 0) errx(1, "a child ended with status %#x", status);
    trace("fork");
}
