// Promises of ptrace(2) for debuggers. They hold on plain Linux too, for a user other than root.
#define _GNU_SOURCE
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <unistd.h>

static volatile long *shared;

static void count(void) {
    for (;;) shared[0]++, usleep(100);
}

static void await_progress(void) {
    for (long seen = shared[0]; shared[0] == seen;) usleep(1000);
}

// The process is no child of ours, so the kernel itself tells us nothing of it.
static int start_stranger(void (*prepare)(void)) {
    shared[1] = shared[2] = 0;
    int child = fork();
    if (!child) {
        if (fork()) _exit(0);
        prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);
        if (prepare) prepare();
        shared[1] = getpid();
        count();
    }
    assert(waitpid(child, 0, 0) == child);
    while (!shared[1]) usleep(1000);
    return shared[1];
}

static int status_of(int pid) {
    int status;
    assert(waitpid(pid, &status, __WALL) == pid);
    return status;
}

static void hold(int pid) {
    assert(!ptrace(PTRACE_ATTACH, pid, 0, 0) && status_of(pid) == (SIGSTOP << 8 | 0x7f));
}

static void a_held_thread_runs_only_when_it_is_let_go(void) {
    struct user_regs_struct registers;
    int pid = start_stranger(0);
    assert(!ptrace(PTRACE_SEIZE, pid, 0, 0) && waitpid(-1, 0, __WALL | WNOHANG) == 0);
    assert(ptrace(PTRACE_GETREGS, pid, 0, &registers) && errno == ESRCH);
    assert(ptrace(PTRACE_ATTACH, pid, 0, 0) && errno == EPERM);
    for (int round = 0; round < 20; round++) {
        assert(!ptrace(PTRACE_INTERRUPT, pid, 0, 0));
        assert(status_of(pid) >> 8 == (SIGTRAP | PTRACE_EVENT_STOP << 8));
        long seen = shared[0];
        assert(!ptrace(PTRACE_GETREGS, pid, 0, &registers) && registers.cs == 0x33);
        usleep(2000);
        assert(shared[0] == seen && ptrace(PTRACE_PEEKDATA, pid, shared, 0) == seen);
        assert(!ptrace(PTRACE_CONT, pid, 0, 0));
        await_progress();
    }
    kill(pid, SIGKILL);
    assert(status_of(pid) == SIGKILL && waitpid(-1, 0, __WALL) == -1 && errno == ECHILD);
}

static void note_signal(int signal) { shared[2] += signal; }
static void catch_signals(void) { signal(SIGUSR1, note_signal), signal(SIGUSR2, note_signal); }

static void a_debugger_decides_which_signal_is_taken(void) {
    int pid = start_stranger(catch_signals);
    assert(!ptrace(PTRACE_SEIZE, pid, 0, 0));
    for (long verdict = 0; verdict <= SIGUSR2; verdict += SIGUSR2) {
        kill(pid, SIGUSR1);
        assert(status_of(pid) == (SIGUSR1 << 8 | 0x7f) && !ptrace(PTRACE_CONT, pid, 0, verdict));
        await_progress();
        assert(shared[2] == verdict);
    }
    kill(pid, SIGKILL);
    status_of(pid);
}

static void a_debuggers_end_lets_its_tracees_go(void) {
    int pid = start_stranger(0), debugger = fork();
    if (!debugger) hold(pid), raise(SIGKILL);
    assert(status_of(debugger) == SIGKILL);
    await_progress();
    kill(pid, SIGKILL);
}

static void a_child_that_is_held_at_a_signal_can_be_killed(void) {
    int child = fork();
    if (!child) assert(!ptrace(PTRACE_TRACEME, 0, 0, 0)), raise(SIGSTOP), _exit(0);
    assert(status_of(child) == (SIGSTOP << 8 | 0x7f) && !ptrace(PTRACE_SETOPTIONS, child, 0, PTRACE_O_EXITKILL));
    assert(!kill(child, SIGKILL) && status_of(child) == SIGKILL);
}

static void hide(void) { prctl(PR_SET_DUMPABLE, 0); }

static void *attach_to_own_process(void *unused) {
    assert(ptrace(PTRACE_ATTACH, getpid(), 0, 0) && errno == EPERM);
    return unused;
}

static void what_linux_forbids_is_refused(void) {
    int pid = start_stranger(hide);
    assert(ptrace(PTRACE_ATTACH, pid, 0, 0) && errno == EPERM && ptrace(PTRACE_SEIZE, pid, 0, 0) && errno == EPERM);
    assert(ptrace(PTRACE_PEEKDATA, pid, shared, 0) == -1 && errno == ESRCH);
    assert(ptrace(PTRACE_ATTACH, 1, 0, 0) && errno == EPERM);
    kill(pid, SIGKILL);
    pthread_t thread;
    pthread_create(&thread, 0, attach_to_own_process, 0), pthread_join(thread, 0);
}

static void a_parent_that_already_waits_hears_of_its_traced_child(void) {
    int child = fork();
    if (!child) usleep(20000), assert(!ptrace(PTRACE_TRACEME, 0, 0, 0)), execl("/bin/false", "false", NULL);
    assert(status_of(child) == (SIGTRAP << 8 | 0x7f) && !ptrace(PTRACE_CONT, child, 0, 0));
    assert(status_of(child) == 1 << 8);
}

enum { WORDS = 96 << 17 };

static void fill(void) {
    long *heap = malloc(WORDS * sizeof(long));
    for (long at = 0; at < WORDS; at++) heap[at] = at * 0x9e3779b97f4a7c15;
    shared[3] = (long)heap;
}

static void evicted_pages_can_be_read(void) {
    int pid = start_stranger(fill);
    hold(pid);
    for (long at = 0; at < WORDS; at += WORDS / 100)
        assert(ptrace(PTRACE_PEEKDATA, pid, (long *)shared[3] + at, 0) == (long)(at * 0x9e3779b97f4a7c15));
    assert(!ptrace(PTRACE_DETACH, pid, 0, 0));
    await_progress();
    kill(pid, SIGKILL);
}

static void a_write_to_an_evicted_page_outlasts_its_next_eviction(void) {
    int child = fork();
    if (!child) {
        fill(), assert(!ptrace(PTRACE_TRACEME, 0, 0, 0)), raise(SIGSTOP);
        for (int pass = 0; pass < 2; pass++)
            for (long at = 0; at < WORDS; at++)
                assert(((volatile long *)shared[3])[at] == (at % (WORDS / 100) ? at * 0x9e3779b97f4a7c15 : ~at));
        _exit(0);
    }
    assert(status_of(child) == (SIGSTOP << 8 | 0x7f));
    for (long at = 0; at < WORDS; at += WORDS / 100) assert(!ptrace(PTRACE_POKEDATA, child, (long *)shared[3] + at, ~at));
    assert(!ptrace(PTRACE_CONT, child, 0, 0) && status_of(child) == 0);
}

static struct user_regs_struct registers_after(int request, int pid) {
    struct user_regs_struct registers;
    assert(!ptrace(request, pid, 0, 0) && status_of(pid) == (SIGTRAP << 8 | 0x7f));
    assert(!ptrace(PTRACE_GETREGS, pid, 0, &registers));
    return registers;
}

// For each of these the supervisor makes other calls, or none.
static void only_the_programs_own_calls_are_seen(void) {
    int child = fork();
    if (!child) {
        char room[256];
        assert(!ptrace(PTRACE_TRACEME, 0, 0, 0));
        asm volatile("int3");
        syscall(SYS_mmap, 0, 64L << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        syscall(SYS_open, "/tmp", O_PATH);
        syscall(SYS_sysinfo, room);
        syscall(SYS_sched_setaffinity, 0, 0, 0);
        _exit(0);
    }
    assert(status_of(child) == (SIGTRAP << 8 | 0x7f));
    long numbers[] = {SYS_mmap, SYS_open, SYS_sysinfo, SYS_sched_setaffinity};
    for (int at = 0; at < 4; at++) {
        struct user_regs_struct entry = registers_after(PTRACE_SYSCALL, child), end = registers_after(PTRACE_SYSCALL, child);
        assert(entry.orig_rax == numbers[at] && end.orig_rax == numbers[at] && entry.rip == end.rip && entry.rsi == end.rsi);
        assert(entry.rax == -ENOSYS && (at == 3 ? end.rax == -EINVAL : (long)end.rax >= 0));
    }
    assert(!ptrace(PTRACE_CONT, child, 0, 0) && status_of(child) == 0);
}

static void a_step_is_one_instruction_even_if_that_is_a_call(void) {
    int child = fork();
    if (!child) {
        long result = SYS_sched_setaffinity;
        assert(!ptrace(PTRACE_TRACEME, 0, 0, 0));
        asm volatile("int3; nop; syscall; nop" : "+a"(result) : "D"(0), "S"(0), "d"(0) : "rcx", "r11");
        _exit(result);
    }
    assert(status_of(child) == (SIGTRAP << 8 | 0x7f));
    long start = registers_after(PTRACE_SINGLESTEP, child).rip;
    assert(registers_after(PTRACE_SINGLESTEP, child).rip == start + 2);
    struct user_regs_struct last = registers_after(PTRACE_SINGLESTEP, child);
    assert(last.rip == start + 3 && last.rax == -EINVAL);
    last.rax = 7;
    assert(!ptrace(PTRACE_SETREGS, child, 0, &last) && !ptrace(PTRACE_CONT, child, 0, 0) && status_of(child) == 7 << 8);
}

// Keeps a process held while the file `holding` is there.
static void hold_for_the_test(void) {
    int pid = start_stranger(0);
    hold(pid);
    // This second hold is at a signal, and not at a pause.
    assert(!kill(pid, SIGUSR1) && !ptrace(PTRACE_CONT, pid, 0, 0) && status_of(pid) == (SIGUSR1 << 8 | 0x7f));
    long seen = shared[0];
    fclose(fopen("holding", "w"));
    while (!access("holding", F_OK)) usleep(10000);
    assert(shared[0] == seen && !ptrace(PTRACE_DETACH, pid, 0, 0));
    await_progress();
    kill(pid, SIGKILL);
}

int main(int words, char **unused) {
    shared = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (words > 1) return hold_for_the_test(), 0;
    a_held_thread_runs_only_when_it_is_let_go();
    a_debugger_decides_which_signal_is_taken();
    a_debuggers_end_lets_its_tracees_go();
    a_child_that_is_held_at_a_signal_can_be_killed();
    what_linux_forbids_is_refused();
    a_parent_that_already_waits_hears_of_its_traced_child();
    evicted_pages_can_be_read();
    a_write_to_an_evicted_page_outlasts_its_next_eviction();
    only_the_programs_own_calls_are_seen();
    a_step_is_one_instruction_even_if_that_is_a_call();
    puts("all hold");
}
