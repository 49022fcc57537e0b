// Takes priority-inheritance locks in a table, while another thread gives advice. Prints how many calls failed.
#include <linux/futex.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#define BYTES (64L << 20)

static void *advise(void *memory) {
    for (;;) {
        madvise(memory, BYTES, MADV_DONTFORK);
        madvise(memory, BYTES, MADV_DOFORK);
    }
}

static char *map(void) { return mmap(0, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); }

int main(int count, char **arguments) {
    char *table = map(), *other = map();
    for (long at = 0; at < BYTES; at += 4096) table[at + 8] = 1;
    pthread_t adviser;
    pthread_create(&adviser, 0, advise, strcmp(arguments[1], "table") ? other : table);
    int failed = 0;
    for (int round = 0; round < 3000; round++) {
        char *word = table + rand() % (BYTES / 4096) * 4096;
        failed += syscall(SYS_futex, word, FUTEX_LOCK_PI_PRIVATE, 0, NULL) ||
                  syscall(SYS_futex, word, FUTEX_UNLOCK_PI_PRIVATE);
    }
    printf("%d\n", failed);
}
