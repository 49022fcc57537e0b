// Calls that few programs make, and common ones under a hail of signals.
#include "check.h"

#include <sys/prctl.h>
#include <sys/time.h>

static void ignore(int signal) { (void)signal; }

static void tick_every(long microseconds) {
    CHECK(sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore, .sa_flags = SA_RESTART}, NULL) == 0);
    CHECK(setitimer(ITIMER_REAL, &(struct itimerval){{0, microseconds}, {0, microseconds}}, NULL) == 0);
}

// The kernel starts a fork again if a signal has come since its entry.
PROMISE(forks_and_mappings_get_done_under_a_fast_timer) {
    char *a = map(32 * MIB, 0);
    fill(a, 32 * MIB, 1);
    churn_for_ever();
    tick_every(250);
    for (long round = 0; round < 20; round++) {
        CHECK(status_of(IN_CHILD(CHECK(holds_at(a + round * MIB, MIB, 1, round * MIB)))) == 0);
        pid_t child = vfork();
        if (child == 0) _exit(!holds_at(a + round * MIB, MIB, 1, round * MIB));
        CHECK(status_of(child) == 0);
        char *b = map(MIB, MAP_SHARED);
        fill(b, MIB, round);
        CHECK(holds(b, MIB, round) && munmap(b, MIB) == 0);
    }
}

PROMISE(a_mapping_that_grows_down_is_paged_and_can_be_replaced) {
    char *low = map(64 * MIB, 0), *top = low + 63 * MIB;
    churn();
    CHECK(munmap(low, 64 * MIB) == 0);
    CHECK(mmap(top, MIB, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED | MAP_GROWSDOWN, -1, 0) == top);
    for (char *page = top - PAGE; page >= top - 4 * MIB; page -= PAGE) fill(page, PAGE, (top - page) / PAGE);
    evict(top - 4 * MIB, 4 * MIB);
    CHECK(madvise(top - 2 * MIB, MIB, MADV_DONTNEED) == 0 && is_zero(top - 2 * MIB, MIB));
    CHECK(status_of(IN_CHILD(CHECK(holds(top - 4 * MIB, PAGE, 4 * MIB / PAGE)))) == 0);
    CHECK(mmap(top - 4 * MIB, MIB, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == top - 4 * MIB);
    CHECK(is_zero(top - 4 * MIB, MIB) && holds(top - 3 * MIB, PAGE, 3 * MIB / PAGE));
}

PROMISE(shared_memory_can_be_aliased_moved_and_punched) {
    for (long bytes = 16 * PAGE; bytes <= 16 * MIB; bytes *= 16) {
        char *a = map(bytes, MAP_SHARED), *alias = mremap(a, 0, bytes, MREMAP_MAYMOVE);
        fill(a, bytes, 1);
        churn();
        CHECK(madvise(a, bytes, MADV_DONTNEED) == 0 && holds(alias, bytes, 1));
        FAILS(madvise(a, bytes, MADV_FREE), EINVAL);
        CHECK(madvise(alias, 2 * PAGE, MADV_REMOVE) == 0 && is_zero(a, 2 * PAGE));
        CHECK(remap_file_pages(alias, PAGE, 0, 5, 0) == 0 && holds_at(alias, PAGE, 1, 5 * PAGE));
        char *moved = mremap(a, bytes, bytes, MREMAP_MAYMOVE | MREMAP_FIXED, map(bytes, 0));
        churn();
        CHECK(msync(moved, bytes, MS_SYNC) == 0 && holds_at(moved + 2 * PAGE, bytes - 2 * PAGE, 1, 2 * PAGE));
    }
}

PROMISE(hints_change_no_byte) {
    int hints[] = {MADV_HUGEPAGE, 25 /* MADV_COLLAPSE */, MADV_PAGEOUT, MADV_COLD, MADV_WILLNEED, MADV_POPULATE_READ,
                   MADV_NOHUGEPAGE, MADV_DONTDUMP};
    char *both[] = {map(12 * MIB, 0), map(12 * MIB, MAP_SHARED)};
    churn_for_ever();
    for (int round = 0; round < 16; round++) {
        char *a = both[round % 2];
        fill(a, 12 * MIB, round);
        madvise(a, 12 * MIB, hints[round / 2]);
        CHECK(holds(a, 12 * MIB, round));
        show_progress();
    }
}

static pthread_mutex_t *inheriting;
static long *guarded;

static void *take_turns(void *unused) {
    for (int round = 0; round < 300; round++) {
        CHECK(pthread_mutex_lock(inheriting) == 0);
        long seen = *guarded;
        usleep(200);
        *guarded = seen + 1;
        CHECK(pthread_mutex_unlock(inheriting) == 0);
    }
    return unused;
}

PROMISE(priority_inheritance_works_while_forks_protect_its_word) {
    pthread_mutexattr_t kind;
    inheriting = (pthread_mutex_t *)map(MIB, 0), guarded = (long *)map(MIB, 0);
    pthread_mutexattr_init(&kind), pthread_mutexattr_setprotocol(&kind, PTHREAD_PRIO_INHERIT);
    pthread_mutex_init(inheriting, &kind);
    churn_for_ever();
    pthread_t threads[] = {start_thread(take_turns, NULL), start_thread(take_turns, NULL), start_thread(take_turns, NULL)};
    for (int i = 0; i < 3; i++)
        while (pthread_tryjoin_np(threads[i], NULL) != 0) CHECK(status_of(IN_CHILD()) == 0);
    CHECK(*guarded == 900);
}

static int store_and_remap(void *memory) {
    fill(memory, 24 * MIB, 2);
    return madvise(memory, MIB, MADV_DONTNEED);
}

PROMISE(clone_shares_or_copies_memory_whatever_else_it_shares) {
    int kinds[] = {CLONE_VM, CLONE_VM | CLONE_FILES | CLONE_VFORK, CLONE_VFORK, CLONE_FILES | CLONE_FS, CLONE_PIDFD};
    char *a = map(24 * MIB, 0), *stack = map(MIB, 0);
    for (int i = 0, pidfd; i < 5; i++) {
        fill(a, 24 * MIB, 1);
        CHECK(status_of(clone(store_and_remap, stack + MIB, kinds[i] | SIGCHLD, a, &pidfd)) == 0);
        CHECK(kinds[i] & CLONE_VM ? is_zero(a, MIB) && holds_at(a + MIB, 23 * MIB, 2, MIB) : holds(a, 24 * MIB, 1));
    }
}

PROMISE(a_private_view_of_shared_memory_keeps_its_own_stores) {
    int file = memfd_create("", 0), copy = memfd_create("", 0);
    CHECK(ftruncate(file, 32 * MIB) == 0);
    char *shared = mmap(NULL, 32 * MIB, READ_WRITE, MAP_SHARED, file, 0);
    fill(shared, 32 * MIB, 1);
    char *view = mmap(NULL, 32 * MIB, READ_WRITE, MAP_PRIVATE, file, 0);
    fill(view, 16 * MIB, 2);
    CHECK(write(copy, view, 32 * MIB) == 32 * MIB && pread(copy, shared, 8 * MIB, 0) == 8 * MIB);
    CHECK(holds(shared, 8 * MIB, 2) && holds_at(shared + 8 * MIB, 24 * MIB, 1, 8 * MIB));
    // The kernel holds a page of the file while it faults on the view, which is read from that file.
    CHECK(pwrite(file, view + 16 * MIB, 16 * MIB, 16 * MIB) == 16 * MIB);
    CHECK(holds(view, 16 * MIB, 2) && holds_at(shared + 16 * MIB, 16 * MIB, 1, 16 * MIB));
}

PROMISE(a_file_can_be_written_and_read_through_its_own_private_mapping) {
    int file = filled_file(32 * MIB, 1);
    char *view = mmap(NULL, 32 * MIB, READ_WRITE, MAP_PRIVATE, file, 0);
    fill(view, MIB, 2);
    CHECK(pwrite(file, view, 32 * MIB, 0) == 32 * MIB);
    CHECK(madvise(view, 32 * MIB, MADV_DONTNEED) == 0 && pread(file, view, 32 * MIB, 0) == 32 * MIB);
    CHECK(holds(view, MIB, 2) && holds_at(view + MIB, 31 * MIB, 1, MIB));
}

PROMISE(a_file_mapping_is_paged_as_it_is_moved_and_grown) {
    char *a = mmap(NULL, 8 * MIB, READ_WRITE, MAP_PRIVATE, filled_file(40 * MIB, 1), 0);
    fill(a, 4 * MIB, 2);
    evict(a, 4 * MIB);
    a = mremap(a, 8 * MIB, 40 * MIB, MREMAP_MAYMOVE);
    CHECK(holds(a, 4 * MIB, 2) && holds_at(a + 4 * MIB, 36 * MIB, 1, 4 * MIB));

    char *small = mmap(NULL, PAGE, READ_WRITE, MAP_PRIVATE, filled_file(40 * MIB, 1), 0);
    fill(small, PAGE, 2);
    small = mremap(small, PAGE, 40 * MIB, MREMAP_MAYMOVE);
    fill(small + PAGE, 36 * MIB, 3);
    CHECK(!on_rack() || resident_bytes(small, 40 * MIB) < 16 * MIB);
    CHECK(holds(small, PAGE, 2) && holds(small + PAGE, 36 * MIB, 3) && holds_at(small + 37 * MIB, 3 * MIB, 1, 37 * MIB));
}

PROMISE(a_process_that_hardens_itself_is_paged_all_the_same) {
    // PR_SET_MDWE, which older kernels lack.
    prctl(65, 1, 0, 0, 0);
    CHECK(prctl(PR_SET_DUMPABLE, 0) == 0 && prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0) == 0 && setsid() != 0);
    CHECK(geteuid() != 0 || (chroot("/tmp") == 0 && setuid(65534) == 0) || errno == EPERM);
    syscall(SYS_close_range, 3, ~0U, 0);
    char *a = map(40 * MIB, 0), *b = map(24 * MIB, MAP_SHARED);
    fill(a, 40 * MIB, 1);
    CHECK(status_of(IN_CHILD(CHECK(holds(a, 40 * MIB, 1)); fill(b, 24 * MIB, 2))) == 0 && holds(b, 24 * MIB, 2));
}

PROMISE(a_reservation_made_of_pieces_moves_as_one) {
    char *a = mmap(NULL, 32 * MIB, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    for (long at = 0; at < 32 * MIB; at += MIB) {
        CHECK(mmap(a + at, MIB, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == a + at);
        fill(a + at, MIB, at / MIB);
    }
    CHECK((a = mremap(a, 32 * MIB, 64 * MIB, MREMAP_MAYMOVE)) != MAP_FAILED);
    for (long at = 0; at < 32 * MIB; at += MIB) CHECK(holds(a + at, MIB, at / MIB));
}

PROMISE(moving_two_mappings_at_once_spares_what_lies_under_the_hole_between_them) {
    char *a = map(3 * MIB, 0), *two = mmap(NULL, 3 * MIB, PROT_READ, MAP_SHARED, filled_file(3 * MIB, 2), 0);
    fill(a, 3 * MIB, 1);
    evict(a, 3 * MIB);
    CHECK(munmap(two + MIB, MIB) == 0);
    // Before Linux 6.17 this fails.
    if (mremap(two, 3 * MIB, 3 * MIB, MREMAP_MAYMOVE | MREMAP_FIXED, a) == a)
        CHECK(holds(a, MIB, 2) && holds_at(a + MIB, MIB, 1, MIB) && holds_at(a + 2 * MIB, MIB, 2, 2 * MIB));
}
