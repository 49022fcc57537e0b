// A program's own seccomp filter decides as on Linux, though the supervisor has one too.
#include "check.h"

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/sysinfo.h>

#define LOAD(offset) BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offset)
#define CALCULATE(operation, operand) BPF_STMT(BPF_ALU | (operation), operand)

// The call gets the action that `...` leaves in the accumulator, and any other is allowed.
#define FILTER(flags, call, ...)                                                                             \
    do {                                                                                                     \
        struct sock_filter code[] = {LOAD(0), BPF_JUMP(BPF_JMP | BPF_JEQ, call, 1, 0), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW), \
                                     __VA_ARGS__, BPF_STMT(BPF_RET | BPF_A, 0)};                             \
        CHECK(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);                                                  \
        CHECK(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &(struct sock_fprog){sizeof code / sizeof *code, code}) == 0); \
    } while (0)
#define ALWAYS(call, action) FILTER(0, call, BPF_STMT(BPF_LD | BPF_IMM, action))

static void *expect_refusal(void *filter_is_in_place) {
    while (!*(atomic_bool *)filter_is_in_place) usleep(100);
    FAILS(syscall(SYS_munlockall), ENOSYS);
    return NULL;
}

// The supervisor traps `munlockall` too, but not `getppid`.
PROMISE(a_call_that_a_programs_own_filter_sends_to_a_tracer_is_refused) {
    atomic_bool filter_is_in_place = false;
    pthread_t thread = start_thread(expect_refusal, &filter_is_in_place);
    FILTER(SECCOMP_FILTER_FLAG_TSYNC, SYS_munlockall, BPF_STMT(BPF_LD | BPF_IMM, SECCOMP_RET_TRACE));
    filter_is_in_place = true;
    CHECK(pthread_join(thread, NULL) == 0);
    ALWAYS(SYS_getppid, SECCOMP_RET_TRACE | 7);
    FAILS(syscall(SYS_getppid), ENOSYS);
    CHECK(status_of(IN_CHILD(FAILS(syscall(SYS_getppid), ENOSYS); expect_refusal(&filter_is_in_place); churn())) == 0);
    CHECK(status_of(IN_CHILD(ALWAYS(SYS_exit_group, SECCOMP_RET_TRACE); syscall(SYS_exit_group, 1), syscall(SYS_exit, 2))) == 2 << 8);
    churn();
}

PROMISE(a_programs_own_filter_may_give_a_tracer_any_data) {
    FILTER(0, SYS_getppid, LOAD(16), CALCULATE(BPF_OR, SECCOMP_RET_TRACE));
    // It traps a call if the high half of its second argument is 5, by way of every kind of instruction.
    FILTER(0, SYS_munlockall, LOAD(28), CALCULATE(BPF_MUL, 6), CALCULATE(BPF_DIV, 3), CALCULATE(BPF_LSH, 2), CALCULATE(BPF_RSH, 1),
           CALCULATE(BPF_NEG, 0), BPF_STMT(BPF_LDX | BPF_W | BPF_LEN, 0), CALCULATE(BPF_ADD | BPF_X, 0), CALCULATE(BPF_SUB, 4),
           CALCULATE(BPF_XOR, 1), BPF_STMT(BPF_ST, 3), BPF_STMT(BPF_LDX | BPF_MEM, 3), BPF_STMT(BPF_STX, 4), BPF_STMT(BPF_LD | BPF_MEM, 4),
           BPF_JUMP(BPF_JMP | BPF_JGE, 41, 0, 3), BPF_JUMP(BPF_JMP | BPF_JGT, 41, 2, 0), BPF_JUMP(BPF_JMP | BPF_JSET, 1, 0, 1),
           BPF_STMT(BPF_JMP | BPF_JA, 1), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW), LOAD(16), CALCULATE(BPF_AND, 0xffff),
           CALCULATE(BPF_OR, SECCOMP_RET_TRACE), BPF_STMT(BPF_MISC | BPF_TAX, 0), LOAD(0), BPF_STMT(BPF_MISC | BPF_TXA, 0));
    for (long data = 0; data <= SECCOMP_RET_DATA; data++) {
        FAILS(syscall(SYS_getppid, data), ENOSYS);
        FAILS(syscall(SYS_munlockall, data, 5L << 32), ENOSYS);
    }
    CHECK(syscall(SYS_munlockall, 0, 4L << 32) == 0 && syscall(SYS_munlockall, 0, 6L << 32) == 0);
}

static volatile sig_atomic_t caught;

static void note(int signal) { caught = signal; }

PROMISE(the_other_actions_of_a_programs_own_filter_hold_for_supervised_calls) {
    struct sysinfo machine = {0};
    CHECK(setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0}) == 0 && signal(SIGSYS, note) != SIG_ERR);
    CHECK(status_of(IN_CHILD(ALWAYS(SYS_sysinfo, SECCOMP_RET_ERRNO | EDOM); FAILS(sysinfo(&machine), EDOM))) == 0);
    CHECK(status_of(IN_CHILD(ALWAYS(SYS_sysinfo, SECCOMP_RET_USER_NOTIF); FAILS(sysinfo(&machine), ENOSYS))) == 0);
    CHECK(status_of(IN_CHILD(ALWAYS(SYS_sysinfo, SECCOMP_RET_TRAP); sysinfo(&machine); CHECK(caught == SIGSYS && !machine.totalram))) == 0);
    CHECK(WTERMSIG(status_of(IN_CHILD(ALWAYS(SYS_sysinfo, SECCOMP_RET_KILL_PROCESS); sysinfo(&machine)))) == SIGSYS);
    ALWAYS(SYS_sysinfo, SECCOMP_RET_LOG);
    CHECK(sysinfo(&machine) == 0 && (!on_rack() || machine.totalram * machine.mem_unit == GIB));
}
