// Processes end in every way, at any moment of any supervised call, and nobody else is harmed.
#include "check.h"

#include <linux/futex.h>
#include <spawn.h>
#include <sys/shm.h>
#include <sys/sysinfo.h>
#include <sys/uio.h>
#include <time.h>

enum { SECONDS = 4, WORKERS = 3, THREADS = 3, KEPT_BYTES = MIB };

static char *kept, *shared;
static int file, segment;
static __thread unsigned seed;

static long below(long limit) { return rand_r(&seed) % limit; }

static void reseed(void) { seed = (unsigned)(long)(now() * 1e9); }

static void signal_in(int signal, long microseconds) {
    int timer;
    struct itimerspec time = {.it_value.tv_nsec = 1 + 1000 * microseconds};
    CHECK(syscall(SYS_timer_create, CLOCK_MONOTONIC, &(struct sigevent){.sigev_signo = signal}, &timer) == 0);
    CHECK(syscall(SYS_timer_settime, timer, 0, &time, NULL) == 0);
}

static void check_kept(void) {
    long at = below(KEPT_BYTES / PAGE) * PAGE;
    if (!holds_at(kept + at, PAGE, 1, at)) shared[0] = 1;
}

static int check_kept_later(void *unused) {
    usleep(3000), check_kept();
    return 0;
}

static void make_a_call(char *own) {
    char *other, stack[8 * PAGE];
    int descriptor;
    pid_t child;
    switch (below(22)) {
    case 0: munmap(map(MIB, MAP_SHARED), MIB); break;
    case 1: mmap(own, MIB, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0); break;
    case 2: mmap(own, 2 * MIB, READ_WRITE, MAP_PRIVATE | MAP_FIXED, file, 0); break;
    case 3: mremap(map(MIB, 0), MIB, MIB, MREMAP_MAYMOVE | MREMAP_FIXED, own); break;
    case 4: madvise(own, MIB, MADV_DONTNEED); break;
    case 5: fill(own, MIB / 4, 2); break;
    case 6: shmdt(shmat(segment, NULL, 0)); break;
    case 7:
        descriptor = memfd_create("", MFD_ALLOW_SEALING);
        if (ftruncate(descriptor, MIB) == 0 && write(descriptor, own, PAGE) > 0) fcntl(descriptor, F_ADD_SEALS, F_SEAL_WRITE);
        close(descriptor);
        break;
    case 8: if ((child = syscall(SYS_fork)) == 0) check_kept(), _exit(0); else waitpid(child, NULL, 0); break;
    case 9: if (posix_spawn(&child, "/bin/true", NULL, NULL, (char *[]){"true", NULL}, environ) == 0) wait(NULL); break;
    case 10: waitpid(clone(check_kept_later, stack + sizeof stack, CLONE_VM | CLONE_VFORK | SIGCHLD, NULL), NULL, 0); break;
    case 11: process_vm_writev(getpid(), &(struct iovec){kept, MIB}, 1, &(struct iovec){own, MIB}, 1, 0); break;
    case 12: setrlimit(RLIMIT_STACK, &(struct rlimit){(8 + below(8)) * MIB, RLIM_INFINITY}); break;
    case 13: mlock(own, 4 * PAGE), munlock(own, 4 * PAGE); break;
    case 14: syscall(SYS_futex, shared + PAGE, FUTEX_WAIT, 0, &(struct timespec){0, 100000}); break;
    case 15: close(open("/tmp", O_PATH)); break;
    case 16: madvise(shared + 2 * PAGE, MIB / 2, MADV_REMOVE), shared[3 * PAGE]++; break;
    case 17: sysinfo((struct sysinfo *)own); break;
    case 18:
        other = mmap(NULL, 2 * MIB, PROT_READ, MAP_PRIVATE, file, 0);
        mprotect(other, 2 * MIB, READ_WRITE), munmap(other, 2 * MIB);
        break;
    case 19: munmap(map(MIB, MAP_GROWSDOWN), MIB); break;
    case 20: pwrite(file, own, 16 * PAGE, 2 * MIB); break;
    default: check_kept();
    }
}

static void *keep_calling(void *unused) {
    reseed();
    for (char *own = map(2 * MIB, 0);;) make_a_call(own);
    return unused;
}

static void *end_soon(void *unused) {
    reseed();
    long delay = below(15000);
    // In half the processes, a second end races with the first.
    if (below(2)) signal_in(SIGKILL, delay + below(3000));
    int way = below(7);
    if (way < 3) signal_in((int[]){SIGKILL, SIGTERM, SIGXCPU}[way], delay), pause();
    usleep(delay);
    if (way == 3) abort();
    if (way == 4) kill(getpid(), SIGKILL);
    if (way == 5) execl("/bin/true", "true", NULL);
    _exit(0);
}

static void live_briefly(void) {
    reseed();
    bool is_led_on = below(4);
    for (int i = 1; i < THREADS; i++) start_thread(keep_calling, NULL);
    // Last, since no thread can be made during an `execve`.
    start_thread(end_soon, NULL);
    if (is_led_on) keep_calling(NULL);
    syscall(SYS_exit, 0);
}

static void keep_starting(double end) {
    for (reseed(); now() < end;) {
        pid_t child = IN_CHILD(live_briefly());
        if (below(4) == 0) usleep(below(10000)), kill(child, SIGSTOP), usleep(below(2000)), kill(child, SIGCONT);
        int status = status_of(child);
        CHECK(status == 0 || (WIFSIGNALED(status) && WTERMSIG(status) != SIGSEGV && WTERMSIG(status) != SIGBUS));
    }
}

static void allow_small_core_files(void) {
    CHECK(chdir(on_rack() ? "/tmp" : "/proc") == 0 && setrlimit(RLIMIT_CORE, &(struct rlimit){16 * PAGE, 16 * PAGE}) == 0);
}

PROMISE(a_job_outlives_processes_that_end_in_any_way_during_any_call) {
    allow_small_core_files();
    file = filled_file(4 * MIB, 3), segment = shmget(IPC_PRIVATE, MIB, 0600);
    CHECK(shmat(segment, NULL, 0) != MAP_FAILED && shmctl(segment, IPC_RMID, NULL) == 0);
    kept = map(KEPT_BYTES, 0), shared = map(MIB, MAP_SHARED);
    fill(kept, KEPT_BYTES, 1), evict(kept, KEPT_BYTES);
    double end = now() + (argument ? atoi(argument) : SECONDS);
    pid_t workers[WORKERS];
    for (int i = 0; i < WORKERS; i++) workers[i] = IN_CHILD(keep_starting(end));
    for (int i = 0; i < WORKERS; i++) CHECK(status_of(workers[i]) == 0);
    CHECK(shared[0] == 0);
}

static void *keep_punching(void *unused) {
    for (;;) shared[0]++, madvise(shared, MIB, MADV_REMOVE);
    return unused;
}

// Its pages have been evicted, so each call takes a while.
static void *keep_writing_remotely(void *memory) {
    for (reseed();;) {
        struct iovec from[16], to[16];
        for (int i = 0; i < 16; i++)
            from[i] = to[i] = (struct iovec){(char *)memory + below(32 * MIB / PAGE) * PAGE, PAGE};
        process_vm_writev(getpid(), from, 16, to, 16, 0);
    }
}

PROMISE(a_crash_ends_though_its_threads_punch_holes_and_write_remotely) {
    allow_small_core_files();
    char *memory = map(32 * MIB, 0);
    fill(memory, 32 * MIB, 1);
    shared = map(MIB, MAP_SHARED);
    for (double end = now() + SECONDS; now() < end;) {
        long delay = 3000 + below(3000);
        pid_t child = IN_CHILD(start_thread(keep_punching, NULL), start_thread(keep_writing_remotely, memory), usleep(delay), abort());
        CHECK(WTERMSIG(status_of(child)) == SIGABRT);
    }
}

static void *execute_soon(void *microseconds) {
    usleep((long)microseconds);
    execl("/bin/cat", "cat", NULL);
    abort();
}

PROMISE(a_process_that_is_terminated_as_it_executes_a_program_dies) {
    double end = now() + SECONDS;
    // These keep the supervisor from taking stops at once.
    pid_t busy = IN_CHILD(for (fork(), fork(); now() < end;) status_of(IN_CHILD(map(256 * MIB, 0))));
    while (now() < end) {
        int input[2], ready[2];
        char byte;
        long delay = below(4000);
        CHECK(pipe2(input, O_CLOEXEC) == 0 && pipe2(ready, O_CLOEXEC) == 0);
        pid_t child = IN_CHILD(dup2(input[0], 0), map(256 * MIB, 0), write(ready[1], "", 1), start_thread(execute_soon, (void *)delay), pause());
        CHECK(read(ready[0], &byte, 1) == 1 && usleep(below(6000)) == 0);
        CHECK(kill(child, SIGTERM) == 0);
        close(input[0]), close(input[1]), close(ready[0]), close(ready[1]);
        CHECK(status_of(child) == SIGTERM);
    }
    CHECK(status_of(busy) == 0);
}
