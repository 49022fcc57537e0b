// Touches 64M of a mapping of 1G, waits for the file `job`, and then checks its memory.
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>

enum { USED_WORDS = 8 << 20 };
long *heap;

static void *idle(void *nothing) {
    pause();
    return nothing;
}

int main(void) {
    pthread_t thread;
    pthread_create(&thread, NULL, idle, NULL);
    heap = malloc(1 << 30);
    for (long word = 0; word < USED_WORDS; word++) heap[word] = word;
    close(creat("job.reached", 0644));
    while (access("job", F_OK) != 0) usleep(50000);
    for (long word = 0; word < USED_WORDS; word++)
        if (heap[word] != word) return 1;
    return 0;
}
