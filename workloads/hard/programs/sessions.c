// Splits each user's visits into sessions, from a log that it maps instead of reading: sessions LOG
// A line is "time,user,path,status,bytes". Users are told apart by a 64-bit hash, and their names stay in the mapping.
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>

enum { THREADS = 4, PARTITIONS = 16, GAP_MS = 30 * 60 * 1000, BUSY_SESSIONS = 20 };

struct visit { uint64_t user, time, bytes; const char *name; };
struct visits { struct visit *items; size_t count, room; };

static void append(struct visits *list, struct visit visit) {
    if (list->count == list->room) {
        list->room = 2 * list->room + 1024;
        if (!(list->items = reallocarray(list->items, list->room, sizeof visit))) err(1, "realloc");
    }
    list->items[list->count++] = visit;
}

static void parse(const char *line, const char *end, struct visits *partitions) {
    while (line < end) {
        const char *next = (const char *)rawmemchr(line, '\n') + 1;
        char *comma;
        struct visit visit = {.time = strtoull(line, &comma, 10), .user = 0xcbf29ce484222325};
        visit.name = ++comma;
        for (; *comma != ','; comma++) visit.user = (visit.user ^ *comma) * 0x100000001b3;
        visit.bytes = strtoull((const char *)memrchr(line, ',', next - line) + 1, NULL, 10);
        append(&partitions[(visit.user >> 32) % PARTITIONS], visit);
        line = next;
    }
}

static int by_user_and_time(const void *left, const void *right) {
    const struct visit *a = left, *b = right;
    return a->user != b->user ? (a->user > b->user) - (a->user < b->user) : (a->time > b->time) - (a->time < b->time);
}

static void print_busy_users(struct visits list) {
    for (struct visit *visit = list.items, *end = visit + list.count; visit < end;) {
        struct visit *first = visit;
        uint64_t sessions = 0, bytes = 0;
        for (; visit < end && visit->user == first->user; visit++) {
            sessions += visit == first || visit->time - visit[-1].time > GAP_MS;
            bytes += visit->bytes;
        }
        int length = (const char *)rawmemchr(first->name, ',') - first->name;
        if (sessions >= BUSY_SESSIONS || visit - first > 1000) printf("%.*s %lu %lu\n", length, first->name, sessions, bytes);
    }
}

int main(int argc, char **argv) {
    if (argc != 2) errx(2, "usage: sessions LOG");
    struct stat file;
    int descriptor = open(argv[1], O_RDONLY);
    if (descriptor < 0 || fstat(descriptor, &file)) err(1, "%s", argv[1]);
    const char *log = mmap(NULL, file.st_size, PROT_READ, MAP_PRIVATE, descriptor, 0);
    if (log == MAP_FAILED) err(1, "mmap");

    const char *starts[THREADS + 1] = {log};
    for (int part = 1; part <= THREADS; part++)
        starts[part] = (const char *)rawmemchr(log + file.st_size * part / THREADS - 1, '\n') + 1;
    static struct visits found[THREADS][PARTITIONS], merged[PARTITIONS];
#pragma omp parallel for
    for (int part = 0; part < THREADS; part++) parse(starts[part], starts[part + 1], found[part]);

#pragma omp parallel for schedule(dynamic)
    for (int partition = 0; partition < PARTITIONS; partition++) {
        for (int part = 0; part < THREADS; part++) {
            struct visits list = found[part][partition];
            for (size_t visit = 0; visit < list.count; visit++) append(&merged[partition], list.items[visit]);
            free(list.items);
        }
        qsort(merged[partition].items, merged[partition].count, sizeof(struct visit), by_user_and_time);
    }
    for (int partition = 0; partition < PARTITIONS; partition++) print_busy_users(merged[partition]);
    return fclose(stdout) != 0;
}
