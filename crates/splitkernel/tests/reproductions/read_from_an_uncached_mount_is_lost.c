// One thread reads a file of 0x55 bytes with plain `read`, while another works on a table. Prints the wrong pages.
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#define BYTES (64L << 20)

static void *work(void *table) {
    for (;;)
        for (long at = 0; at < BYTES; at += 4096) ((volatile char *)table)[at]++;
}

int main(int count, char **arguments) {
    char *input = malloc(BYTES);
    pthread_t worker;
    pthread_create(&worker, 0, work, malloc(BYTES));
    int file = open(arguments[1], O_RDONLY), wrong = 0;
    for (long done = 0, got; done < BYTES; done += got)
        if ((got = read(file, input + done, BYTES - done)) <= 0) return 2;
    for (long at = 0; at < BYTES; at += 4096) wrong += input[at] != 0x55;
    printf("%d\n", wrong);
}
