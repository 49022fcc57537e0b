// A paged process's agent never shows, and stops and kills at any moment of its making leave nothing amiss.
#include "check.h"

#include <grp.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/shm.h>
#include <time.h>

#define AGENT_CODE ((char *)0x7e8040000000)

enum { SECONDS = 4, NOBODY = 65534 };

static void become_paged(void) { map(256 * MIB, 0); }

// No supervisor sees this kill coming.
static void die_in(long nanoseconds) {
    int timer;
    struct itimerspec time = {.it_value.tv_nsec = 1 + nanoseconds};
    CHECK(syscall(SYS_timer_create, CLOCK_MONOTONIC, &(struct sigevent){.sigev_signo = SIGKILL}, &timer) == 0);
    CHECK(syscall(SYS_timer_settime, timer, 0, &time, NULL) == 0);
}

static char secret_path[] = "/tmp/secret-XXXXXX";
static volatile long opened;

// The agent has no stack.
__attribute__((noreturn)) static void open_the_secret(void) {
    long result;
    __asm__ volatile("syscall" : "=a"(result) : "a"(SYS_open), "D"(secret_path), "S"(O_RDONLY) : "rcx", "r11");
    for (opened = result;;) {}
}

static atomic_bool is_hijacked;

// Growing the heap is work for the agent.
static void *wake_the_agent(void *unused) {
    while (!is_hijacked) usleep(1000);
    return sbrk(64 * MIB);
}

PROMISE(dropped_privileges_do_not_come_back_through_the_agent) {
    if (!on_rack()) return;
    become_paged();
    CHECK(mkstemp(secret_path) >= 0 && setgroups(0, NULL) == 0 && setgid(NOBODY) == 0 && setuid(NOBODY) == 0);
    FAILS(open(secret_path, O_RDONLY), EACCES);
    start_thread(wake_the_agent, NULL);
    CHECK(mprotect(AGENT_CODE, PAGE, READ_WRITE | PROT_EXEC) == 0);
    unsigned char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0};
    memcpy(jump + 2, &(void (*)(void)){open_the_secret}, 8);
    memcpy(memset(AGENT_CODE, 0x90, PAGE) + PAGE - sizeof jump, jump, sizeof jump);
    for (is_hijacked = true; !opened;) usleep(1000);
    // The supervisor is waiting for that agent, so the job cannot exit.
    dprintf(1, "%s\n", opened < 0 ? "refused" : "opened");
    pause();
}

PROMISE(a_subreaper_waits_for_its_descendants_and_for_nobody_else) {
    CHECK(prctl(PR_SET_CHILD_SUBREAPER, 1) == 0);
    pid_t child = IN_CHILD(become_paged(), _exit(7));
    int status;
    CHECK(wait(&status) == child);
    FAILS(wait(&status), ECHILD);
    CHECK(WIFEXITED(status) && WEXITSTATUS(status) == 7);

    siginfo_t found;
    child = IN_CHILD(CHECK(status_of(IN_CHILD(become_paged())) == 0), IN_CHILD(become_paged(), _exit(8)));
    for (int left = 2; left > 0; left--) {
        CHECK(waitid(P_ALL, 0, &found, WEXITED | WNOWAIT) == 0 && found.si_code == CLD_EXITED);
        CHECK(found.si_status == (found.si_pid == child ? 0 : 8) && waitpid(found.si_pid, NULL, 0) == found.si_pid);
    }
    FAILS(waitid(P_ALL, 0, &found, WEXITED), ECHILD);
}

static void throttle_a_worker(double end) {
    pid_t worker = IN_CHILD(for (setpgid(0, 0);;) status_of(IN_CHILD()));
    setpgid(worker, worker);
    for (srandom(getpid()); now() < end; usleep(random() % 2000))
        CHECK(kill(-worker, SIGSTOP) == 0 && waitpid(worker, NULL, WUNTRACED) == worker && kill(-worker, SIGCONT) == 0);
    CHECK(kill(-worker, SIGKILL) == 0 && waitpid(worker, NULL, 0) == worker);
}

PROMISE(a_group_may_be_stopped_while_its_members_get_their_agents) {
    churn();
    double end = now() + SECONDS;
    pid_t throttlers[4];
    for (int i = 0; i < 4; i++) throttlers[i] = IN_CHILD(throttle_a_worker(end));
    for (int i = 0; i < 4; i++) CHECK(status_of(throttlers[i]) == 0);
}

// The kernel counts the address spaces that have a segment.
PROMISE(a_process_that_is_killed_as_it_gets_its_agent_leaves_no_memory_behind) {
    int segment = shmget(IPC_PRIVATE, PAGE, 0600);
    CHECK(shmat(segment, NULL, 0) != MAP_FAILED && shmctl(segment, IPC_RMID, NULL) == 0);
    for (double end = now() + SECONDS; now() < end;) {
        long delay = random() % 1500000;
        status_of(IN_CHILD(die_in(delay), become_paged(), pause()));
    }
    struct shmid_ds status;
    for (double end = now() + 30; shmctl(segment, IPC_STAT, &status) != 0 || status.shm_nattch > 1; usleep(1000))
        CHECK(now() < end);
}

static int be_killed_while_growing(void *nanoseconds) {
    die_in((long)nanoseconds);
    syscall(SYS_mmap, NULL, 256 * MIB, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    for (;;) syscall(SYS_pause);
}

static void outlive_sharers(void) {
    static char stack[16 * PAGE];
    char *kept = map(MIB, 0);
    fill(kept, MIB, 1);
    for (long delay = 0; delay < 2000000; delay += delay / 8 + 5000)
        status_of(clone(be_killed_while_growing, stack + sizeof stack, CLONE_VM | CLONE_VFORK | SIGCHLD, (void *)delay));
    evict(kept, MIB);
    CHECK(holds(kept, MIB, 1));
}

PROMISE(a_process_is_paged_however_many_sharers_of_its_memory_were_killed_in_that) {
    for (double end = now() + SECONDS; now() < end;) CHECK(status_of(IN_CHILD(outlive_sharers())) == 0);
}

static void take_robustly(pthread_mutex_t *mutex) {
    pthread_mutexattr_t attributes;
    pthread_mutexattr_init(&attributes);
    pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
    pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
    CHECK(pthread_mutex_init(mutex, &attributes) == 0 && pthread_mutex_lock(mutex) == 0);
}

static void *exit_soon(void *microseconds) {
    usleep((long)microseconds);
    _exit(0);
}

static void keep_mapping(void) {
    for (;;) munmap(map(MIB, MAP_SHARED), MIB);
}

// The kernel finds the shared mutex only through the private one, which is to be evicted.
static char *take_mutexes(pthread_mutex_t *shared) {
    char *own = map(PAGE, 0);
    take_robustly(shared), take_robustly((pthread_mutex_t *)own);
    return own;
}

static void check_owner_died(pthread_mutex_t *shared) {
    CHECK(pthread_mutex_trylock(shared) == EOWNERDEAD);
    CHECK(pthread_mutex_consistent(shared) == 0 && pthread_mutex_unlock(shared) == 0);
}

PROMISE(a_robust_mutex_reports_an_owner_that_was_killed_in_a_supervised_call) {
    pthread_mutex_t *shared = (pthread_mutex_t *)map(PAGE, MAP_SHARED);
    for (double end = now() + SECONDS; now() < end; check_owner_died(shared)) {
        long delay = 1000 + random() % 1000;
        status_of(IN_CHILD(evict(take_mutexes(shared), PAGE), start_thread(exit_soon, (void *)delay), keep_mapping()));
    }
}

// Without care, about one kill in a thousand would leave it locked. So many owners are evicted at a time.
PROMISE(a_robust_mutex_reports_an_owner_that_a_timer_kills_as_it_is_resumed) {
    enum { OWNERS = 40 };
    pthread_mutex_t *shared = (pthread_mutex_t *)map(PAGE, MAP_SHARED);
    int ready[2], go[2];
    char byte;
    CHECK(pipe(ready) == 0 && pipe(go) == 0);
    become_paged();
    for (double end = now() + (on_rack() ? 10 : 1); now() < end;) {
        for (int i = 0; i < OWNERS; i++) {
            long delay = 1000000 + random() % 1000000;
            IN_CHILD({
                take_mutexes(shared + i);
                CHECK(write(ready[1], "", 1) == 1 && read(go[0], &byte, 1) == 1);
                for (die_in(delay);;) munmap(map(PAGE, 0), PAGE);
            });
            CHECK(read(ready[0], &byte, 1) == 1);
        }
        churn();
        for (int i = 0; i < OWNERS; i++) CHECK(write(go[1], "", 1) == 1 && wait(NULL) > 0);
        for (int i = 0; i < OWNERS; i++) check_owner_died(shared + i);
    }
}

static void *abort_soon(void *microseconds) {
    usleep((long)microseconds);
    abort();
}

PROMISE(a_crash_ends_though_another_thread_is_in_a_supervised_call) {
    CHECK(chdir("/proc") == 0 && setrlimit(RLIMIT_CORE, &(struct rlimit){MIB, MIB}) == 0);
    for (double end = now() + SECONDS; now() < end;) {
        long delay = 5000 + random() % 500;
        pid_t worker = IN_CHILD(start_thread(abort_soon, (void *)delay), keep_mapping());
        CHECK(waitpid(worker, NULL, 0) == worker);
    }
}

static void *keep_spawning(void *unused) {
    for (pid_t child;; wait(NULL)) posix_spawn(&child, "/bin/true", NULL, NULL, (char *[]){"true", NULL}, environ);
    return unused;
}

static void spawn_and_map(long nanoseconds) {
    for (int i = 0; i < 3; i++) start_thread(keep_spawning, NULL);
    char *memory = map(32 * MIB, 0);
    for (die_in(nanoseconds);;) mmap(memory, MIB, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
}

PROMISE(a_job_outlives_a_spawner_that_a_timer_kills_while_it_maps_memory) {
    for (double end = now() + SECONDS; now() < end;) {
        long delay = 1000000 + random() % 2000000;
        status_of(IN_CHILD(spawn_and_map(delay)));
    }
}

static char *replaced;

static int be_killed_while_replacing(void *nanoseconds) {
    for (die_in((long)nanoseconds);;) syscall(SYS_mmap, replaced, MIB, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
}

PROMISE(a_process_outlives_sharers_that_timers_kill_while_they_replace_its_memory) {
    static char stack[16 * PAGE];
    become_paged();
    replaced = map(MIB, 0);
    for (double end = now() + 2 * SECONDS; now() < end;) {
        fill(replaced, PAGE, 1);
        long delay = random() % 1500000;
        status_of(clone(be_killed_while_replacing, stack + sizeof stack, CLONE_VM | SIGCHLD, (void *)delay));
        CHECK(holds(replaced, PAGE, 1) || is_zero(replaced, PAGE));
    }
}

static char *moved;

static int be_killed_while_moving(void *nanoseconds) {
    for (die_in((long)nanoseconds);;) {
        syscall(SYS_mremap, replaced, MIB, MIB, MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP, moved);
        syscall(SYS_mremap, moved, MIB, MIB, MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP, replaced);
    }
}

PROMISE(a_process_outlives_sharers_that_timers_kill_while_they_move_its_pages) {
    static char stack[16 * PAGE];
    become_paged();
    replaced = map(MIB, 0), moved = map(MIB, 0);
    for (double end = now() + 2 * SECONDS; now() < end;) {
        fill(replaced, PAGE, 1), memset(moved, 0, PAGE);
        long delay = random() % 1500000;
        status_of(clone(be_killed_while_moving, stack + sizeof stack, CLONE_VM | SIGCHLD, (void *)delay));
        CHECK(holds(replaced, PAGE, 1) ? is_zero(moved, PAGE) : is_zero(replaced, PAGE) && holds(moved, PAGE, 1));
    }
}

// A seccomp filter starts a core dump with no stop.
static int crash_soon(void *microseconds) {
    usleep((long)microseconds);
    die_in((long)microseconds * 40);
    return syscall(SYS_getppid);
}

// The second kill, which cuts the core dump short, takes the mapping thread past its stop at its exit.
static int be_killed_twice(void *work) {
    static char stack[16 * PAGE];
    clone(crash_soon, stack + sizeof stack, CLONE_VM | CLONE_SIGHAND | CLONE_THREAD, (void *)(random() % 1500));
    return ((int (*)(void *))work)((void *)900000000);
}

static void forbid_getppid(void) {
    struct sock_filter rules[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_getppid, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    CHECK(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 && setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0}) == 0);
    CHECK(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, rules}) == 0);
}

PROMISE(a_process_outlives_sharers_that_are_killed_twice_while_they_replace_its_memory) {
    static char stack[16 * PAGE];
    become_paged(), forbid_getppid();
    replaced = map(MIB, 0);
    for (double end = now() + SECONDS; now() < end;) {
        fill(replaced, MIB, 1);
        status_of(clone(be_killed_twice, stack + sizeof stack, CLONE_VM | SIGCHLD, be_killed_while_replacing));
        CHECK(holds(replaced, MIB, 1) || is_zero(replaced, MIB));
    }
}

PROMISE(a_process_outlives_sharers_that_are_killed_twice_while_they_move_its_pages) {
    static char stack[16 * PAGE];
    become_paged(), forbid_getppid();
    replaced = map(MIB, 0), moved = map(MIB, 0);
    for (double end = now() + (on_rack() ? 60 : 0.5); now() < end;) {
        fill(replaced, MIB, 1), memset(moved, 0, MIB);
        status_of(clone(be_killed_twice, stack + sizeof stack, CLONE_VM | SIGCHLD, be_killed_while_moving));
        CHECK(holds(replaced, MIB, 1) ? is_zero(moved, MIB) : is_zero(replaced, MIB) && holds(moved, MIB, 1));
    }
}
