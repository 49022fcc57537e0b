// Fills buffers, and then times one pass over them that checks every word that it reads:
//
//   layouts MIB THREADS [NAME=VALUE...]
//
//   buffer=KIB   The size of each buffer, which comes from malloc. By default each thread has one.
//   order=N      Takes the buffers as they were made (1), in reverse (-1) or shuffled (0).
//   stride=BYTES Reads 4 KiB out of every so many bytes of a buffer, from its end if that is negative.
//   columns=N    Makes so many such passes, each at another offset.
//   together=N   Goes through so many buffers side by side, as a merge does.
//   turns=1      Threads take the next buffer in turn, instead of having a share each.
//   store=1      Also changes what it reads.
//
// It prints the seconds that the pass took, and how many times it read 4 KiB.
#include <err.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { MOST_THREADS = 64, PIECE_WORDS = 512 };

static char **arguments;
static uint64_t **buffers;
static long threads, count, words, stride, columns, together, takes_turns, stores;
static atomic_long next_turn, pieces;

static long setting(const char *name, long otherwise) {
    for (char **it = arguments; *it; it++)
        if (!strncmp(*it, name, strlen(name))) return atol(*it + strlen(name));
    return otherwise;
}

static uint64_t value_at(const uint64_t *word) {
    uint64_t mixed = (uintptr_t)word * 0x9e3779b97f4a7c15;
    return mixed ^ mixed >> 29;
}

static void visit(uint64_t *piece) {
    uint64_t wrong = 0;
    for (long i = 0; i < PIECE_WORDS; i++) wrong |= piece[i] ^ value_at(piece + i);
    if (wrong) errx(1, "wrong contents at %p", (void *)piece);
    if (stores) piece[0]++;
}

static void go_through(uint64_t **group) {
    long step = labs(stride), rows = words / step;
    for (long column = 0; column < columns; column++)
        for (long row = 0; row < rows; row++)
            for (long i = 0; i < together; i++)
                visit(group[i] + (stride > 0 ? row : rows - 1 - row) * step + column * (step / columns));
    pieces += columns * rows * together;
}

static void *pass(void *argument) {
    long thread = (long)argument, groups = count / together;
    if (takes_turns)
        for (long group; (group = next_turn++) < groups;) go_through(buffers + group * together);
    else
        for (long group = groups * thread / threads; group < groups * (thread + 1) / threads; group++)
            go_through(buffers + group * together);
    return NULL;
}

static void make_buffers(long order) {
    if (!(buffers = malloc(count * sizeof *buffers))) err(1, "malloc");
    for (long i = 0; i < count; i++) {
        uint64_t *buffer = malloc(words * sizeof *buffer);
        if (!buffer) err(1, "malloc");
        for (long at = 0; at < words; at++) buffer[at] = value_at(buffer + at);
        long place = order > 0 ? i : order < 0 ? count - 1 - i : random() % (i + 1);
        if (order == 0) buffers[i] = buffers[place];
        buffers[place] = buffer;
    }
}

static double seconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

int main(int argc, char **argv) {
    if (argc < 3) errx(2, "usage: layouts MIB THREADS [NAME=VALUE...]");
    long kib = atol(argv[1]) << 10;
    threads = atol(argv[2]), arguments = argv + 3;
    if (threads < 1 || threads > MOST_THREADS) errx(2, "too few or too many threads");
    stride = setting("stride=", 4096) / 8, columns = setting("columns=", 1), together = setting("together=", 1);
    takes_turns = setting("turns=", 0), stores = setting("store=", 0);
    words = setting("buffer=", kib / threads / together) * 128, count = kib * 128 / words;
    make_buffers(setting("order=", 1));

    pthread_t ids[MOST_THREADS];
    double began = seconds();
    for (long thread = 0; thread < threads; thread++)
        if (pthread_create(&ids[thread], NULL, pass, (void *)thread)) errx(1, "cannot start a thread");
    for (long thread = 0; thread < threads; thread++) pthread_join(ids[thread], NULL);
    printf("%f %ld\n", seconds() - began, (long)pieces);
}
