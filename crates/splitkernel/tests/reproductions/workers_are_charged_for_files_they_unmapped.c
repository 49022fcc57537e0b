// 48 workers each map a file of 1 MiB ten times, read a byte, and unmap it.
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#define MIB (1 << 20)

int main(int count, char **arguments) {
    int protection = strcmp(arguments[1], "writable") ? PROT_READ : PROT_READ | PROT_WRITE;
    char *buffer = mmap(0, 100 * MIB, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    memset(buffer, 1, MIB);
    int file = open("/tmp/input", O_RDWR | O_CREAT, 0644);
    if (write(file, buffer, MIB) != MIB) return 2;
    for (int worker = 0; worker < 48; worker++) {
        if (fork()) continue;
        for (int round = 0; round < 10; round++) {
            volatile char *input = mmap(0, MIB, protection, MAP_PRIVATE, file, 0);
            *input;
            munmap((void *)input, MIB);
            usleep(100000);
        }
        _exit(0);
    }
    while (wait(0) > 0) {
    }
}
