// Private memory, and the calls that reshape it.
#include "check.h"

#include <alloca.h>
#include <setjmp.h>
#include <sys/sysinfo.h>

static void survives_eviction(void *start, long bytes) {
    fill(start, bytes, 1);
    // The first and last pages may share a page with something that is in use.
    evict((char *)start + 16 * PAGE, bytes - 32 * PAGE);
    CHECK(holds(start, bytes, 1));
}

static void *on_this_stack(void *bytes) {
    survives_eviction(alloca((long)bytes), (long)bytes);
    return NULL;
}

PROMISE(heap_mappings_and_stacks_are_all_paged) {
    survives_eviction(sbrk(20 * MIB), 20 * MIB);
    survives_eviction(map(20 * MIB, 0), 20 * MIB);
    int zero = open("/dev/zero", O_RDONLY);
    survives_eviction(mmap(NULL, 4 * MIB, READ_WRITE, MAP_PRIVATE, zero, 0), 4 * MIB);
    on_this_stack((void *)(6 * MIB));
    pthread_join(start_thread(on_this_stack, (void *)(6 * MIB)), NULL);
}

static long descend(long depth) {
    volatile char frame[PAGE];
    frame[0] = 1;
    return depth == 0 ? 0 : descend(depth - 1) + frame[0];
}

PROMISE(the_main_stack_grows_to_its_limit_and_no_further) {
    struct rlimit limit = {8 * MIB, RLIM_INFINITY}, no_core = {0, 0};
    CHECK(setrlimit(RLIMIT_STACK, &limit) == 0 && setrlimit(RLIMIT_CORE, &no_core) == 0);
    churn();
    CHECK(descend(7 * MIB / PAGE) == 7 * MIB / PAGE);
    CHECK(WTERMSIG(status_of(IN_CHILD(descend(9 * MIB / PAGE)))) == SIGSEGV);
    limit.rlim_cur = 64 * MIB;
    CHECK(setrlimit(RLIMIT_STACK, &limit) == 0);
    on_this_stack((void *)(48 * MIB));
}

PROMISE(replaced_and_unmapped_pages_never_come_back) {
    char *a = map(8 * MIB, 0);
    fill(a, 8 * MIB, 1);
    evict(a, 8 * MIB);
    CHECK(mmap(a + MIB, MIB, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == a + MIB);
    CHECK(munmap(a + 3 * MIB, MIB) == 0);
    CHECK(mmap(a + 3 * MIB, MIB, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0) == a + 3 * MIB);
    CHECK(mmap(a + 5 * MIB, MIB, PROT_READ, MAP_PRIVATE | MAP_FIXED, filled_file(MIB, 2), 0) == a + 5 * MIB);
    FAILS(mmap(a, MIB, PROT_READ, MAP_PRIVATE | MAP_FIXED, 999, 0), EBADF);
    FAILS(munmap(a + 1, MIB), EINVAL);
    churn();
    CHECK(is_zero(a + MIB, MIB) && is_zero(a + 3 * MIB, MIB) && holds(a + 5 * MIB, MIB, 2));
    for (long at = 0; at < 8 * MIB; at += 2 * MIB) CHECK(holds_at(a + at, MIB, 1, at));

    char *heap = sbrk(8 * MIB);
    fill(heap, 8 * MIB, 3);
    evict(heap + PAGE, 7 * MIB);
    CHECK(sbrk(-4 * MIB) != (void *)-1 && sbrk(4 * MIB) != (void *)-1);
    CHECK(holds(heap, 4 * MIB, 3) && is_zero(heap + 4 * MIB + PAGE, 4 * MIB - PAGE));
}

PROMISE(mremap_carries_evicted_pages_along) {
    char *a = map(8 * MIB, 0), *onto = map(32 * MIB, 0);
    fill(a, 8 * MIB, 1);
    fill(onto, 32 * MIB, 2);
    evict(a, 8 * MIB);
    CHECK(mremap(a, 8 * MIB, 12 * MIB, MREMAP_MAYMOVE | MREMAP_FIXED, onto) == onto);
    CHECK(holds(onto, 8 * MIB, 1) && is_zero(onto + 8 * MIB, 4 * MIB));
    CHECK(holds_at(onto + 12 * MIB, 20 * MIB, 2, 12 * MIB));

    evict(onto, 12 * MIB);
    CHECK(mremap(onto, 12 * MIB, 4 * MIB, 0) == onto && mremap(onto, 4 * MIB, 8 * MIB, 0) == onto);
    CHECK(is_zero(onto + 4 * MIB, 4 * MIB));
    FAILS(mremap(onto, 8 * MIB, 16 * MIB, 0), ENOMEM);
    char *grown = mremap(onto, 8 * MIB, 64 * MIB, MREMAP_MAYMOVE);
    char *last = mremap(grown, 64 * MIB, 64 * MIB, MREMAP_MAYMOVE | MREMAP_DONTUNMAP, NULL);
    CHECK(last != MAP_FAILED && holds(last, 4 * MIB, 1) && is_zero(grown, 8 * MIB));
}

PROMISE(advice_drops_exactly_what_it_names) {
    char *a = map(8 * MIB, 0);
    fill(a, 8 * MIB, 1);
    evict(a, 8 * MIB);
    CHECK(madvise(a + MIB, MIB, MADV_DONTNEED) == 0 && munmap(a + 4 * MIB, MIB) == 0);
    FAILS(madvise(a + 3 * MIB, 3 * MIB, MADV_DONTNEED), ENOMEM);
    CHECK(madvise(a + 6 * MIB, MIB, MADV_FREE) == 0);
    fill(a + 6 * MIB, MIB, 2);
    CHECK(madvise(a, MIB, MADV_POPULATE_WRITE) == 0 && madvise(a, MIB, MADV_PAGEOUT) == 0);
    madvise(a, 4 * MIB, MADV_HUGEPAGE);
    CHECK(is_zero(a + MIB, MIB) && is_zero(a + 3 * MIB, MIB) && is_zero(a + 5 * MIB, MIB));
    CHECK(holds(a, MIB, 1) && holds_at(a + 2 * MIB, MIB, 1, 2 * MIB) && holds_at(a + 7 * MIB, MIB, 1, 7 * MIB));
    evict(a + 6 * MIB, MIB);
    CHECK(holds(a + 6 * MIB, MIB, 2));
}

PROMISE(protected_pages_and_generated_code_survive_eviction) {
    char *a = map(4 * MIB, 0), *code = map(PAGE, 0);
    fill(a, 4 * MIB, 1);
    CHECK(mprotect(a, MIB, PROT_NONE) == 0 && mprotect(a + MIB, MIB, PROT_READ) == 0);
    evict(a, 4 * MIB);
    CHECK(holds_at(a + MIB, 3 * MIB, 1, MIB));
    CHECK(WIFSIGNALED(status_of(IN_CHILD(setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0}); a[MIB] = 1))));
    CHECK(mprotect(a, MIB, PROT_READ) == 0 && holds(a, MIB, 1));
    for (char answer = 1; answer < 3; answer++) {
        CHECK(mprotect(code, PAGE, READ_WRITE) == 0);
        memcpy(code, (char[]){0xb8, answer, 0, 0, 0, 0xc3}, 6); // mov eax, answer; ret
        CHECK(mprotect(code, PAGE, PROT_READ | PROT_EXEC) == 0);
        evict(code, PAGE);
        CHECK(((int (*)(void))code)() == answer);
    }
}

PROMISE(a_large_private_file_mapping_is_paged_and_leaves_its_file_alone) {
    int file = filled_file(12 * MIB, 1);
    char *a = mmap(NULL, 8 * MIB, READ_WRITE, MAP_PRIVATE, file, MIB);
    fill(a + 2 * MIB, 4 * MIB, 2);
    evict(a, 8 * MIB);
    a = mremap(a, 8 * MIB, 10 * MIB, MREMAP_MAYMOVE);
    CHECK(holds_at(a, 2 * MIB, 1, MIB) && holds(a + 2 * MIB, 4 * MIB, 2) && holds_at(a + 6 * MIB, 4 * MIB, 1, 7 * MIB));
    FAILS(madvise(a, MIB, MADV_FREE), EINVAL);
    CHECK(madvise(a, 10 * MIB, MADV_DONTNEED) == 0 && holds_at(a, 10 * MIB, 1, MIB));
    CHECK(holds(mmap(NULL, 12 * MIB, PROT_READ, MAP_SHARED, file, 0), 12 * MIB, 1));
}

static sigjmp_buf after_bus_error;
static siginfo_t bus_error;

static void note_bus_error(int signal, siginfo_t *information, void *context) {
    bus_error = *information;
    siglongjmp(after_bus_error, 1);
}

static bool is_bus_error(volatile char *address) {
    sigaction(SIGBUS, &(struct sigaction){.sa_sigaction = note_bus_error, .sa_flags = SA_SIGINFO}, NULL);
    bool is_caught = sigsetjmp(after_bus_error, 1) != 0;
    if (!is_caught) (void)*address;
    signal(SIGBUS, SIG_DFL);
    return is_caught && bus_error.si_code == BUS_ADRERR && bus_error.si_addr == address;
}

PROMISE(a_private_mapping_ends_where_its_file_does) {
    int file = filled_file(3 * MIB + 8, 1), ends[2];
    char *a = mmap(NULL, 12 * MIB, READ_WRITE, MAP_PRIVATE, file, 0), *past = a + 3 * MIB + PAGE;
    CHECK(holds(a, 3 * MIB + 8, 1) && is_zero(a + 3 * MIB + 8, PAGE - 8));
    CHECK(is_bus_error(past) && is_bus_error(past + 1) && is_bus_error(a + 11 * MIB));
    CHECK(pipe(ends) == 0);
    FAILS(write(ends[1], past + PAGE, 1), EFAULT);
    CHECK(status_of(IN_CHILD(CHECK(is_bus_error(past + PAGE) && is_bus_error(a + 8 * MIB)))) == 0);

    CHECK(pwrite(file, "ab", 2, 3 * MIB + 2 * PAGE - 1) == 2);
    CHECK(past[PAGE] == 'b' && past[PAGE - 1] == 'a' && is_bus_error(past + 2 * PAGE));
    CHECK(madvise(a, 12 * MIB, MADV_DONTNEED) == 0 && ftruncate(file, MIB) == 0);
    CHECK(holds(a, MIB, 1) && is_bus_error(a + MIB));
}

static void *keep_reading(void *start) {
    for (;;) CHECK(holds(start, 2 * PAGE, 2));
}

PROMISE(a_file_mapping_that_is_made_writable_later_is_paged) {
    char *a = mmap(NULL, 96 * MIB, PROT_READ, MAP_PRIVATE, filled_file(96 * MIB, 1), 0);
    CHECK(mprotect(a, 2 * PAGE, READ_WRITE) == 0);
    fill(a, 2 * PAGE, 2);
    CHECK(mprotect(a, PAGE, PROT_READ) == 0);
    start_thread(keep_reading, a);
    CHECK(mprotect(a, 2 * PAGE, PROT_READ) == 0 && mprotect(a, 96 * MIB, READ_WRITE) == 0);
    fill(a + MIB, 90 * MIB, 3);
    CHECK(!on_rack() || resident_bytes(a, 96 * MIB) < 16 * MIB);
    CHECK(holds_at(a + 2 * PAGE, MIB - 2 * PAGE, 1, 2 * PAGE) && holds(a + MIB, 90 * MIB, 3));
    CHECK(holds_at(a + 91 * MIB, 5 * MIB, 1, 91 * MIB));
}

PROMISE(a_file_mapping_is_paged_with_its_advice_and_its_key) {
    char *a = mmap(NULL, 48 * MIB, PROT_READ, MAP_PRIVATE, filled_file(48 * MIB, 1), 0);
    // Without such hardware it is -1, which asks for no key.
    int key = pkey_alloc(0, 0);
    CHECK(madvise(a, 48 * MIB, MADV_DONTFORK) == 0 && pkey_mprotect(a, 48 * MIB, PROT_READ, key) == 0);
    CHECK(pkey_mprotect(a, 48 * MIB, READ_WRITE, key) == 0);
    fill(a, 40 * MIB, 2);
    CHECK(!on_rack() || resident_bytes(a, 48 * MIB) < 16 * MIB);
    CHECK(holds(a, 40 * MIB, 2) && holds_at(a + 40 * MIB, 8 * MIB, 1, 40 * MIB));
    CHECK(WTERMSIG(status_of(IN_CHILD(*(volatile char *)a))) == SIGSEGV);
    CHECK(madvise(a, 48 * MIB, MADV_DOFORK) == 0 && status_of(IN_CHILD(CHECK(holds(a, 40 * MIB, 2)))) == 0);
    if (key >= 0) CHECK(WTERMSIG(status_of(IN_CHILD(pkey_set(key, PKEY_DISABLE_ACCESS); *(volatile char *)a))) == SIGSEGV);
}

PROMISE(a_file_mapping_that_was_locked_is_paged_once_unlocked) {
    char *a = mmap(NULL, 4 * MIB, PROT_READ, MAP_PRIVATE, filled_file(4 * MIB, 1), 0);
    CHECK(mlock(a, 4 * MIB) == 0 && mprotect(a, 4 * MIB, READ_WRITE) == 0);
    fill(a, 3 * MIB, 2);
    CHECK(munlock(a, 4 * MIB) == 0);
    for (double end = now() + 60; on_rack() && resident_bytes(a, 4 * MIB) > 0; churn()) CHECK(now() < end);
    CHECK(holds(a, 3 * MIB, 2) && holds_at(a + 3 * MIB, MIB, 1, 3 * MIB));
}

static void *keep_counting(void *counter) {
    for (long count = 0;; count++) CHECK((*(volatile long *)counter)++ == count);
}

PROMISE(a_file_mapping_that_is_made_writable_bit_by_bit_is_paged) {
    char *a = mmap(NULL, 8 * MIB, PROT_READ, MAP_PRIVATE, filled_file(8 * MIB, 1), 0);
    for (long at = 0; at < 8 * MIB; at += 16 * PAGE) CHECK(mprotect(a + at, 16 * PAGE, READ_WRITE) == 0);
    *(long *)a = 0;
    start_thread(keep_counting, a);
    fill(a + MIB, 6 * MIB, 2);
    for (double end = now() + 60; on_rack() && resident_bytes(a + MIB, 6 * MIB) > 0; churn()) CHECK(now() < end);
    CHECK(holds(a + MIB, 6 * MIB, 2) && holds_at(a + 7 * MIB, MIB, 1, 7 * MIB));
}

PROMISE(locked_pages_stay_local_until_unlocked) {
    char *a = map(4 * MIB, 0);
    fill(a, 4 * MIB, 1);
    evict(a, 4 * MIB);
    CHECK(mlock(a + MIB, MIB) == 0);
    churn();
    churn();
    CHECK(resident_bytes(a + MIB, MIB) == MIB);
    FAILS(madvise(a, 4 * MIB, MADV_DONTNEED), EINVAL);
    CHECK(munlock(a, 4 * MIB) == 0);
    evict(a, 4 * MIB);
    CHECK(is_zero(a, MIB) && holds_at(a + MIB, 3 * MIB, 1, MIB));
}

PROMISE(the_break_moves_as_far_as_asked_and_allowed) {
    churn();
    char *start = (char *)(((long)sbrk(0) + PAGE - 1) / PAGE * PAGE);
    CHECK(brk(start + 3 * MIB) == 0 && syscall(SYS_brk, 0) == (long)start + 3 * MIB);
    fill(start, 3 * MIB, 1);
    evict(start + MIB, 2 * MIB);
    CHECK(brk(start + MIB) == 0 && brk(start + 3 * MIB) == 0 && holds(start, MIB, 1) && is_zero(start + MIB, 2 * MIB));

    char *above = start + 3 * MIB + 16 * PAGE;
    CHECK(mmap(above, PAGE, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0) == above);
    fill(above, PAGE, 2);
    FAILS(brk(above + PAGE), ENOMEM);
    CHECK(holds(above, PAGE, 2) && munmap(above, PAGE) == 0 && brk(above + PAGE) == 0 && is_zero(above, PAGE));

    CHECK(setrlimit(RLIMIT_DATA, &(struct rlimit){200 * MIB, RLIM_INFINITY}) == 0);
    FAILS(brk(start + 201 * MIB), ENOMEM);
    CHECK(brk(start + 100 * MIB) == 0);
}

// Eviction drops a page whose digest is unchanged. Moving this bit between these words kept the XXH3 of one page in 64.
PROMISE(no_small_change_passes_for_no_change) {
    enum { WORDS = PAGE / 8, OTHER = 96 };
    const uint64_t bit = 1UL << 32, mask = 0x0a0a0410;
    for (int flags = 0; flags <= MAP_SHARED; flags += MAP_SHARED) {
        volatile uint64_t *words = (uint64_t *)map(64 * MIB, flags), *end = words + 64 * MIB / 8, *page;
        for (page = words; page < end; page += WORDS) page[0] = bit, page[OTHER] = mask;
        for (page = words; page < end; page += WORDS) page[0] = 0, page[OTHER] = mask | bit;
        for (page = words; page < end; page += WORDS) CHECK(page[0] == 0 && page[OTHER] == (mask | bit));
    }
}

static char *contested;

static void *keep_replacing(void *file) {
    for (int round = 0; round < 10000; round++) {
        int flags = MAP_FIXED | MAP_PRIVATE | (file ? 0 : MAP_ANONYMOUS);
        CHECK(mmap(contested, 2 * PAGE, PROT_READ, flags, file ? *(int *)file : -1, 0) == contested);
    }
    return NULL;
}

PROMISE(threads_may_replace_the_same_pages_at_once) {
    int file = open("/bin/sh", O_RDONLY);
    contested = map(256 * MIB, 0);
    pthread_t others[] = {start_thread(keep_replacing, &file), start_thread(keep_replacing, &file)};
    keep_replacing(NULL);
    for (int i = 0; i < 2; i++) pthread_join(others[i], NULL);
}
