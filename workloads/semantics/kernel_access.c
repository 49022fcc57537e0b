// The kernel's own loads and stores in evicted memory.
#include "check.h"

#include <linux/aio_abi.h>
#include <linux/futex.h>
#include <sys/uio.h>

PROMISE(system_calls_read_and_write_evicted_buffers) {
    char *from = map(8 * MIB, 0), *into = map(8 * MIB, 0);
    int file = filled_file(PAGE, 0), ends[2];
    fill(from, 8 * MIB, 1);
    fill(into, 8 * MIB, 2);
    evict(from, 8 * MIB);
    CHECK(pwrite(file, from, 8 * MIB, 0) == 8 * MIB);
    evict(into, 8 * MIB);
    CHECK(pread(file, into, 8 * MIB, 0) == 8 * MIB && holds(into, 8 * MIB, 1));

    evict(from, 8 * MIB);
    CHECK(pipe(ends) == 0 && write(ends[1], from + MIB, PAGE) == PAGE);
    CHECK(read(ends[0], from, PAGE) == PAGE && holds_at(from, PAGE, 1, MIB));
    struct iovec local = {into, MIB}, remote = {from + 2 * MIB, MIB};
    CHECK(process_vm_readv(getpid(), &local, 1, &remote, 1, 0) == MIB && holds_at(into, MIB, 1, 2 * MIB));
}

PROMISE(direct_io_loses_nothing_while_its_buffers_are_evicted) {
    int file = filled_file(8 * MIB, 1);
    char *buffer = map(8 * MIB, 0);
    aio_context_t context = 0;
    CHECK(fsync(file) == 0 && fcntl(file, F_SETFL, O_DIRECT) == 0 && syscall(SYS_io_setup, 1, &context) == 0);
    churn_for_ever();
    for (int round = 0; round < 6; round++) {
        fill(buffer, 8 * MIB, 2);
        struct iocb request = {.aio_fildes = file, .aio_buf = (long)buffer, .aio_nbytes = 8 * MIB};
        struct io_event done;
        if (round % 2) {
            CHECK(pread(file, buffer, 8 * MIB, 0) == 8 * MIB);
        } else {
            CHECK(syscall(SYS_io_submit, context, 1, &(struct iocb *){&request}) == 1);
            CHECK(syscall(SYS_io_getevents, context, 1, 1, &done, NULL) == 1 && done.res == 8 * MIB);
        }
        CHECK(holds(buffer, 8 * MIB, 1));
    }
}

static long futex(void *word, int operation, int value) { return syscall(SYS_futex, word, operation, value, NULL); }

static int wait_for_a_byte(void *descriptor) {
    char byte;
    return syscall(SYS_read, (long)descriptor, &byte, 1) != 1;
}

// A raw thread has no rseq area, so nothing fetches its word on the way out.
PROMISE(a_thread_can_be_joined_after_its_tid_word_is_evicted) {
    int *tid = (int *)map(MIB, 0), ends[2];
    int flags = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD | CLONE_CHILD_CLEARTID;
    *tid = 1;
    CHECK(pipe(ends) == 0);
    long thread = clone(wait_for_a_byte, map(MIB, 0) + MIB, flags, (void *)(long)ends[0], NULL, NULL, tid);
    evict(tid, PAGE);
    CHECK(write(ends[1], "", 1) == 1);
    while (syscall(SYS_tgkill, getpid(), thread, 0) == 0) usleep(1000);
    CHECK(*tid == 0);
}

static void *wake_when_evicted(void *word) {
    evict(word, PAGE);
    while (futex(word, FUTEX_WAKE, 1) == 0) usleep(1000);
    return NULL;
}

PROMISE(a_futex_wakes_after_its_word_is_evicted) {
    int *word = (int *)map(MIB, 0);
    *word = 7;
    evict(word, PAGE);
    FAILS(futex(word, FUTEX_WAIT_PRIVATE, 0), EAGAIN);
    pthread_t waker = start_thread(wake_when_evicted, word);
    CHECK(futex(word, FUTEX_WAIT, 7) == 0 && pthread_join(waker, NULL) == 0);
}

static void *wait_to_be_requeued(void *words) {
    int *condition = words, *lock = condition + MIB / 2 / sizeof(int);
    CHECK(syscall(SYS_futex, condition, FUTEX_WAIT_REQUEUE_PI_PRIVATE, 0, NULL, lock) == 0);
    CHECK((*lock & FUTEX_TID_MASK) == gettid());
    return NULL;
}

PROMISE(the_kernel_changes_futex_words_that_are_evicted) {
    int *word = (int *)map(MIB, 0), *other = word + MIB / 2 / sizeof(int);
    int locks[] = {FUTEX_LOCK_PI, FUTEX_TRYLOCK_PI_PRIVATE, FUTEX_LOCK_PI2_PRIVATE | FUTEX_CLOCK_REALTIME};
    word[1] = other[1] = 7;
    for (int i = 0; i < 3; i++) {
        evict(word, MIB);
        CHECK(futex(word, locks[i], 0) == 0 && *word == gettid());
        evict(word, MIB);
        CHECK(futex(word, FUTEX_UNLOCK_PI | (locks[i] & FUTEX_PRIVATE_FLAG), 0) == 0 && *word == 0);
    }
    evict(word, MIB);
    CHECK(syscall(SYS_futex, word, FUTEX_WAKE_OP_PRIVATE, 1, 1, other + 1, FUTEX_OP(FUTEX_OP_ADD, 2, 0, 0)) == 0);
    CHECK(other[1] == 9);

    pthread_t waiter = start_thread(wait_to_be_requeued, word);
    for (long moved = 0; moved == 0; usleep(1000)) {
        // Not until it has left, since a waiter keeps it.
        churn();
        CHECK((moved = syscall(SYS_futex, word, FUTEX_CMP_REQUEUE_PI_PRIVATE, 1, 0, other, 0)) >= 0);
    }
    CHECK(pthread_join(waiter, NULL) == 0);
}

static pthread_mutex_t *robust_mutex(int flags) {
    // A smaller shared mapping would never be evicted.
    pthread_mutex_t *mutex = (pthread_mutex_t *)map(flags & MAP_SHARED ? MIB : PAGE, flags);
    pthread_mutexattr_t attributes;
    pthread_mutexattr_init(&attributes);
    pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
    pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
    pthread_mutex_init(mutex, &attributes);
    return mutex;
}

static void *die_holding(void *mutexes) {
    for (int i = 0; i < 3; i++) pthread_mutex_lock(((pthread_mutex_t **)mutexes)[i]);
    for (int i = 0; i < 3; i++) evict(((pthread_mutex_t **)mutexes)[i], PAGE);
    return NULL;
}

PROMISE(evicted_robust_mutexes_report_their_owners_death) {
    pthread_mutex_t *mutexes[] = {robust_mutex(0), robust_mutex(0), robust_mutex(0)};
    pthread_join(start_thread(die_holding, mutexes), NULL);
    for (int i = 0; i < 3; i++) CHECK(pthread_mutex_trylock(mutexes[i]) == EOWNERDEAD);

    // The shared mutex can be reached only through the private one.
    pthread_mutex_t *shared = robust_mutex(MAP_SHARED), *own = robust_mutex(0);
    pid_t owner = IN_CHILD(pthread_mutex_lock(shared); pthread_mutex_lock(own); evict(own, PAGE); fill(map(32 * MIB, MAP_SHARED), 32 * MIB, 1); raise(SIGKILL));
    CHECK(WTERMSIG(status_of(owner)) == SIGKILL && pthread_mutex_trylock(shared) == EOWNERDEAD);
}

static atomic_int handled;

static void count_signal(int signal) { handled += signal == SIGALRM; }

PROMISE(timers_deliver_signals_on_an_evicted_stack) {
    stack_t stack = {.ss_sp = map(MIB, 0), .ss_size = MIB};
    struct sigaction action = {.sa_handler = count_signal, .sa_flags = SA_ONSTACK};
    CHECK(sigaltstack(&stack, NULL) == 0 && sigaction(SIGALRM, &action, NULL) == 0);
    fill(stack.ss_sp, MIB, 1);
    evict(stack.ss_sp, MIB);
    // No mapping call, and no fault inside a call, may be cut short by them.
    ualarm(500, 500);
    int zero = open("/dev/zero", O_RDONLY);
    while (handled < 500) {
        char *a = map(MIB, 0);
        CHECK(read(zero, a, 8) == 8 && madvise(a, MIB, MADV_DONTNEED) == 0 && munmap(a, MIB) == 0);
    }
}

static void *lock_and_exit_later(void *mutex) {
    pthread_mutex_lock(mutex);
    // The child shares the mutex's page, which the pager protects once the cache is full.
    pid_t child = IN_CHILD(churn(); pause());
    usleep(20000);
    return (void *)(long)child;
}

PROMISE(robust_mutexes_report_their_owners_death_on_shared_and_protected_pages) {
    pthread_mutex_t *mutex = robust_mutex(0);
    for (int i = 0; i < 10; i++) {
        void *child;
        CHECK(pthread_join(start_thread(lock_and_exit_later, mutex), &child) == 0);
        CHECK(pthread_mutex_trylock(mutex) == EOWNERDEAD && pthread_mutex_consistent(mutex) == 0);
        CHECK(pthread_mutex_unlock(mutex) == 0 && kill((long)child, SIGKILL) == 0 && status_of((long)child) != 0);
    }
}

// Not on the main stack, whose top may share a page with the command line.
static void *read_the_command_line_later(void *unused) {
    char line[PAGE] = {0};
    for (int round = 0; round < 8; round++) churn();
    CHECK(read(open("/proc/self/cmdline", O_RDONLY), line, PAGE - 1) > 0 && strstr(line, "kernel_access"));
    CHECK(read(open("/proc/self/environ", O_RDONLY), line, PAGE) > 0);
    return unused;
}

PROMISE(proc_shows_the_command_line_however_long_it_has_lain_unused) {
    pthread_join(start_thread(read_the_command_line_later, NULL), NULL);
}

PROMISE(reading_a_process_that_exits_meanwhile_ends) {
    char *a = map(32 * MIB, 0), *into = map(32 * MIB, 0);
    fill(a, 32 * MIB, 1);
    for (int round = 0; round < 6; round++) {
        pid_t child = IN_CHILD(usleep(20000); if (round % 2) execl("/bin/true", "true", NULL));
        // Once it has executed, it has nothing there.
        for (long got; (got = process_vm_readv(child, &(struct iovec){into, 32 * MIB}, 1, &(struct iovec){a, 32 * MIB}, 1, 0)) > 0;)
            CHECK(holds(into, got, 1));
        CHECK(status_of(child) == 0);
    }
}
