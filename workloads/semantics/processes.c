// Forks, programs, and what a process can see of its relatives.
#include "check.h"

#include <dirent.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <spawn.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/sendfile.h>
#include <sys/stat.h>

#define COUNTERS (24 * MIB / PAGE)

// Raises the first word of every page in turn, so at any instant they fall by at most one, once.
static void *count_up(void *pages) {
    for (long round = 1;; round++)
        for (long page = 0; page < COUNTERS; page++) *(volatile long *)((char *)pages + page * PAGE) = round;
    return NULL;
}

static void is_one_instant(char *pages) {
    long first = *(long *)pages, previous = first;
    for (long page = 0; page < COUNTERS; page++) {
        long value = *(long *)(pages + page * PAGE);
        CHECK(value <= previous && value >= first - 1);
        previous = value;
    }
}

PROMISE(a_fork_is_a_snapshot_even_while_threads_write) {
    char *pages = map(COUNTERS * PAGE, 0);
    start_thread(count_up, pages);
    while (*(volatile long *)pages < 2) usleep(1000);
    for (int i = 0; i < 8; i++) CHECK(status_of(IN_CHILD(is_one_instant(pages))) == 0);
}

PROMISE(a_child_gets_what_advice_allows_and_keeps_it_when_its_parent_is_gone) {
    char *a = map(4 * MIB, 0);
    int ends[2];
    fill(a, 4 * MIB, 1);
    CHECK(madvise(a, MIB, MADV_WIPEONFORK) == 0 && madvise(a + MIB, 2 * MIB, MADV_DONTFORK) == 0);
    CHECK(madvise(a + 2 * MIB, MIB, MADV_DOFORK) == 0 && pipe(ends) == 0);
    evict(a, 4 * MIB);
    pid_t child = IN_CHILD({
        pid_t parent = getpid();
        IN_CHILD({
            while (getppid() == parent) usleep(1000);
            FAILS(madvise(a + MIB, MIB, MADV_NORMAL), ENOMEM);
            CHECK(is_zero(a, MIB) && holds_at(a + 2 * MIB, 2 * MIB, 1, 2 * MIB) && write(ends[1], "", 1) == 1);
        });
        fill(a + 2 * MIB, 2 * MIB, 2);
        evict(a + 2 * MIB, 2 * MIB);
        _exit(7);
    });
    close(ends[1]);
    CHECK(WEXITSTATUS(status_of(child)) == 7 && read(ends[0], &(char){0}, 1) == 1 && holds(a, 4 * MIB, 1));
}

static char *const exit_with_5[] = {"/bin/sh", "-c", "exit 5", NULL};

static void *execute(void *arguments) {
    execv("/bin/sh", arguments);
    return NULL;
}

PROMISE(vfork_spawn_and_exec_from_any_thread_work) {
    char *a = map(4 * MIB, 0);
    fill(a, 4 * MIB, 1);
    evict(a, 4 * MIB);
    pid_t child = vfork();
    if (child == 0) {
        a[0] = ~a[0];
        execute((void *)exit_with_5);
        _exit(1);
    }
    CHECK(WEXITSTATUS(status_of(child)) == 5);
    a[0] = ~a[0];
    CHECK(posix_spawn(&child, "/bin/sh", NULL, NULL, exit_with_5, environ) == 0);
    CHECK(WEXITSTATUS(status_of(child)) == 5 && holds(a, 4 * MIB, 1));
    CHECK(posix_spawn(&child, "/absent", NULL, NULL, exit_with_5, environ) == ENOENT);
    for (int i = 0; i < 10; i++) {
        child = IN_CHILD(churn_for_ever(); start_thread(execute, (void *)exit_with_5); for (;;) munmap(map(MIB, 0), MIB));
        CHECK(WEXITSTATUS(status_of(child)) == 5);
    }
}

static void *map_for_ever(void *unused) {
    for (;;) munmap(memset(map(MIB, 0), 1, PAGE), MIB);
    return unused;
}

static void *fork_for_ever(void *unused) {
    for (;;) status_of(IN_CHILD());
    return unused;
}

PROMISE(a_process_killed_at_any_moment_harms_no_other) {
    char *a = map(MIB, 0);
    int ends[2];
    fill(a, MIB, 1);
    CHECK(pipe(ends) == 0);
    for (int i = 0; i < 200; i++) {
        if (i == 100) evict(a, MIB);
        pid_t child = IN_CHILD(start_thread(map_for_ever, NULL); start_thread(fork_for_ever, NULL); map_for_ever(NULL));
        usleep(i % 100 * 60);
        CHECK(kill(child, SIGKILL) == 0 && WTERMSIG(status_of(child)) == SIGKILL);
    }
    // No grandchild may be left stopped.
    close(ends[1]);
    CHECK(read(ends[0], &(char){0}, 1) == 0 && holds(a, MIB, 1));
}

static int entries(const char *path) {
    DIR *folder = opendir(path);
    int count = 0;
    while (readdir(folder)) count++;
    closedir(folder);
    return count;
}

PROMISE(a_program_sees_no_extra_child_thread_signal_or_descriptor) {
    sigset_t all, pending;
    int ends[2];
    sigfillset(&all);
    CHECK(sigprocmask(SIG_BLOCK, &all, NULL) == 0 && prctl(PR_SET_CHILD_SUBREAPER, 1) == 0 && pipe(ends) == 0);
    int descriptors = entries("/proc/self/fd"), threads = entries("/proc/self/task"), is_subreaper;
    churn();
    CHECK(entries("/proc/self/fd") == descriptors && entries("/proc/self/task") == threads);
    FAILS(waitpid(-1, NULL, __WALL | WNOHANG), ECHILD);
    CHECK(sigpending(&pending) == 0 && sigisemptyset(&pending));
    CHECK(sigprocmask(SIG_BLOCK, NULL, &all) == 0 && sigismember(&all, SIGTERM));
    CHECK(prctl(PR_GET_CHILD_SUBREAPER, &is_subreaper) == 0 && is_subreaper);
    CHECK(close(ends[1]) == 0 && read(ends[0], &(char){0}, 1) == 0);
}

PROMISE(tight_limits_do_not_keep_a_process_from_forking_or_growing) {
    CHECK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){0, 100}) == 0);
    CHECK(setrlimit(RLIMIT_AS, &(struct rlimit){200 * MIB, RLIM_INFINITY}) == 0);
    churn();
    CHECK(status_of(IN_CHILD(churn(); FAILS(dup(0), EMFILE))) == 0);
    FAILS(mmap(NULL, 200 * MIB, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), ENOMEM);
}

PROMISE(stop_and_continue_work_on_a_paging_process) {
    volatile long *progress = (long *)map(PAGE, MAP_SHARED);
    pid_t child = IN_CHILD(churn_for_ever(); for (;;) munmap(map(MIB, 0), MIB), ++*progress);
    for (int i = 0, status; i < 20; i++) {
        CHECK(kill(child, SIGSTOP) == 0 && waitpid(child, &status, WUNTRACED) == child && WIFSTOPPED(status));
        long stopped_at = *progress;
        usleep(10000);
        CHECK(*progress == stopped_at);
        CHECK(kill(child, SIGCONT) == 0 && waitpid(child, &status, WCONTINUED) == child && WIFCONTINUED(status));
        while (*progress == stopped_at) usleep(1000);
    }
    CHECK(kill(child, SIGTERM) == 0 && WTERMSIG(status_of(child)) == SIGTERM);
}

PROMISE(a_process_has_let_go_of_its_files_when_its_parent_hears_of_its_exit) {
    char program[] = "/tmp/semantics-XXXXXX", data[] = "/tmp/semantics-XXXXXX";
    int original = open("/proc/self/exe", O_RDONLY), copy = mkstemp(program), other = mkstemp(data);
    while (sendfile(copy, original, NULL, MIB) > 0) {}
    CHECK(fchmod(copy, 0700) == 0 && close(copy) == 0 && ftruncate(other, PAGE) == 0);
    for (int i = 0; i < 10; i++) {
        CHECK(status_of(IN_CHILD(execl(program, program, "lock_and_map_a_file", data, NULL); _exit(1))) == 0);
        CHECK(close(open(program, O_WRONLY)) == 0 && flock(other, LOCK_EX | LOCK_NB) == 0 && flock(other, LOCK_UN) == 0);
    }
    CHECK(unlink(program) == 0 && unlink(data) == 0);
}

// For the promise above, and for a test that reads the file elsewhere. Only the mapping holds the lock.
PROMISE(lock_and_map_a_file) {
    int file = open(argument, O_RDWR);
    char *mapped = mmap(NULL, PAGE, READ_WRITE, MAP_SHARED, file, 0);
    CHECK(flock(file, LOCK_EX) == 0 && close(file) == 0);
    memset(map(8 * MIB, 0), 1, 8 * MIB);
    strcpy(mapped, "stored");
}

PROMISE(a_process_has_let_go_of_its_old_mappings_when_its_new_program_runs) {
    char data[] = "/tmp/semantics-XXXXXX";
    int other = mkstemp(data);
    for (int i = 0; i < 10; i++) {
        CHECK(status_of(IN_CHILD({
            int file = open(data, O_RDWR | O_CLOEXEC);
            CHECK(flock(file, LOCK_EX) == 0 && mmap(NULL, PAGE, PROT_READ, MAP_SHARED, file, 0) != MAP_FAILED);
            churn();
            CHECK(execlp("flock", "flock", "--nonblock", data, "true", NULL) == 0);
        })) == 0);
    }
    CHECK(close(other) == 0 && unlink(data) == 0);
}

static void raise_stack_limit_for_ever(void) {
    for (long limit = 9 * MIB;; limit += PAGE) CHECK(setrlimit(RLIMIT_STACK, &(struct rlimit){limit, RLIM_INFINITY}) == 0);
}

PROMISE(raising_the_stack_limit_while_the_cache_is_full_does_not_hang) {
    pid_t raiser = IN_CHILD(churn_for_ever(); churn_for_ever(); raise_stack_limit_for_ever());
    for (int i = 0; i < 10; i++) churn(), show_progress();
    CHECK(kill(raiser, SIGTERM) == 0 && WTERMSIG(status_of(raiser)) == SIGTERM);
}

PROMISE(a_process_may_grow_under_a_seccomp_filter_of_its_own) {
    struct sock_filter no_clone[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_clone, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    CHECK(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
    CHECK(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, no_clone}) == 0);
    churn();
}

// While nothing has been evicted, a child runs for a moment before it is fully paged.
PROMISE(a_child_that_makes_no_call_is_paged_all_the_same) {
    char *a = map(64 * MIB, 0);
    fill(a, MIB, 1);
    CHECK(status_of(IN_CHILD({
        fill(a + MIB, 63 * MIB, 2);
        CHECK(holds(a, MIB, 1) && holds(a + MIB, 63 * MIB, 2) && (!on_rack() || resident_bytes(a, 64 * MIB) <= 16 * MIB));
    })) == 0);
}

static void make_supervised_calls(void) {
    for (;;) munmap(map(PAGE, 0), PAGE);
}

PROMISE(busy_processes_keep_neither_older_nor_younger_ones_waiting) {
    pid_t busy[16];
    for (int i = 0; i < 16; i++) busy[i] = IN_CHILD(make_supervised_calls());
    for (int i = 0; i < 20; i++) CHECK(status_of(IN_CHILD(munmap(map(PAGE, 0), PAGE))) == 0);
    for (int i = 0; i < 16; i++) CHECK(kill(busy[i], SIGKILL) == 0 && status_of(busy[i]) != 0);
}

static void *keep_mapping(void *unused) {
    for (;;) {
        char *memory = map(MIB, 0);
        *memory = 1;
        CHECK(madvise(memory, PAGE, MADV_DONTNEED) == 0 && munmap(memory, MIB) == 0);
    }
    return unused;
}

// As when a program that is spawning another is killed. Unlike `kill`, `sigqueue` does not wait for its victim to pause.
PROMISE(a_vfork_child_outlives_a_parent_that_is_killed_while_it_maps_memory) {
    char *kept = map(64 * MIB, 0), byte;
    fill(kept, MIB, 1);
    for (double end = now() + 5; now() < end;) {
        int ready[2];
        CHECK(pipe(ready) == 0);
        pid_t parent = IN_CHILD({
            pid_t own = getpid();
            start_thread(keep_mapping, NULL);
            if (vfork() == 0) {
                for (CHECK(write(ready[1], "", 1) == 1); getppid() == own;) usleep(1000);
                _exit(holds(kept, MIB, 1) && write(ready[1], "", 1));
            }
        });
        CHECK(close(ready[1]) == 0 && read(ready[0], &byte, 1) == 1 && usleep(random() % 2000) == 0);
        CHECK(sigqueue(parent, SIGKILL, (union sigval){0}) == 0 && WIFSIGNALED(status_of(parent)));
        CHECK(read(ready[0], &byte, 1) == 1 && close(ready[0]) == 0);
    }
}

// Only to kill(2) does that number mean everybody.
PROMISE(a_kill_for_thread_minus_one_kills_nobody) {
    pid_t child = IN_CHILD(usleep(200000));
    FAILS(syscall(SYS_tkill, -1, SIGKILL), EINVAL);
    FAILS(syscall(SYS_tgkill, child, -1, SIGKILL), EINVAL);
    CHECK(status_of(child) == 0);
}
