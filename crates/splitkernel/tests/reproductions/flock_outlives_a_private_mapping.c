// Locks a file, maps and reads it, unmaps and closes it. Prints how often the next lock was refused.
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <unistd.h>

#define BYTES (16 << 20)

int main(int count, char **arguments) {
    int refused = 0, kind = strcmp(arguments[2], "private") ? MAP_SHARED : MAP_PRIVATE;
    for (int round = 0; round < 600; round++) {
        int file = open(arguments[1], O_RDWR | O_CREAT, 0644);
        if (file < 0 || (round == 0 && ftruncate(file, BYTES))) return 2;
        if (flock(file, LOCK_EX | LOCK_NB)) {
            refused++;
            flock(file, LOCK_EX);
        }
        volatile char *memory = mmap(0, BYTES, PROT_READ | PROT_WRITE, kind, file, 0);
        for (long page = 0; page <= round % 20 * 25; page++) memory[page * 4096];
        munmap((void *)memory, BYTES);
        close(file);
    }
    printf("%d\n", refused);
}
