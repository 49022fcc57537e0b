// `crowd COMMAND...` runs the command beside a process that keeps the job's cache full.
//
// That process only touches fresh memory, and locks the little else that it uses. So it has only a few misses a
// second, and the job's other misses are the command's.
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

enum { PAGE = 4096, BYTES = 32 << 20 };
// Reading ahead would run on into a mapping next door.
#define APART ((void *)(1L << 44))

static void lock_around(void *address) { mlock((char *)address - PAGE, 2 * PAGE); }

int main(int count, char **arguments) {
    if (fork() != 0) return execvp(arguments[1], arguments + 1);
    lock_around(&count);
    lock_around((char *)pthread_self() + PAGE / 2);
    for (;;) {
        volatile char *fresh = mmap(APART, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        for (long at = 0; at < BYTES; at += PAGE) fresh[at] = 0;
        munmap((char *)fresh, BYTES);
    }
}
