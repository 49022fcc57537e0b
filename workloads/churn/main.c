// A short job that does not fit its cache: churn MIB SEED. It fills its memory, then has a child read it back.
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

static uint64_t word(uint64_t seed, size_t index) {
    uint64_t value = (seed + index) * 0x9e3779b97f4a7c15;
    return (value ^ value >> 29) * 0xbf58476d1ce4e5b9;
}

int main(int argc, char **argv) {
    if (argc != 3) return 2;
    puts("started");
    fflush(stdout);

    size_t words = strtoull(argv[1], NULL, 10) << 17;
    uint64_t seed = strtoull(argv[2], NULL, 10);
    volatile uint64_t *memory = malloc(words * sizeof *memory);
    for (size_t i = 0; i < words; i++) memory[i] = word(seed, i);

    if (fork() == 0) {
        for (size_t i = 0; i < words; i++)
            if (memory[i] != word(seed, i)) _exit(1);
        _exit(0);
    }
    int status;
    if (wait(&status) < 0 || status != 0) return 1;
    puts("right");
}
