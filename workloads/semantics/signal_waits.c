// `sigwait` gets the signals that Linux would give it, and no others, beside threads that do not block them.
#include "check.h"

static atomic_int signals_taken;

static sigset_t block(int signal) {
    sigset_t set;
    CHECK(sigemptyset(&set) == 0 && sigaddset(&set, signal) == 0 && pthread_sigmask(SIG_BLOCK, &set, NULL) == 0);
    return set;
}

static void *keep_waiting(void *signal) {
    for (sigset_t set = block((long)signal);;) signals_taken += sigwaitinfo(&set, NULL) > 0;
}

static void *run_children(void *unused) {
    for (int round = 0; round < 20; round++) {
        pid_t child = IN_CHILD(usleep(10000));
        CHECK(usleep(round % 2 * 15000) == 0 && status_of(child) == 0);
    }
    return unused;
}

// Linux drops the signal, since the thread that made the child does not block it.
PROMISE(a_childs_end_that_its_creator_ignores_reaches_no_waiter) {
    start_thread(keep_waiting, (void *)SIGCHLD);
    run_children(NULL);
    CHECK(pthread_join(start_thread(run_children, NULL), NULL) == 0);
    CHECK(signals_taken == 0);
}

static void *keep_polling(void *signal) {
    for (sigset_t set = block((long)signal);;) signals_taken += sigtimedwait(&set, NULL, &(struct timespec){0, 100000}) > 0;
}

PROMISE(a_signal_that_the_first_thread_ignores_reaches_no_thread_that_polls_for_it) {
    pid_t process = getpid();
    start_thread(keep_polling, (void *)SIGCHLD), start_thread(keep_polling, (void *)SIGWINCH);
    for (int round = 0; round < 100; round++) CHECK(status_of(IN_CHILD(kill(process, SIGWINCH))) == 0);
    CHECK(signals_taken == 0);
}

// The supervisor has a queue of stops, so some threads are still at the entry to their waits when the signal is due.
PROMISE(a_signal_that_the_first_thread_ignores_reaches_none_of_many_threads_that_poll_for_it) {
    pid_t process = getpid();
    for (int thread = 0; thread < 32; thread++) start_thread(keep_polling, (void *)SIGWINCH);
    for (int round = 0; round < 100; round++) CHECK(status_of(IN_CHILD(kill(process, SIGWINCH))) == 0);
    CHECK(signals_taken == 0);
}

static void *keep_sleeping(void *unused) {
    for (;;) usleep(1000);
    return unused;
}

// On Linux the other thread would take a signal that came in the microsecond between two waits. So this does nothing there.
PROMISE(a_thread_that_polls_for_the_ends_of_its_children_misses_none) {
    start_thread(keep_sleeping, NULL);
    sigset_t set = block(SIGCHLD);
    atomic_int *polls = (atomic_int *)map(PAGE, MAP_SHARED);
    for (int round = 0; round < 100 && on_rack(); round++) {
        *polls = 0;
        pid_t child = IN_CHILD(do usleep(500 + 7 * round); while (*polls == 0));
        while (sigtimedwait(&set, NULL, &(struct timespec){0, 1000000}) != SIGCHLD) CHECK(++*polls < 20000);
        CHECK(status_of(child) == 0);
    }
}
