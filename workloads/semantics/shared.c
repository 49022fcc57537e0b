// Shared memory of every kind, many times the cache.
#include "check.h"

#include <linux/aio_abi.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <sys/uio.h>

#define LARGE (96 * MIB)

// What the kernel holds, whether or not this process has touched it.
static void check_mostly_evicted(void *start, long bytes) {
    unsigned char *pages = calloc(bytes / PAGE, 1);
    long cached = 0;
    CHECK(mincore(start, bytes, pages) == 0);
    for (long page = 0; page < bytes / PAGE; page++) cached += pages[page] & 1 ? PAGE : 0;
    CHECK(!on_rack() || cached < 16 * MIB);
    free(pages);
}

PROMISE(shared_memory_is_shared_with_children) {
    int memfd = memfd_create("test", MFD_CLOEXEC), zero = open("/dev/zero", O_RDWR);
    CHECK(fcntl(memfd, F_GETFD) == FD_CLOEXEC && zero == memfd + 1 && ftruncate(memfd, 24 * MIB) == 0);
    long sizes[] = {PAGE, 24 * MIB, 24 * MIB, 4 * MIB};
    char *all[] = {map(sizes[0], MAP_SHARED), map(sizes[1], MAP_SHARED),
                   mmap(NULL, sizes[2], READ_WRITE, MAP_SHARED, memfd, 0),
                   mmap(NULL, sizes[3], READ_WRITE, MAP_SHARED, zero, 0)};
    CHECK(dup(0) == zero + 1);
    CHECK(status_of(IN_CHILD(for (int i = 0; i < 4; i++) fill(all[i], sizes[i], i))) == 0);
    for (int i = 0; i < 4; i++) CHECK(holds(all[i], sizes[i], i));
}

static int sealable(long bytes) {
    int memfd = memfd_create("sealable", MFD_ALLOW_SEALING);
    CHECK(fcntl(memfd, F_GET_SEALS) == 0 && ftruncate(memfd, bytes) == 0);
    return memfd;
}

PROMISE(a_sealed_memfd_is_paged_and_cannot_be_changed) {
    int memfd = sealable(LARGE), seals = F_SEAL_WRITE | F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL;
    char *a = mmap(NULL, LARGE, READ_WRITE, MAP_SHARED, memfd, 0);
    CHECK(pwrite(memfd, "first", 5, 0) == 5 && status_of(IN_CHILD(fill(a, LARGE, 1))) == 0);
    CHECK(mprotect(a, LARGE, PROT_READ) == 0);
    FAILS(fcntl(memfd, F_ADD_SEALS, seals), EBUSY);
    CHECK(munmap(a, LARGE) == 0 && fcntl(memfd, F_ADD_SEALS, seals) == 0 && fcntl(memfd, F_GET_SEALS) == seals);

    a = mmap(NULL, LARGE, PROT_READ, MAP_SHARED, memfd, 0);
    CHECK(holds(a, PAGE, 1));
    FAILS(pwrite(memfd, "change", 6, 0), EPERM);
    FAILS(pwrite(memfd, "change", 6, 100), EPERM);
    FAILS(ftruncate(memfd, LARGE - 1), EPERM);
    FAILS(ftruncate(memfd, LARGE + 1), EPERM);
    FAILS(fallocate(memfd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, PAGE), EPERM);
    FAILS(mmap(NULL, PAGE, READ_WRITE, MAP_SHARED, memfd, 0), EPERM);
    FAILS(mprotect(a, PAGE, READ_WRITE), EACCES);
    FAILS(fcntl(memfd, F_ADD_SEALS, F_SEAL_FUTURE_WRITE), EPERM);
    char *own = mmap(NULL, 4 * MIB, READ_WRITE, MAP_PRIVATE, memfd, 0);
    fill(own, MIB, 2);
    CHECK(holds(a, LARGE, 1) && holds(own, MIB, 2) && holds_at(own + MIB, MIB, 1, MIB));
    check_mostly_evicted(a, LARGE);
}

PROMISE(each_seal_forbids_only_what_it_names) {
    int plain = memfd_create("plain", 0), memfd = sealable(2 * PAGE + 8);
    CHECK(fcntl(plain, F_GET_SEALS) == F_SEAL_SEAL);
    FAILS(fcntl(plain, F_ADD_SEALS, F_SEAL_GROW), EPERM);
    FAILS(fcntl(memfd, F_ADD_SEALS, 1 << 20), EINVAL);

    char *a = mmap(NULL, 3 * PAGE, READ_WRITE, MAP_SHARED, memfd, 0), copy[8];
    CHECK(fcntl(memfd, F_ADD_SEALS, F_SEAL_GROW) == 0 && pwrite(memfd, "within", 6, 2 * PAGE) == 6);
    for (char round = 0; round < 20; round++) {
        a[2 * PAGE] = round;
        FAILS(pwrite(memfd, "beyond", 6, 2 * PAGE + 8), EPERM);
        a[2 * PAGE + 1] = round;
        CHECK(pread(memfd, copy, 8, 2 * PAGE) == 8 && copy[0] == round && copy[1] == round);
    }
    FAILS(fallocate(memfd, 0, 0, 3 * PAGE), EPERM);
    CHECK(ftruncate(memfd, PAGE) == 0 && pwrite(memfd, a, 2 * PAGE, 0) <= PAGE && lseek(memfd, 0, SEEK_END) == PAGE);

    CHECK(fcntl(memfd, F_ADD_SEALS, F_SEAL_FUTURE_WRITE) == 0);
    FAILS(write(memfd, "late", 4), EPERM);
    FAILS(mmap(NULL, PAGE, READ_WRITE, MAP_SHARED, memfd, 0), EPERM);
    fill(a, PAGE, 1);
    CHECK(pread(memfd, copy, 8, 0) == 8 && holds(copy, 8, 1) && ftruncate(memfd, 8) == 0);
    FAILS(write(memfd, "late", 4), EPERM);
}

static long attachments(int segment) {
    struct shmid_ds status;
    return shmctl(segment, IPC_STAT, &status) == 0 ? (long)status.shm_nattch : -1;
}

PROMISE(a_system_v_segment_is_paged_and_lasts_as_long_as_on_linux) {
    int segment = shmget(IPC_PRIVATE, LARGE, 0600);
    CHECK(status_of(IN_CHILD(fill(shmat(segment, NULL, 0), LARGE, 1))) == 0 && attachments(segment) == 0);
    char *a = shmat(segment, NULL, SHM_RDONLY), *b = map(LARGE + MIB, 0);
    fill(b + LARGE - MIB, 2 * MIB, 2);
    evict(b + LARGE - MIB, 2 * MIB);
    CHECK(shmat(segment, b, SHM_REMAP) == b && attachments(segment) == 2 && shmctl(segment, IPC_RMID, NULL) == 0);
    CHECK(holds(b, LARGE, 1) && holds_at(b + LARGE, MIB, 2, MIB));
    FAILS(mprotect(a + MIB, PAGE, READ_WRITE), EACCES);
    CHECK(status_of(IN_CHILD(CHECK(attachments(segment) == 4); fill(b, LARGE, 3))) == 0 && holds(a, LARGE, 3));
    check_mostly_evicted(a, LARGE);

    CHECK(shmdt(a) == 0 && attachments(segment) == 1 && holds(b, MIB, 3));
    FAILS(msync(a + MIB, PAGE, MS_ASYNC), ENOMEM);
    CHECK(shmdt(b) == 0 && attachments(segment) == -1);
}

// Together they are more than --mem, so each must be freed.
PROMISE(removed_segments_give_their_memory_back) {
    for (int round = 0; round < 12; round++) {
        int segment = shmget(IPC_PRIVATE, LARGE, 0600);
        char *a = shmat(segment, NULL, 0);
        CHECK(shmctl(segment, IPC_RMID, NULL) == 0 && a[MIB] == 0);
        memset(a, 1, LARGE);
        CHECK(shmdt(a) == 0);
    }
}

PROMISE(shared_memory_is_paged_during_direct_io) {
    int file = filled_file(LARGE, 1);
    char *a = map(LARGE, MAP_SHARED), path[32];
    aio_context_t context = 0;
    struct iocb request = {.aio_buf = (long)a, .aio_nbytes = LARGE};
    struct io_event done;
    sprintf(path, "/proc/self/fd/%d", file);
    request.aio_fildes = open(path, O_RDONLY | O_DIRECT);
    CHECK(syscall(SYS_io_setup, 1, &context) == 0 && syscall(SYS_io_submit, context, 1, &(struct iocb *){&request}) == 1);
    CHECK(syscall(SYS_io_getevents, context, 1, 1, &done, NULL) == 1 && done.res == LARGE && holds(a, LARGE, 1));
    CHECK(fcntl(file, F_SETFL, O_DIRECT) == 0 && pread(file, a, LARGE - MIB, MIB) == LARGE - MIB);
    CHECK(holds_at(a, LARGE - MIB, 1, MIB));
    check_mostly_evicted(a, LARGE);
}

static void write_remotely(char *target, long first) {
    char *source = map(MIB, 0);
    for (long at = first * MIB; at < LARGE; at += 2 * MIB) {
        fill(source, MIB, at / MIB);
        CHECK(process_vm_writev(getpid(), &(struct iovec){source, MIB}, 1, &(struct iovec){target + at, MIB}, 1, 0) == MIB);
        check_mostly_evicted(target, LARGE);
    }
}

PROMISE(shared_memory_is_paged_between_calls_that_pin_it) {
    char *a = map(LARGE, MAP_SHARED), lent[PAGE];
    int ends[2];
    fill(a, PAGE, 1);
    CHECK(pipe(ends) == 0 && vmsplice(ends[1], &(struct iovec){a, PAGE}, 1, 0) == PAGE);
    fill(a + PAGE, LARGE - PAGE, 2);
    CHECK(read(ends[0], lent, PAGE) == PAGE && holds(lent, PAGE, 1));
    pid_t writers[] = {IN_CHILD(write_remotely(a, 0)), IN_CHILD(write_remotely(a, 1))};
    CHECK(status_of(writers[0]) == 0 && status_of(writers[1]) == 0);
    for (long at = 0; at < LARGE; at += MIB) CHECK(holds(a + at, MIB, at / MIB));
}

// The kernel's count at one instant. A scan that kept pace with the writer would find every page resident in its turn.
// `/proc/self` counts evicted pages too, so a thread other than the first must call this, whose `/proc/TID` is the kernel's.
static long mapped_file_bytes(void) {
    char text[256] = "", path[64];
    long pages;
    snprintf(path, sizeof path, "/proc/%d/statm", gettid());
    int sizes = open(path, O_RDONLY);
    CHECK(read(sizes, text, sizeof text - 1) > 0 && sscanf(text, "%*d %*d %ld", &pages) == 1 && close(sizes) == 0);
    return pages * PAGE;
}

// It also counts the program's code.
static void *keep_checking_residency(void *unused) {
    for (;;) CHECK(!on_rack() || mapped_file_bytes() <= 20 * MIB);
    return unused;
}

static void ignore(int signal) { (void)signal; }

PROMISE(shared_memory_is_paged_during_one_long_remote_write) {
    enum { PARTS = 100, PART = 500001 };
    char *source = map(LARGE, 0), *target = map(LARGE, MAP_SHARED);
    struct iovec all = {source, LARGE}, parts[PARTS];
    fill(source, LARGE, 1);
    start_thread(keep_checking_residency, NULL);
    signal(SIGALRM, ignore);
    ualarm(1000, 1000);
    CHECK(process_vm_writev(getpid(), &all, 1, &(struct iovec){target, LARGE}, 1, 0) == LARGE && holds(target, LARGE, 1));
    for (int i = 0; i < PARTS; i++) parts[i] = (struct iovec){target + (PARTS - 1 - i) * PART, PART};
    CHECK(process_vm_writev(getpid(), &all, 1, parts, PARTS, 0) == PARTS * PART);
    for (int i = 0; i < PARTS; i++) CHECK(memcmp(parts[i].iov_base, source + i * PART, PART) == 0);

    CHECK(mprotect(target + 3 * MIB, PAGE, PROT_NONE) == 0);
    CHECK(process_vm_writev(getpid(), &all, 1, &(struct iovec){target, LARGE}, 1, 0) == 3 * MIB);
    FAILS(process_vm_writev(getpid(), &all, 1, &(struct iovec){target + 3 * MIB, 9 * MIB}, 1, 0), EFAULT);
    sigset_t blocked;
    CHECK(sigprocmask(SIG_BLOCK, NULL, &blocked) == 0 && sigisemptyset(&blocked));
}

PROMISE(small_shared_mappings_are_paged_however_many_processes_have_them) {
    enum { PROCESSES = 48, SMALL = 200 * PAGE };
    volatile long *resident = (long *)map(PAGE, MAP_SHARED);
    pid_t children[PROCESSES];
    for (int i = 0; i < PROCESSES; i++) resident[i] = SMALL;
    for (int i = 0; i < PROCESSES; i++)
        children[i] = IN_CHILD({
            char *own = map(SMALL, MAP_SHARED);
            for (fill(own, SMALL, i); resident[PROCESSES] == 0; usleep(50000)) resident[i] = resident_bytes(own, SMALL);
            CHECK(holds(own, SMALL, i));
        });
    for (long end = now() + 60, total = GIB; on_rack() && total > 16 * MIB; usleep(10000))
        for (int i = total = 0; i < PROCESSES; i++) total += resident[i], CHECK(now() < end);
    resident[PROCESSES] = 1;
    for (int i = 0; i < PROCESSES; i++) CHECK(status_of(children[i]) == 0);
}

static int written_file;
static char *written_pages;
static atomic_long page_being_written;

// Its faults read the page that is being written, by way of its neighbours too.
static void *look_at_what_is_written(void *unused) {
    for (volatile char sink;; (void)sink) sink = written_pages[page_being_written * PAGE];
    return unused;
}

// `write` copies into the cached page before the file system hears of it. The source's second page has been evicted, which
// holds the call up in between.
PROMISE(a_write_is_seen_although_its_page_was_evicted_and_read_meanwhile) {
    const long bytes = 32 * MIB, pages = bytes / PAGE, together = 48;
    CHECK(ftruncate(written_file = memfd_create("written", 0), bytes) == 0);
    written_pages = mmap(NULL, bytes, READ_WRITE, MAP_SHARED, written_file, 0);
    long *source = (long *)map(bytes, MAP_SHARED), *first = (long *)map(PAGE, MAP_PRIVATE);
    fill(written_pages, bytes, 1), fill(source, bytes, 2);
    churn_for_ever();
    start_thread(look_at_what_is_written, NULL);
    double end = now() + (argument ? atof(argument) : 5);
    for (long round = 1; now() < end; round++) {
        long page = page_being_written = random() % (pages - together);
        struct iovec parts[together];
        parts[0] = (struct iovec){first, PAGE};
        for (long at = 1; at < together; at++) parts[at] = (struct iovec){source + random() % pages * 512, PAGE};
        *first = round;
        CHECK(pwritev(written_file, parts, together, page * PAGE) == together * PAGE);
        CHECK(*(volatile long *)(written_pages + page * PAGE) == round);
    }
}

// So little of it has needed no thread of its own before.
PROMISE(a_little_shared_memory_that_was_evicted_does_not_hold_up_a_remote_write) {
    int memfd = memfd_create("little", 0);
    CHECK(ftruncate(memfd, PAGE) == 0);
    char *shared = mmap(NULL, PAGE, READ_WRITE, MAP_SHARED, memfd, 0);
    shared[0] = 'a';
    churn(), churn();
    struct iovec from = {"b", 1}, to = {shared + 1, 1};
    CHECK(process_vm_writev(getpid(), &from, 1, &to, 1, 0) == 1 && strcmp(shared, "ab") == 0);
}

PROMISE(a_program_is_executed_over_a_private_mapping_of_a_dirty_shared_file) {
    int file = memfd_create("", 0);
    CHECK(ftruncate(file, 4 * MIB) == 0 && mmap(NULL, 4 * MIB, READ_WRITE, MAP_PRIVATE, file, 0) != MAP_FAILED);
    CHECK(write(file, "dirty", 5) == 5);
    CHECK(execlp("true", "true", NULL) == 0);
}
