// Has a static array of BYTES, and checks what a program expects of its start.
#define _GNU_SOURCE
#include <assert.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/rseq.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static volatile char array[BYTES], zeros[100], filled[1 << 20] = {7};

static int has_rseq(void) {
    volatile struct rseq *area = (void *)((char *)__builtin_thread_pointer() + __rseq_offset);
    return (int)area->cpu_id >= 0;
}

static void *execute_again(void *unused) {
    execl("/nowhere", "nowhere", NULL);
    assert(has_rseq());
    execle("/rack/large", "large", "threaded", NULL, (char *[]){"WORD=three", NULL});
    abort();
}

int main(int count, char **arguments) {
    assert(has_rseq() && getauxval(AT_SYSINFO_EHDR) && time(NULL) > 0 && getauxval(AT_UID) == getuid());
    assert(!strcmp(realpath("/proc/self/exe", NULL), "/rack/large") && !strcmp((char *)getauxval(AT_EXECFN), "/rack/large"));
    assert(close(3) < 0 && filled[0] == 7 && array[0] == 0);
    for (int index = 0; index < sizeof zeros; index++) assert(zeros[index] == 0);
    memset(sbrk(1 << 20), 1, 1 << 20);
    array[0] = 1, array[BYTES - 1] = 2;
    dprintf(1, "%d %s %s\n", count, arguments[count - 1], getenv("WORD"));
    while (!strcmp(arguments[1], "wait") && access("/rack/go", F_OK)) usleep(10000);

    int status;
    if (fork() == 0) _exit(array[0] + array[BYTES - 1]);
    assert(wait(&status) > 0 && WEXITSTATUS(status) == 3);
    pthread_t thread;
    if (!strcmp(arguments[1], "again")) pthread_create(&thread, NULL, execute_again, NULL), pause();
}
