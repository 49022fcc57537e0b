// Changes 150 private mappings of 1 MiB, unmaps them, waits so many seconds, and fills 150 MiB of other memory.
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#define MIB (1 << 20)
#define COUNT 150

int main(int count, char **arguments) {
    char *inputs[COUNT], *table = mmap(0, COUNT * MIB, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    int file = open("/tmp/input", O_RDWR | O_CREAT, 0644);
    if (ftruncate(file, MIB)) return 2;
    for (int index = 0; index < COUNT; index++)
        memset(inputs[index] = mmap(0, MIB, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0), 1, MIB);
    sleep(2);
    for (int index = 0; index < COUNT; index++) munmap(inputs[index], MIB);
    sleep(atoi(arguments[1]));
    memset(table, 1, COUNT * MIB);
    sleep(1);
}
