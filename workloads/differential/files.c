// The files behind mappings, and calls on them.
#include "differential.h"

#include <stdio.h>

int constant_files[2], changing_files[3];

static int nameless_file(const char *folder) {
    char path[64];
    sprintf(path, "%s/differential-XXXXXX", folder);
    int file = mkstemp(path);
    MUST(file >= 0 && unlink(path) == 0);
    return file;
}

int reopen(int file, int flags) {
    char path[32];
    sprintf(path, "/proc/self/fd/%d", file);
    return open(path, flags);
}

static void write_pages(int file, long first, long pages) {
    static uint64_t words[32][WORDS];
    for (long done = 0, count; done < pages; done += count) {
        count = pages - done < COUNT(words) ? pages - done : COUNT(words);
        for (long page = 0; page < count; page++) words[page][0] = words[page][WORDS - 1] = mix(below(INT64_MAX));
        MUST(pwrite(file, words, count * PAGE, (first + done) * PAGE) == count * PAGE);
    }
}

// A memfd makes a process paged at once, so some rounds have none, and begin small.
void make_files(bool prefers_rack) {
    const char *folder = prefers_rack && access("/rack", W_OK) == 0 ? "/rack" : "/tmp";
    bool has_memfds = below(3);
    for (int i = 0; i < COUNT(constant_files); i++) {
        constant_files[i] = i == 0 ? nameless_file(folder) : has_memfds ? memfd_create("", 0) : nameless_file("/dev/shm");
        write_pages(constant_files[i], 0, FILE_PAGES);
        MUST(ftruncate(constant_files[i], FILE_PAGES * PAGE - 100) == 0);
    }
    changing_files[0] = nameless_file(folder);
    changing_files[1] = nameless_file("/dev/shm");
    changing_files[2] = has_memfds ? memfd_create("", MFD_ALLOW_SEALING) : nameless_file("/dev/shm");
    for (int i = 0; i < COUNT(changing_files); i++) MUST(ftruncate(changing_files[i], FILE_PAGES * PAGE) == 0);
}

void write_file(void) {
    long file = below(COUNT(changing_files)), first = below(FILE_PAGES), pages = 1 + below(64);
    // In /rack, a descriptor that is only for writing goes round the kernel's cache.
    int writer = first % 2 ? reopen(changing_files[file], O_WRONLY) : dup(changing_files[file]);
    write_pages(writer, first, pages);
    close(writer);
    trace("write file %ld at %ld+%ld", file, first, pages);
}

void read_file(void) {
    long file = below(COUNT(changing_files)), first = below(FILE_PAGES);
    uint64_t hash = 0, words[WORDS];
    for (long page = first; page < first + 64 && pread(changing_files[file], words, PAGE, page * PAGE) == PAGE; page++)
        hash = mix(hash) + hash_of(words);
    trace("read file %ld at %ld: %lx", file, first, hash);
}

// In whole pages: what becomes of a store past the end of a file, in its last page, is left open.
void resize_file(void) {
    long file = below(COUNT(changing_files)), pages = ONE_OF(FILE_PAGES, below(FILE_PAGES));
    trace("resize file %ld to %ld: %s", file, pages, outcome(ftruncate(changing_files[file], pages * PAGE)));
}

void punch_file(void) {
    long file = below(COUNT(changing_files)), start = below(FILE_PAGES * PAGE), bytes = 1 + below(64 * PAGE);
    int result = fallocate(changing_files[file], FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, start, bytes);
    trace("punch file %ld at %ld+%ld: %s", file, start, bytes, outcome(result));
}
