// `crowd COMMAND...` runs the command beside a process that keeps the job's cache full.
//
// That process only touches fresh memory, and locks the little else that it uses. So it has no misses, and the
// job's are the command's.
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

enum { PAGE = 4096, BYTES = 32 << 20, SMALL = 256 << 10 };
// Reading ahead would run on into a mapping next door.
#define APART ((void *)(1L << 44))

static void lock_small_mappings(void) {
    FILE *maps = fopen("/proc/self/maps", "r");
    char *start, *end, rights[5];
    while (maps && fscanf(maps, "%p-%p %4s%*[^\n]", &start, &end, rights) == 3)
        if (rights[1] == 'w' && end - start <= SMALL) mlock(start, end - start);
}

int main(int count, char **arguments) {
    if (fork() != 0) return execvp(arguments[1], arguments + 1);
    lock_small_mappings();
    mlock((char *)&count - PAGE, 2 * PAGE);
    for (;;) {
        volatile char *fresh = mmap(APART, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        for (long at = 0; at < BYTES; at += PAGE) fresh[at] = 0;
        munmap((char *)fresh, BYTES);
    }
}
