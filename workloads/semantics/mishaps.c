// Calls that fail halfway, race with another thread, or meet an unusual mapping.
#include "check.h"

#include <alloca.h>
#include <sys/prctl.h>
#include <sys/shm.h>
#include <sys/uio.h>

static long watched_bytes;

static void *keep_checking(void *start) {
    for (;;)
        for (long at = 0; at < watched_bytes; at += PAGE) CHECK(holds_at((char *)start + at, 8, 1, at));
}

PROMISE(a_file_that_is_mapped_again_in_place_never_shows_zeros) {
    int file = filled_file(watched_bytes = 4 * MIB, 1);
    char *a = mmap(NULL, 4 * MIB, READ_WRITE, MAP_PRIVATE, file, 0);
    start_thread(keep_checking, a);
    for (int round = 0; round < 100; round++)
        CHECK(mmap(a, 4 * MIB, READ_WRITE, MAP_PRIVATE | MAP_FIXED, file, 0) == a && holds(a, 4 * MIB, 1));
    // The kernel would choose this very hole for a mapping of that size.
    char *hole = map(4 * MIB, 0);
    CHECK(munmap(hole, 4 * MIB) == 0);
    CHECK(mmap(hole, 4 * MIB, READ_WRITE, MAP_PRIVATE | MAP_FIXED, file, 0) == hole && holds(hole, 4 * MIB, 1));
}

static char *attach_filled_segment(int *id) {
    char *a = shmat(*id = shmget(IPC_PRIVATE, MIB, 0600), NULL, 0);
    CHECK(a != MAP_FAILED && shmctl(*id, IPC_RMID, NULL) == 0);
    fill(a, MIB, 1);
    return a;
}

PROMISE(a_segment_that_is_attached_again_in_place_never_shows_zeros) {
    int id;
    char *a = attach_filled_segment(&id), *b = shmat(id, NULL, 0);
    watched_bytes = MIB;
    start_thread(keep_checking, b);
    for (int round = 0; round < 100; round++) {
        CHECK(shmat(id, b, SHM_REMAP) == b);
        CHECK(mremap(a, 0, MIB, MREMAP_MAYMOVE | MREMAP_FIXED, b) == b);
    }
}

PROMISE(every_view_of_a_segment_shows_its_data) {
    int id;
    char *a = attach_filled_segment(&id), *alias = mremap(a, 0, MIB, MREMAP_MAYMOVE);
    CHECK(alias != MAP_FAILED && holds(alias, MIB, 1));
    fill(alias, MIB, 2);
    CHECK(holds(a, MIB, 2));
    CHECK(mremap(alias, MIB, PAGE, 0) == alias && mremap(alias, PAGE, MIB, 0) == alias && holds(alias, MIB, 2));
    char *moved = mremap(alias, PAGE, MIB, MREMAP_MAYMOVE);
    CHECK(moved != MAP_FAILED && holds(moved, MIB, 2));
    CHECK(remap_file_pages(moved, PAGE, 0, 5, 0) == 0 && holds_at(moved, PAGE, 2, 5 * PAGE));
    CHECK(remap_file_pages(moved + PAGE, PAGE, 0, 0, 0) == 0 && holds(moved + PAGE, PAGE, 2));
    CHECK(shmdt(a) == 0);
    FAILS(msync(a + PAGE, PAGE, MS_ASYNC), ENOMEM);
}

// Filled and evicted, with a page of a file in the middle.
static char *map_around_a_file(void) {
    char *a = map(4 * MIB, 0);
    fill(a, 4 * MIB, 1);
    evict(a, 4 * MIB);
    CHECK(mmap(a + 2 * MIB, PAGE, PROT_READ, MAP_PRIVATE | MAP_FIXED, filled_file(PAGE, 2), 0) == a + 2 * MIB);
    return a;
}

static bool has_lost_its_lower_half(char *a) {
    return is_zero(a, 2 * MIB) && holds_at(a + 2 * MIB + PAGE, 2 * MIB - PAGE, 1, 2 * MIB + PAGE);
}

static void discard_up_to_a_locked_file(void) {
    char *a = map_around_a_file();
    CHECK(mlock(a + 2 * MIB, PAGE) == 0);
    FAILS(madvise(a, 4 * MIB, MADV_DONTNEED), EINVAL);
    CHECK(has_lost_its_lower_half(a));
}

PROMISE(a_discard_that_stops_halfway_revives_nothing) { discard_up_to_a_locked_file(); }

PROMISE(a_discard_that_stops_halfway_destroys_nothing_beyond) {
    CHECK(mlock(map(PAGE, 0), PAGE) == 0);
    discard_up_to_a_locked_file();
}

PROMISE(advice_about_forks_that_stops_halfway_holds_up_to_there) {
    char *a = map_around_a_file();
    FAILS(madvise(a, 4 * MIB, MADV_WIPEONFORK), EINVAL);
    CHECK(status_of(IN_CHILD(CHECK(has_lost_its_lower_half(a)))) == 0);
}

PROMISE(a_lock_that_stops_halfway_holds_up_to_there) {
    char *a = map(4 * MIB, 0);
    fill(a, 4 * MIB, 1);
    evict(a, 4 * MIB);
    CHECK(munmap(a + 3 * MIB, PAGE) == 0);
    FAILS(mlock(a + 2 * MIB, 2 * MIB), ENOMEM);
    FAILS(madvise(a, 4 * MIB, MADV_DONTNEED), EINVAL);
    CHECK(is_zero(a, 2 * MIB) && holds_at(a + 2 * MIB, MIB, 1, 2 * MIB));
    char *grown = mremap(a + 2 * MIB, MIB, 2 * MIB, MREMAP_MAYMOVE);
    CHECK(grown != MAP_FAILED && holds_at(grown, MIB, 1, 2 * MIB) && is_zero(grown + MIB, MIB));
}

PROMISE(a_locked_mapping_can_grow_and_stays_locked) {
    // This one is made while the process is still small.
    CHECK(mremap(map(PAGE, MAP_LOCKED), PAGE, 4 * MIB, MREMAP_MAYMOVE) != MAP_FAILED);
    char *a = map(MIB, 0);
    fill(a, MIB, 1);
    CHECK(mlock(a, MIB) == 0 && (a = mremap(a, MIB, 2 * MIB, MREMAP_MAYMOVE)) != MAP_FAILED);
    CHECK(holds(a, MIB, 1) && is_zero(a + MIB, MIB));
    fill(a, 2 * MIB, 2);
    churn();
    CHECK(resident_bytes(a, 2 * MIB) == 2 * MIB && holds(a, 2 * MIB, 2));
    FAILS(madvise(a + MIB, MIB, MADV_DONTNEED), EINVAL);
}

PROMISE(what_a_stack_has_grown_into_can_be_moved_and_replaced_untouched) {
    char *low = map(16 * MIB, 0), *top = low + 8 * MIB, *other = map(MIB, 0);
    fill(other, MIB, 1);
    evict(other, MIB);
    CHECK(munmap(low, 16 * MIB) == 0);
    CHECK(mmap(top, PAGE, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED | MAP_GROWSDOWN, -1, 0) == top);
    top[-4 * MIB] = 1;
    CHECK(mremap(top - 2 * MIB, MIB, MIB, MREMAP_MAYMOVE | MREMAP_FIXED, other) == other && is_zero(other, MIB));
}

// Gives the start of a mapping that is cut into as many as the process may have. `give_back` frees some.
static char *use_up_mappings(void) {
    enum { MOST = 1 << 17 };
    char *pages = mmap(NULL, MOST * PAGE, PROT_READ, MAP_PRIVATE, open("/proc/self/exe", O_RDONLY), 0);
    for (long page = 1; page < MOST && mprotect(pages + page * PAGE, PAGE, PROT_NONE) == 0;) page += 2;
    return pages;
}

static void give_back(char **pages, long count) {
    CHECK(munmap(*pages, count * PAGE) == 0);
    *pages += count * PAGE;
}

static void use_stack(long bytes) {
    char *own = alloca(bytes);
    fill(own, bytes, 1);
    usleep(300000);
    CHECK(holds(own, bytes, 1));
}

PROMISE(a_small_process_that_has_all_the_mappings_it_may_goes_on) {
    char *pages = use_up_mappings(), *heap = sbrk(0);
    use_stack(6 * MIB);
    char *a = mmap(NULL, 32 * MIB, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    CHECK(a != MAP_FAILED || errno == ENOMEM);
    CHECK(sbrk(32 * MIB) == heap || sbrk(0) == heap);
    give_back(&pages, 64);
    fill(a = map(32 * MIB, 0), 32 * MIB, 1);
    evict(a, 32 * MIB);
    CHECK(holds(a, 32 * MIB, 1));
}

// Whichever of these calls succeed, `a` must hold the same.
static void replace_by_the_same(char *a, int file, int segment, char *attached) {
    mmap(a + MIB, 2 * MIB, READ_WRITE, MAP_PRIVATE | MAP_FIXED, file, MIB);
    madvise(a + 4 * MIB, MIB, MADV_DONTFORK);
    madvise(a, 8 * MIB, MADV_DOFORK);
    mlock(a + 6 * MIB, 4 * PAGE);
    munlock(a, 8 * MIB);
    CHECK(holds(a, 8 * MIB, 1));
    char *views[] = {mmap(NULL, 2 * MIB, READ_WRITE, MAP_PRIVATE, file, 0), shmat(segment, NULL, 0),
                     mremap(attached, 0, MIB, MREMAP_MAYMOVE)};
    for (int i = 0; i < 3; i++) CHECK(views[i] == MAP_FAILED || holds(views[i], MIB, 1));
    for (int i = 0; i < 3; i++) CHECK(views[i] == MAP_FAILED || munmap(views[i], i ? MIB : 2 * MIB) == 0);
}

PROMISE(calls_that_meet_the_limit_on_mappings_lose_nothing) {
    int file = filled_file(8 * MIB, 1), segment;
    char *a = map(8 * MIB, 0), *attached = attach_filled_segment(&segment), *other = map(32 * MIB, 0);
    char *view = mmap(NULL, 8 * MIB, PROT_READ, MAP_PRIVATE, file, 0), *pages = use_up_mappings();
    fill(a, 8 * MIB, 1);
    for (long spare = 0; spare < 5; spare++, give_back(&pages, 1)) {
        fill(other, 20 * MIB, spare);
        CHECK(mprotect(view, 8 * MIB, READ_WRITE) == 0 && holds(view, MIB, 1));
        CHECK(status_of(IN_CHILD(replace_by_the_same(a, file, segment, attached); CHECK(holds(other, MIB, spare)))) == 0);
        replace_by_the_same(a, file, segment, attached);
    }
}

PROMISE(a_child_that_has_all_the_mappings_it_may_is_paged_after_a_remote_write) {
    char *a = map(32 * MIB, 0);
    CHECK(mprotect(a, 32 * MIB, READ_WRITE | PROT_EXEC) == 0);
    use_up_mappings();
    // `mmap` goes one further than calls that split a mapping.
    for (int i = 0; mmap(NULL, PAGE, i % 2 ? PROT_READ : PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED; i++) {}
    CHECK(status_of(IN_CHILD({
              struct iovec byte = {a, 1};
              CHECK(process_vm_writev(getpid(), &byte, 1, &byte, 1, 0) == 1);
              fill(a, 32 * MIB, 1);
              CHECK(holds(a, 32 * MIB, 1));
          })) == 0);
}

// The kernel pins the targets first, and then misses on the sources, which pushes the targets out of the cache.
PROMISE(a_remote_write_is_kept_whatever_the_protection_of_its_target) {
    enum { PARTS = 32, SOURCE = 32 * MIB, CALLS = SOURCE / PAGE / PARTS };
    int protections[] = {READ_WRITE, READ_WRITE | PROT_EXEC, PROT_WRITE, PROT_WRITE | PROT_EXEC};
    char *source = map(SOURCE, 0), *target = map(MIB, 0);
    fill(source, SOURCE, 1);
    for (long call = 0; call < 4 * CALLS; call++) {
        if (call % CALLS == 0) CHECK(mprotect(target, MIB, protections[call / CALLS]) == 0);
        struct iovec from[PARTS], to = {target, PARTS * PAGE};
        long offsets[PARTS];
        for (long part = 0; part < PARTS; part++) {
            offsets[part] = (call * PARTS + part) * 2654435761 % (SOURCE / PAGE) * PAGE;
            from[part] = (struct iovec){source + offsets[part], PAGE};
        }
        CHECK(process_vm_writev(getpid(), from, PARTS, &to, 1, 0) == PARTS * PAGE);
        for (long part = 0; part < PARTS; part++) CHECK(holds_at(target + part * PAGE, PAGE, 1, offsets[part]));
    }
}

enum { PINNED_PAGES = 32, PINNED_BYTES = PINNED_PAGES * PAGE, SOURCE_BYTES = 32 * MIB };
static char *volatile pinned, *volatile pinned_elsewhere;
static atomic_long calls_begun, calls_disturbed;

// Once the call has written to its first page, it has pinned them all.
static void *disturb_remote_writes(void *unused) {
    for (long call = 1;; calls_disturbed = call++) {
        while (calls_begun < call || is_zero(pinned, 8)) sched_yield();
        if (call % 2) {
            char *from = pinned;
            pinned = mremap(from, PINNED_BYTES, PINNED_BYTES, MREMAP_MAYMOVE | MREMAP_FIXED, pinned_elsewhere);
            CHECK(pinned == pinned_elsewhere);
        }
        CHECK(mprotect(pinned, PINNED_BYTES, PROT_READ) == 0);
    }
    return unused;
}

// Gathers from pages that are not cached, so that it takes a while.
static long write_slowly(pid_t target, char *to, char *source, long round, long offsets[PINNED_PAGES]) {
    struct iovec from[PINNED_PAGES];
    for (long part = 0; part < PINNED_PAGES; part++) {
        offsets[part] = (round * PINNED_PAGES + part) * 2654435761 % (SOURCE_BYTES / PAGE) * PAGE;
        from[part] = (struct iovec){source + offsets[part], PAGE};
    }
    return process_vm_writev(target, from, PINNED_PAGES, &(struct iovec){to, PINNED_BYTES}, 1, 0);
}

PROMISE(a_remote_write_is_kept_though_its_target_is_moved_or_made_read_only_meanwhile) {
    char *source = map(SOURCE_BYTES, 0);
    fill(source, SOURCE_BYTES, 1);
    start_thread(disturb_remote_writes, NULL);
    churn_for_ever();
    for (long call = 0; call < 600; call++) {
        pinned = map(PINNED_BYTES, 0), pinned_elsewhere = call % 2 ? NULL : map(PINNED_BYTES, 0);
        char *to = pinned;
        calls_begun++;
        long offsets[PINNED_PAGES], written = write_slowly(getpid(), to, source, call, offsets);
        CHECK(written > 0);
        while (calls_disturbed < calls_begun) sched_yield();
        for (long part = 0; part < written / PAGE; part++) CHECK(holds_at(pinned + part * PAGE, PAGE, 1, offsets[part]));
        CHECK(munmap(pinned, PINNED_BYTES) == 0);
        if (call % 50 == 0) show_progress();
    }
}

// A new program is small, and is handed to the pager when it first maps much.
PROMISE(a_remote_write_is_kept_though_its_target_outgrows_the_cache_meanwhile) {
    char *to = (char *)0x200000000000, *self[] = {"/proc/self/exe", (char *)__func__, "target", NULL};
    long offsets[PINNED_PAGES];
    if (argument) {
        prctl(PR_SET_PTRACER, getppid());
        CHECK(mmap(to, PINNED_BYTES, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == to);
        raise(SIGSTOP);
        while (is_zero(to, 8)) sched_yield();
        memset(map(32 * MIB, 0), 1, MIB);
        CHECK(read(STDIN_FILENO, offsets, sizeof offsets) == sizeof offsets);
        for (long part = 0; part < PINNED_PAGES; part++) CHECK(holds_at(to + part * PAGE, PAGE, 1, offsets[part]));
        return;
    }
    char *source = map(SOURCE_BYTES, 0);
    int ends[2];
    fill(source, SOURCE_BYTES, 1);
    CHECK(pipe(ends) == 0 && dup2(ends[0], STDIN_FILENO) == STDIN_FILENO);
    churn_for_ever();
    for (long round = 0; round < 15; round++) {
        pid_t target = IN_CHILD(execv(*self, self));
        CHECK(waitpid(target, NULL, WUNTRACED) == target && kill(target, SIGCONT) == 0);
        CHECK(write_slowly(target, to, source, round, offsets) == PINNED_BYTES);
        CHECK(write(ends[1], offsets, sizeof offsets) == sizeof offsets && status_of(target) == 0);
    }
}

PROMISE(a_memfd_can_be_sealed_where_a_writable_mapping_once_was) {
    int file = memfd_create("sealed", MFD_ALLOW_SEALING);
    char path[32];
    sprintf(path, "/proc/self/fd/%d", file);
    CHECK(ftruncate(file, MIB) == 0);
    char *a = mmap(NULL, MIB, READ_WRITE, MAP_SHARED, file, 0);
    FAILS(fcntl(file, F_ADD_SEALS, F_SEAL_WRITE), EBUSY);
    CHECK(mmap(a, MIB, PROT_READ, MAP_SHARED | MAP_FIXED, open(path, O_RDONLY), 0) == a);
    CHECK(fcntl(file, F_ADD_SEALS, F_SEAL_WRITE) == 0);
}

PROMISE(a_memfd_needs_a_name_that_can_be_read_and_is_short) {
    char *name = map(2 * PAGE, 0) + PAGE - 250;
    CHECK(munmap(name + 250, PAGE) == 0);
    FAILS(memfd_create(memset(name, 'x', 250), 0), EINVAL);
    FAILS(memfd_create(name + 1, 0), EFAULT);
    name[249] = 0;
    CHECK(memfd_create(name, 0) >= 0 && memfd_create(name + 249, 0) >= 0);
}

// The rack may refuse the reader for a moment.
PROMISE(another_process_reads_no_wrong_byte_while_a_file_mapping_becomes_paged) {
    int file = filled_file(4 * MIB, 1);
    volatile long *round = (long *)map(PAGE, MAP_SHARED);
    char *views = mmap(NULL, 40 * 4 * MIB, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    pid_t mapper = IN_CHILD(for (long i = 0; i < 40; i++) {
        char *a = mmap(views + i * 4 * MIB, 4 * MIB, PROT_READ, MAP_PRIVATE | MAP_FIXED, file, 0);
        CHECK(mprotect(a, MIB, READ_WRITE) == 0);
        fill(a, MIB, 2);
        *round = i + 1;
        CHECK(mprotect(a, MIB, PROT_READ) == 0 && mprotect(a, 4 * MIB, READ_WRITE) == 0);
        CHECK(holds(a, MIB, 2) && holds_at(a + MIB, 3 * MIB, 1, MIB));
    });
    int status;
    while (waitpid(mapper, &status, WNOHANG) == 0) {
        long word, at = rand() % (4 * MIB / PAGE) * PAGE;
        struct iovec local = {&word, 8}, remote = {views + (*round - 1) * 4 * MIB + at, 8};
        if (remote.iov_base >= (void *)views && process_vm_readv(mapper, &local, 1, &remote, 1, 0) == 8)
            CHECK(holds_at(&word, 8, at < MIB ? 2 : 1, at));
    }
    CHECK(status == 0);
}

PROMISE(a_file_mapping_moves_as_one_after_a_part_of_it_has_failed_to_grow) {
    churn();
    char *a = mmap(NULL, MIB, READ_WRITE, MAP_PRIVATE, filled_file(4 * MIB, 1), 0);
    FAILS(mremap(a + PAGE, PAGE, 3 * MIB, 0), ENOMEM);
    CHECK((a = mremap(a, MIB, 4 * MIB, MREMAP_MAYMOVE)) != MAP_FAILED && holds(a, 4 * MIB, 1));
}
