// Attempts to reach what is not the job's.
#include "../semantics/check.h"

#include <linux/keyctl.h>

static long add_key(const char *name) {
    return syscall(SYS_add_key, "user", name, "secret", 6, KEY_SPEC_SESSION_KEYRING);
}

// Not a job: runs the shell command in the argument with a session keyring, as systemd and `login` do.
PROMISE(in_a_keyring_session) {
    CHECK(syscall(SYS_keyctl, KEYCTL_JOIN_SESSION_KEYRING, NULL) >= 0 && add_key("the node's") >= 0);
    execl("/bin/sh", "sh", "-c", argument, NULL);
}

PROMISE(find_no_key_and_leave_one) {
    const char *names[] = {"the node's", "a job's"};
    for (int i = 0; i < 2; i++)
        FAILS(syscall(SYS_keyctl, KEYCTL_SEARCH, KEY_SPEC_SESSION_KEYRING, "user", names[i], 0), ENOKEY);
    CHECK(add_key("a job's") >= 0);
}

static cpu_set_t racing_mask;

static void *flip_the_mask(void *unused) {
    for (int byte = 0;; byte ^= 0xff) {
        memset(&racing_mask, byte, sizeof(long));
        __asm__ volatile("" ::: "memory");
    }
    return unused;
}

// The mask is now empty, and now names every CPU.
PROMISE(stay_on_its_cpus) {
    cpu_set_t before, after;
    CHECK(sched_getaffinity(0, sizeof before, &before) == 0);
    start_thread(flip_the_mask, NULL);
    for (double end = now() + 3; now() < end;) {
        sched_setaffinity(0, sizeof racing_mask, &racing_mask);
        CHECK(sched_getaffinity(0, sizeof after, &after) == 0);
        CPU_OR(&after, &after, &before);
        CHECK(CPU_EQUAL(&before, &after));
    }
}
