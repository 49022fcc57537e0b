// Has threads, and more memory than its cache. It ends once a debugger has set `stage` to 2.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <unistd.h>

enum { WORDS = 96 << 17 };
long *heap;
volatile int stage;

static void *nap(void *unused) {
    while (stage < 2) usleep(1000);
    return unused;
}

long look_up(long at) {
    return heap[at];
}

int main(void) {
    signal(SIGINT, SIG_DFL), prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);
    heap = malloc(WORDS * sizeof(long));
    for (long at = 0; at < WORDS; at++) heap[at] = 3 * at;
    pthread_t threads[3];
    for (int at = 0; at < 3; at++) pthread_create(&threads[at], 0, nap, 0);
    look_up(5);
    fclose(fopen("ready", "w"));
    while (stage < 1) usleep(1000);
    fclose(fopen("going", "w"));
    for (int at = 0; at < 3; at++) pthread_join(threads[at], 0);
    printf("the word is %ld\n", look_up(1000));
}
