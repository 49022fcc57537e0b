// Fills a table of 360 MiB, and starts 40 programs that each allocate a buffer and use one byte of it.
#include <spawn.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#define TABLE_BYTES (360L << 20)

int main(int count, char **arguments) {
    if (count > 2) {
        *(volatile char *)malloc(atol(arguments[1])) = 1;
        return sleep(1);
    }
    memset(mmap(0, TABLE_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1, TABLE_BYTES);
    sleep(1);
    char *command[] = {arguments[0], arguments[1], "child", 0};
    for (int round = 0; round < 2; round++) {
        for (int child = 0, pid; child < 40; child++)
            if (posix_spawn(&pid, command[0], 0, 0, command, command + 3)) return 2;
        while (wait(0) > 0) {
        }
    }
}
