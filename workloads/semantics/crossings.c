// Calls on a shared file that cross stores through its mapping.
#include "check.h"

#include <linux/aio_abi.h>
#include <linux/futex.h>
#include <sys/uio.h>
#include <time.h>

enum { SECONDS = 3, HALF = PAGE / 2 };

static int file;
static char *mapped;
static atomic_long target;

// With no folder it is a memfd.
static void map_file(const char *folder, long bytes) {
    char path[256];
    snprintf(path, sizeof path, "%s/crossings-XXXXXX", folder ?: "");
    file = folder ? mkstemp(path) : memfd_create("crossings", 0);
    CHECK(ftruncate(file, bytes) == 0 && (!folder || unlink(path) == 0));
    CHECK((mapped = mmap(NULL, bytes, READ_WRITE, MAP_SHARED, file, 0)) != MAP_FAILED);
}

static int reopen(int flags) {
    char path[32];
    sprintf(path, "/proc/self/fd/%d", file);
    return open(path, flags);
}

static ssize_t write_remotely(void *to, void *from, long bytes) {
    return process_vm_writev(getpid(), &(struct iovec){from, bytes}, 1, &(struct iovec){to, bytes}, 1, 0);
}

static void *keep_growing(void *unused) {
    for (long bytes = MIB;; bytes += PAGE) CHECK(ftruncate(file, bytes) == 0);
    return unused;
}

PROMISE(a_remote_write_is_kept_while_its_file_grows) {
    char *source = map(MIB, 0);
    map_file(NULL, MIB);
    start_thread(keep_growing, NULL);
    for (double round = 1, end = now() + SECONDS; now() < end; round++) {
        fill(source, MIB, round);
        CHECK(write_remotely(mapped, source, MIB) == MIB && holds(mapped, MIB, round));
    }
}

PROMISE(a_remote_write_stops_where_a_stored_file_could_lose_it) {
    char *source = map(3 * PAGE, 0), *all = map(3 * PAGE, 0);
    fill(source, 3 * PAGE, 1);
    for (int i = 0; i < (on_rack() ? 2 : 1); i++) {
        map_file(i ? "/rack" : "/tmp", PAGE);
        CHECK(mmap(all + PAGE, PAGE, READ_WRITE, MAP_SHARED | MAP_FIXED, file, 0) == all + PAGE);
        long written = write_remotely(all + 8, source + 8, 3 * PAGE - 8);
        CHECK(written == (on_rack() ? PAGE : 3 * PAGE) - 8 && holds_at(all + 8, written, 1, 8));
        if (on_rack()) FAILS(write_remotely(mapped + 8, source, 8), EFAULT), CHECK(is_zero(all + PAGE, 2 * PAGE));
    }
}

static void *keep_counting_in_the_second_half(void *unused) {
    volatile long *counter = (long *)(mapped + HALF);
    for (long count = 0;; *counter = ++count) CHECK(*counter == count);
    return unused;
}

static void keep_writing_directly_beside_stores(const char *folder) {
    map_file(folder, PAGE);
    char *source = map(PAGE, 0);
    int writer = reopen(O_WRONLY | O_DIRECT);
    // Before Linux 6.6 a tmpfs has no direct I/O.
    if (writer < 0 && !on_rack()) return;
    start_thread(keep_counting_in_the_second_half, NULL);
    for (double round = 1, end = now() + SECONDS; now() < end; round++) {
        fill(source, HALF, round);
        CHECK(pwrite(writer, source, HALF, 0) == HALF && holds(mapped, HALF, round));
    }
}

PROMISE(a_direct_write_is_kept_beside_stores_to_its_page) {
    CHECK(status_of(IN_CHILD(keep_writing_directly_beside_stores(NULL))) == 0);
    if (!on_rack()) return;
    CHECK(status_of(IN_CHILD(keep_writing_directly_beside_stores("/tmp"))) == 0);
    CHECK(status_of(IN_CHILD(keep_writing_directly_beside_stores("/rack"))) == 0);
}

// A descriptor that is only for writing goes round the kernel's cache in /rack. The kernel drops the page before and after,
// so the source is in that page, which brings it back in between.
PROMISE(a_write_that_skips_the_cache_is_not_undone_by_stores_beside_it) {
    map_file(on_rack() ? "/rack" : "/tmp", PAGE);
    int writer = reopen(O_WRONLY);
    char *source = mapped + HALF / 2;
    start_thread(keep_counting_in_the_second_half, NULL);
    for (double round = 1, end = now() + SECONDS; now() < end; round++) {
        fill(source, HALF / 2, round);
        CHECK(pwrite(writer, source, HALF / 2, 0) == HALF / 2 && holds(mapped, HALF / 2, round));
    }
}

static void *keep_writing_to_the_target(void *unused) {
    for (char byte = 1;;) CHECK(write_remotely(mapped + target * PAGE + HALF, &byte, 1) == 1);
    return unused;
}

// The write's first page has been evicted and read again, and the kernel keeps its second locked until we answer.
PROMISE(a_write_and_a_remote_write_to_one_page_both_end) {
    const long pages = 64 * MIB / PAGE;
    map_file(NULL, pages * PAGE);
    fill(mapped, pages * PAGE, 1);
    CHECK(madvise(mapped, pages * PAGE, MADV_RANDOM) == 0);
    churn_for_ever();
    start_thread(keep_writing_to_the_target, NULL);
    start_thread(keep_writing_to_the_target, NULL);
    for (double end = now() + SECONDS; now() < end;) {
        long page = random() % (pages - 1), word;
        for (int i = 0; i < 600; i++) word = *(volatile long *)(mapped + random() % pages * PAGE);
        word = *(volatile long *)(mapped + page * PAGE);
        target = page + 1;
        CHECK(pwrite(file, &word, 8, (page + 1) * PAGE - 4) == 8);
    }
}

// A page that is dropped has to be faulted in again.
PROMISE(only_the_first_write_to_a_page_that_was_evicted_has_it_dropped) {
    struct rusage before, after;
    fill(map(MIB, MAP_SHARED), MIB, 1);
    map_file(NULL, PAGE);
    *mapped = 1;
    evict(mapped, PAGE);
    CHECK(getrusage(RUSAGE_SELF, &before) == 0);
    for (long round = 0; round < 1000; round++) CHECK(*(volatile char *)mapped && pwrite(file, &round, 8, 8) == 8);
    CHECK(getrusage(RUSAGE_SELF, &after) == 0 && after.ru_majflt - before.ru_majflt < 100);
}

static void *keep_using_futex(void *operation) {
    for (;;) {
        // The word is 0, so a wait ends at once.
        long result = syscall(SYS_futex, mapped, (long)operation, 1, NULL);
        CHECK(result == 0 || errno == EAGAIN);
    }
}

// Each new size has the kernel drop the file's pages, as an eviction does.
PROMISE(a_futex_call_succeeds_though_its_shared_page_is_dropped_meanwhile) {
    map_file(NULL, PAGE);
    CHECK(mprotect(mapped, PAGE, PROT_READ) == 0);
    FAILS(syscall(SYS_futex, PAGE, FUTEX_WAKE, 1), EFAULT);
    for (int i = 0; i < 4; i++) start_thread(keep_using_futex, (void *)(long)(i % 2 ? FUTEX_WAIT : FUTEX_WAKE));
    start_thread(keep_growing, NULL);
    sleep(on_rack() ? 5 * SECONDS : 1);
}

static void *keep_writing(void *unused) {
    for (long count = 1;; count++) CHECK(count % 2 ? pwrite(file, &count, 8, 0) : pwritev(file, &(struct iovec){&count, 8}, 1, 0));
    return unused;
}

static void watch_until_its_end(pid_t writer) {
    for (long seen = 0, last = 0; waitpid(writer, NULL, WNOHANG) == 0; last = seen)
        CHECK((seen = *(volatile long *)mapped) >= last);
}

static void end_a_writer(int way) {
    pid_t writer = IN_CHILD({
        start_thread(keep_writing, NULL);
        while (!*(volatile long *)mapped || way == 0) usleep(100);
        if (way == 1) raise(SIGTERM);
        if (way == 2) execl("/bin/true", "true", NULL);
    });
    while (!*(volatile long *)mapped) usleep(100);
    if (way == 0) kill(writer, SIGKILL);
    watch_until_its_end(writer);
}

static void die_soon(void) {
    timer_t timer;
    CHECK(timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_signo = SIGKILL}, &timer) == 0);
    CHECK(timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 2000000}, NULL) == 0);
}

static void have_the_kernel_kill_a_writer(int unused) { status_of(IN_CHILD(die_soon(), keep_writing(NULL))); }

static void keep_ending_writers(void (*end)(int way), int rounds) {
    const char *folders[] = {NULL, "/tmp", "/rack"};
    for (int i = 0; i < (on_rack() ? 3 : 2); i++) {
        map_file(folders[i], PAGE);
        for (int round = 0; round < rounds; round++) {
            *(long *)mapped = 0;
            CHECK(msync(mapped, PAGE, MS_SYNC) == 0);
            end(round % 4);
            long last = *(volatile long *)mapped;
            // FUSE drops a file's pages when it is resized, as an eviction would.
            CHECK(ftruncate(file, (round + 2) * PAGE) == 0 && *(volatile long *)mapped == last);
        }
    }
}

// By `SIGKILL`, or by another thread's signal, `execve` or exit.
PROMISE(a_write_that_was_seen_is_kept_though_its_thread_is_killed) { keep_ending_writers(end_a_writer, 200); }

PROMISE(a_file_holds_still_once_the_kernel_has_killed_its_writer) { keep_ending_writers(have_the_kernel_kill_a_writer, 200); }

// The page has been evicted and read again, so it may be stale. But the kernel has dropped it unseen, and the write locks a new one.
PROMISE(a_write_does_not_wait_for_a_page_that_it_has_locked_itself) {
    fill(map(MIB, MAP_SHARED), MIB, 1);
    map_file(NULL, PAGE);
    volatile long *words = (long *)mapped;
    for (long round = 1; round < 5; round++) {
        words[0] = round;
        evict(mapped, PAGE);
        CHECK(words[0] == round && madvise(mapped, PAGE, MADV_DONTNEED) == 0);
        CHECK(posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED) == 0 && pwrite(file, &round, 8, 8) == 8);
        CHECK(words[0] == round && words[1] == round);
    }
}

static void kill_a_writer_by_a_rare_call(int way) {
    pid_t writer = IN_CHILD(keep_writing(NULL));
    while (!*(volatile long *)mapped) usleep(100);
    siginfo_t info = {.si_code = SI_QUEUE};
    char path[32];
    sprintf(path, "/proc/%d", writer);
    int folder = open(path, O_RDONLY);
    if (way == 0) CHECK(syscall(SYS_rt_sigqueueinfo, writer, SIGKILL, &info) == 0);
    if (way == 1) CHECK(syscall(SYS_rt_tgsigqueueinfo, writer, writer, SIGKILL, &info) == 0);
    if (way >= 2) CHECK(syscall(SYS_pidfd_send_signal, folder, SIGKILL, NULL, 0) == 0);
    close(folder);
    watch_until_its_end(writer);
}

PROMISE(a_write_that_was_seen_is_kept_whichever_call_kills_its_thread) { keep_ending_writers(kill_a_writer_by_a_rare_call, 400); }

static void have_the_kernel_kill_a_submitter(int unused) {
    status_of(IN_CHILD({
        long count = 1;
        aio_context_t context = 0;
        struct iocb block = {.aio_lio_opcode = IOCB_CMD_PWRITE, .aio_fildes = file, .aio_buf = (long)&count, .aio_nbytes = 8};
        CHECK(syscall(SYS_io_setup, 1, &context) == 0);
        for (die_soon();; count++) {
            CHECK(syscall(SYS_io_submit, context, 1, &(struct iocb *){&block}) == 1);
            CHECK(syscall(SYS_io_getevents, context, 1, 1, &(struct io_event){}, NULL) == 1);
        }
    }));
}

// An exit with an AIO context takes tens of milliseconds.
PROMISE(a_file_holds_still_once_the_kernel_has_killed_its_submitter) { keep_ending_writers(have_the_kernel_kill_a_submitter, 50); }

static atomic_long rounds_answered;

// Answers each round's write with a store to the same word, and has that written back.
static void *keep_answering(void *unused) {
    for (long round = 1;; rounds_answered = round++) {
        while (*(volatile long *)(mapped + target * PAGE) != round) sched_yield();
        for (double end = now() + random() % 60 * 1e-6; now() < end;) continue;
        *(volatile long *)(mapped + target * PAGE) = -round;
        CHECK(sync_file_range(file, target * PAGE, PAGE, SYNC_FILE_RANGE_WRITE) == 0);
    }
    return unused;
}

static void keep_racing_stores_with_writes(const char *folder) {
    const long pages = 32 * MIB / PAGE;
    map_file(folder, pages * PAGE);
    memset(mapped, 0x80, pages * PAGE);
    CHECK(madvise(mapped, pages * PAGE, MADV_RANDOM) == 0);
    start_thread(keep_answering, NULL);
    long round = 1;
    for (double end = now() + SECONDS; now() < end; round++) {
        volatile long *word = (long *)(mapped + round % pages * PAGE);
        long last = *word;
        // Only the first write after a read has pages dropped for that read's sake.
        CHECK(pwrite(file, &last, 8, (pages - 1) * PAGE + HALF) == 8);
        target = round % pages;
        CHECK(pwrite(file, &round, 8, target * PAGE) == 8);
        while (rounds_answered < round) sched_yield();
        last = *word;
        CHECK(madvise((void *)word, PAGE, MADV_DONTNEED) == 0);
        CHECK(sync_file_range(file, target * PAGE, PAGE, SYNC_FILE_RANGE_WAIT_BEFORE) == 0);
        CHECK(posix_fadvise(file, target * PAGE, PAGE, POSIX_FADV_DONTNEED) == 0);
        CHECK(*word == last);
    }
}

PROMISE(a_word_holds_still_once_a_write_and_a_store_to_it_have_ended) {
    CHECK(status_of(IN_CHILD(keep_racing_stores_with_writes(NULL))) == 0);
    CHECK(status_of(IN_CHILD(keep_racing_stores_with_writes("/tmp"))) == 0);
    if (on_rack()) CHECK(status_of(IN_CHILD(keep_racing_stores_with_writes("/rack"))) == 0);
}

static void *keep_writing_from(void *source) {
    for (;;) CHECK(pwrite(file, (char *)source + random() % 63 * MIB, MIB, 0) == MIB);
}

// Faults anywhere in the range wait for the call's end.
static void *keep_advising(void *source) {
    for (;;) CHECK(madvise(source, 64 * MIB, MADV_DOFORK) == 0 && madvise((char *)source + random() % 63 * MIB, PAGE, MADV_DONTNEED) == 0);
}

static void *keep_forking(void *unused) {
    for (;;) CHECK(status_of(IN_CHILD()) == 0);
}

// Sealing waits for the write, the write for an evicted page, and that page for the end of the other thread's call.
PROMISE(sealing_ends_though_a_write_waits_for_memory_that_is_being_changed) {
    char *source = map(64 * MIB, 0);
    fill(source, 64 * MIB, 1);
    file = memfd_create("crossings", MFD_ALLOW_SEALING);
    start_thread(keep_writing_from, source);
    start_thread(keep_advising, source);
    start_thread(keep_forking, NULL);
    for (double end = now() + SECONDS; now() < end;) CHECK(fcntl(file, F_ADD_SEALS, F_SEAL_SHRINK) == 0);
    CHECK(fcntl(file, F_GET_SEALS) == F_SEAL_SHRINK);
}
