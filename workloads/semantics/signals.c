// Signals and exits take effect when they would on Linux, though a tracer hears of them first.
#include "check.h"

#include <poll.h>

enum { ROUNDS = 300 };

static int input[2], ready[2];

static void in_thread(void *(*body)(void *)) { pthread_join(start_thread(body, NULL), NULL); }

static void *answer_the_end_of_input(void *unused) {
    char byte;
    CHECK(write(ready[1], "", 1) == 1 && read(input[0], &byte, 1) == 0 && write(ready[1], "", 1) == 1);
    _exit(0);
}

PROMISE(no_thread_runs_on_once_a_fatal_signal_has_been_sent) {
    for (int round = 0; round < ROUNDS; round++) {
        char byte;
        CHECK(pipe(input) == 0 && pipe(ready) == 0);
        pid_t child = IN_CHILD({
            setpgid(0, 0), close(input[1]), start_thread(answer_the_end_of_input, NULL);
            // Only now, since starting a thread blocks all signals.
            CHECK(write(ready[1], "", 1) == 1 && pause());
        });
        CHECK(close(ready[1]) == 0 && read(ready[0], &byte, 1) == 1 && read(ready[0], &byte, 1) == 1 && usleep(1000) == 0);
        CHECK((round % 3 == 2 ? syscall(SYS_tgkill, child, child, SIGTERM) : kill(round % 3 ? child : -child, SIGTERM)) == 0);
        CHECK(close(input[1]) == 0 && status_of(child) == SIGTERM && read(ready[0], &byte, 1) == 0);
        close(input[0]), close(ready[0]);
    }
}

static void *exit_after_causing_sigio(void *unused) {
    CHECK(pipe(input) == 0 && fcntl(input[0], F_SETOWN, getpid()) == 0 && fcntl(input[0], F_SETFL, O_ASYNC) == 0);
    CHECK(usleep(1000) == 0 && write(input[1], "", 1) == 1);
    _exit(0);
}

PROMISE(a_fatal_signal_from_the_kernel_comes_before_a_later_exit) {
    cpu_set_t one;
    CPU_ZERO(&one);
    CPU_SET(sched_getcpu(), &one);
    CHECK(sched_setaffinity(0, sizeof one, &one) == 0);
    for (int round = 0; round < ROUNDS; round++) CHECK(status_of(IN_CHILD(in_thread(exit_after_causing_sigio))) == SIGIO);
}

static bool is_for_one_thread;

// It blocks the signal, so it would never take that itself.
static void *exit_after_signalling_the_first_thread(void *unused) {
    sigset_t all;
    int ends[2];
    char byte;
    struct f_owner_ex owner = {is_for_one_thread ? F_OWNER_TID : F_OWNER_PID, getpid()};
    CHECK(sigfillset(&all) == 0 && pthread_sigmask(SIG_BLOCK, &all, NULL) == 0 && pipe(ends) == 0);
    CHECK(fcntl(ends[0], F_SETOWN_EX, &owner) == 0 && fcntl(ends[0], F_SETFL, O_ASYNC) == 0);
    CHECK(read(ready[0], &byte, 1) == 1 && write(ends[1], "", 1) == 1);
    _exit(0);
}

// Keeps the calling thread in a wait that only a kill ends, until `input` is closed.
static void wait_in_vfork(void) {
    char byte;
    if (vfork() == 0) close(input[1]), _exit(write(ready[1], "", 1) + read(input[0], &byte, 1));
}

PROMISE(a_fatal_signal_for_a_thread_that_cannot_take_it_yet_comes_before_a_later_exit) {
    for (int round = 0; round < 10; round++) {
        is_for_one_thread = round % 2;
        CHECK(pipe(input) == 0 && pipe(ready) == 0);
        CHECK(status_of(IN_CHILD(start_thread(exit_after_signalling_the_first_thread, NULL), wait_in_vfork())) == SIGIO);
        close(input[0]), close(input[1]), close(ready[0]), close(ready[1]);
    }
}

static void *signal_the_others_in_the_group(void *unused) {
    signal(SIGTERM, SIG_IGN), kill(0, SIGTERM), signal(SIGTERM, SIG_DFL), usleep(1000);
    _exit(0);
}

PROMISE(a_signal_that_its_sender_ignores_is_gone_when_kill_returns) {
    for (int round = 0; round < ROUNDS; round++)
        CHECK(status_of(IN_CHILD(setpgid(0, 0), in_thread(signal_the_others_in_the_group))) == 0);
}

static void *wait_for_ever(void *unused) {
    for (;;) pause();
}

PROMISE(a_fatal_signal_still_waits_while_it_is_blocked_or_its_process_is_stopped) {
    int status;
    sigset_t term;
    CHECK(pipe(ready) == 0 && sigemptyset(&term) == 0 && sigaddset(&term, SIGTERM) == 0);
    pid_t child = IN_CHILD(start_thread(wait_for_ever, NULL), raise(SIGSTOP), wait_for_ever(NULL));
    CHECK(waitpid(child, &status, WUNTRACED) == child && kill(child, SIGTERM) == 0 && usleep(50000) == 0);
    CHECK(waitpid(child, &status, WNOHANG) == 0 && kill(child, SIGCONT) == 0 && status_of(child) == SIGTERM);
    CHECK(sigprocmask(SIG_BLOCK, &term, NULL) == 0);
    child = IN_CHILD({
        start_thread(wait_for_ever, NULL);
        for (int round = 0; round < ROUNDS; round++) CHECK(write(ready[1], "", 1) == 1 && sigwait(&term, &status) == 0);
    });
    for (int round = 0; round < ROUNDS; round++) CHECK(read(ready[0], &status, 1) == 1 && kill(child, SIGTERM) == 0);
    CHECK(status_of(child) == 0);
}

static void *count_wake_ups(void *unused) {
    struct rusage usage;
    char byte;
    CHECK(read(input[0], &byte, 1) == 1 && getrusage(RUSAGE_THREAD, &usage) == 0 && usage.ru_nvcsw < ROUNDS / 2);
    return unused;
}

PROMISE(a_harmless_signal_for_one_thread_wakes_no_other) {
    sigset_t user;
    CHECK(pipe(input) == 0 && sigemptyset(&user) == 0 && sigaddset(&user, SIGUSR1) == 0);
    pthread_t bystander = start_thread(count_wake_ups, NULL);
    CHECK(signal(SIGHUP, SIG_IGN) != SIG_ERR && sigprocmask(SIG_BLOCK, &user, NULL) == 0);
    for (int round = 0; round < ROUNDS; round++) CHECK(raise(SIGHUP) == 0 && raise(SIGUSR1) == 0 && usleep(500) == 0);
    CHECK(write(input[1], "", 1) == 1 && pthread_join(bystander, NULL) == 0);
}

PROMISE(a_child_can_be_collected_as_soon_as_its_pidfd_says_so) {
    for (int round = 0; round < 5 * ROUNDS; round++) {
        pid_t child = IN_CHILD(usleep(200));
        struct pollfd exited = {syscall(SYS_pidfd_open, child, 0), POLLIN};
        while (poll(&exited, 1, 0) == 0) sched_yield();
        CHECK(waitpid(round % 2 ? child : -1, NULL, WNOHANG) == child && close(exited.fd) == 0);
    }
}

static void *answer_a_question(void *unused) {
    char byte;
    CHECK(read(input[0], &byte, 1) == 1 && write(ready[1], "", 1) == 1);
    return unused;
}

// For a job that is cancelled, or runs out of time. Its first thread, which the kernel would choose, can take no signal.
PROMISE(report_whether_a_thread_outlives_sigterm) {
    char byte;
    sigset_t term;
    CHECK(pipe(input) == 0 && pipe(ready) == 0 && sigemptyset(&term) == 0 && sigaddset(&term, SIGTERM) == 0);
    start_thread(answer_a_question, NULL);
    if (syscall(SYS_clone, CLONE_VFORK | SIGCHLD, 0, 0, 0, 0) == 0) {
        CHECK(close(ready[1]) == 0 && sigprocmask(SIG_BLOCK, &term, NULL) == 0 && dprintf(1, "waiting\n") > 0);
        CHECK(sigwaitinfo(&term, NULL) == SIGTERM && usleep(1000) == 0 && write(input[1], "", 1) == 1);
        dprintf(1, read(ready[0], &byte, 1) == 0 ? "died\n" : "ran on\n");
    }
}

PROMISE(a_fatal_signal_ends_a_process_that_waits_in_vfork) {
    char byte;
    CHECK(pipe(input) == 0 && pipe(ready) == 0);
    pid_t child = IN_CHILD(wait_in_vfork());
    CHECK(read(ready[0], &byte, 1) == 1 && kill(child, SIGTERM) == 0);
    CHECK(poll(&(struct pollfd){syscall(SYS_pidfd_open, child, 0), POLLIN}, 1, 3000) == 1);
}

static void *keep_spawning(void *by_vfork) {
    for (;;) {
        pid_t child = by_vfork ? vfork() : fork();
        if (child == 0) usleep(200), execl(program_invocation_name, program_invocation_name, "pause_briefly", NULL), _exit(1);
        CHECK(status_of(child) == 0);
    }
}

PROMISE(pause_briefly) { usleep(200); }

// For a job that is frozen. Its first thread has exited.
PROMISE(keep_spawning_from_threads_until_sigterm) {
    start_thread(keep_spawning, NULL), start_thread(keep_spawning, "yes"), dprintf(1, "waiting\n");
    pthread_exit(NULL);
}

static void *end_the_vfork_later(void *unused) {
    char byte;
    CHECK(read(ready[0], &byte, 1) == 1 && dprintf(1, "waiting\n") > 0 && sleep(5) == 0 && close(input[1]) == 0);
    return unused;
}

// For a job that cannot be frozen: a `vfork` ends only once another thread has gone on.
PROMISE(wait_in_vfork_for_a_thread_that_sleeps) {
    CHECK(pipe(input) == 0 && pipe(ready) == 0);
    start_thread(end_the_vfork_later, NULL), wait_in_vfork();
}
