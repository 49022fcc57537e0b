// Promises that only the rack makes. They assume --cache 16M and --mem 1G.
#include "check.h"

#include <dirent.h>
#include <alloca.h>
#include <linux/futex.h>
#include <linux/openat2.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/shm.h>
#include <sys/sysinfo.h>
#include <sys/uio.h>

PROMISE(mappings_and_forks_may_exceed_the_nodes_ram) {
    char *a = map(900 * GIB, 0);
    for (long at = 0; at < 900 * GIB; at += 30 * GIB) fill(a + at, PAGE, at / GIB);
    churn();
    CHECK(status_of(IN_CHILD(for (long at = 0; at < 900 * GIB; at += 30 * GIB) CHECK(holds(a + at, PAGE, at / GIB)))) == 0);
    CHECK(mmap(NULL, 32768 * GIB, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED);
    FAILS(mmap(NULL, 8192 * GIB, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), ENOMEM);
}

PROMISE(populating_and_locking_everything_stay_within_the_cache) {
    char *a = map(64 * MIB, MAP_POPULATE);
    FAILS(mlockall(MCL_CURRENT | MCL_FUTURE), ENOMEM);
    FAILS(mmap(NULL, 64 * MIB, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_LOCKED, -1, 0), EAGAIN);
    CHECK(resident_bytes(a, 64 * MIB) <= 16 * MIB);
    CHECK(madvise(a, 64 * MIB, MADV_POPULATE_WRITE) == 0 && resident_bytes(a, 64 * MIB) <= 16 * MIB);
}

// Each grows only its stack, which takes no call, and then waits in a call that the kernel would not restart.
PROMISE(small_processes_are_paged_once_they_crowd_the_cache) {
    enum { CHILDREN = 24 };
    volatile long *resident = (long *)map(PAGE, MAP_SHARED);
    pid_t children[CHILDREN];
    for (int i = 0; i < CHILDREN; i++) resident[i] = MIB;
    for (int i = 0; i < CHILDREN; i++)
        children[i] = IN_CHILD({
            char *own = alloca(MIB);
            fill(own, MIB, i);
            for (int epoll = epoll_create1(0); resident[CHILDREN] == 0; resident[i] = resident_bytes(own, MIB))
                CHECK(epoll_wait(epoll, &(struct epoll_event){0}, 1, 50) == 0);
            CHECK(holds(own, MIB, i));
        });
    for (long total = GIB; total > 16 * MIB; usleep(10000))
        for (int i = total = 0; i < CHILDREN; i++) total += resident[i];
    resident[CHILDREN] = 1;
    for (int i = 0; i < CHILDREN; i++) CHECK(status_of(children[i]) == 0);
}

// As a library's data is.
static char *map_and_fill_privately(int file, long seed) {
    char *data = mmap(NULL, MIB, READ_WRITE, MAP_PRIVATE, file, 0);
    fill(data, MIB, seed);
    return data;
}

// The test reads the job's report.
PROMISE(load_libraries_into_a_full_cache) {
    int file = filled_file(MIB, 0);
    fill(map(64 * MIB, 0), 64 * MIB, 1);
    for (int i = 0; i < 3; i++) map_and_fill_privately(file, i);
    usleep(500000);
}

static void *keep_storing(void *memory) {
    for (;;)
        for (long at = 0; at < 11 * MIB; at += PAGE) ((volatile char *)memory)[at]++;
}

// The same.
PROMISE(fork_while_a_thread_stores_to_a_full_cache) {
    fill(map(32 * MIB, 0), 32 * MIB, 1);
    start_thread(keep_storing, map(11 * MIB, 0));
    for (int round = 0; round < 20; round++) {
        usleep(50000);
        CHECK(status_of(IN_CHILD(usleep(20000))) == 0);
    }
}

// The same.
PROMISE(fork_without_pause_while_a_thread_grows) {
    churn();
    churn_for_ever();
    for (int round = 0; round < 300; round++) CHECK(status_of(IN_CHILD()) == 0);
}

// The same.
PROMISE(fill_shared_memory_from_many_processes_when_the_cache_is_full) {
    fill(map(32 * MIB, 0), 32 * MIB, 1);
    fill(map(16 * MIB, MAP_SHARED), 16 * MIB, 1);
    for (int i = 0; i < 16; i++)
        IN_CHILD({
            char *own = map(8 * MIB, MAP_SHARED);
            // The supervisor's answer could go to shared memory, which must then stay put.
            for (long at = 0; at < 8 * MIB; at += MIB) fill(own + at, MIB, i), sysinfo(&(struct sysinfo){0});
        });
    for (int i = 0; i < 16; i++) CHECK(wait(&(int){0}) > 0);
}

PROMISE(small_file_mappings_are_paged_once_they_crowd_the_cache) {
    enum { LIBRARIES = 24 };
    int file = filled_file(MIB, 0);
    char *data[LIBRARIES];
    for (int i = 0; i < LIBRARIES; i++) data[i] = map_and_fill_privately(file, i);
    for (long end = now() + 60, resident = GIB; resident > 4 * MIB; churn()) {
        CHECK(now() < end);
        for (int i = resident = 0; i < LIBRARIES; i++) resident += resident_bytes(data[i], MIB);
    }
    for (int i = 0; i < LIBRARIES; i++) CHECK(holds(data[i], MIB, i));
}

PROMISE(a_program_that_lies_about_its_command_line_is_paged_all_the_same) {
    long low = 16 * PAGE, high = (1L << 47) - 16 * PAGE, heap = (long)sbrk(0);
    struct prctl_mm_map lie = {.start_code = low, .end_code = low + PAGE, .start_data = low, .end_data = low,
                               .start_brk = heap, .brk = heap, .start_stack = (long)&low, .arg_start = high, .arg_end = high,
                               .env_start = low, .env_end = high - PAGE, .exe_fd = -1};
    // Some kernels are built without it.
    CHECK(prctl(PR_SET_MM, PR_SET_MM_MAP, &lie, sizeof lie, 0) == 0 || errno == EPERM);
    char *a = map(32 * MIB, 0);
    fill(a, 32 * MIB, 1);
    evict(a, 32 * MIB);
}

PROMISE(sysinfo_shows_the_reservation) {
    struct sysinfo *information = (struct sysinfo *)map(MIB, 0);
    information->totalram = 1;
    evict(information, PAGE);
    CHECK(sysinfo(information) == 0 && information->totalram * information->mem_unit == GIB);
    CHECK(information->freeram <= information->totalram && information->totalswap == 0);
    FAILS(syscall(SYS_sysinfo, NULL), EFAULT);
}

PROMISE(signals_to_everyone_spare_the_agents) {
    char *a = map(MIB, 0);
    fill(a, MIB, 1);
    evict(a, MIB);
    pid_t child = IN_CHILD(pause());
    CHECK(kill(-1, SIGSTOP) == 0 && kill(-1, SIGTSTP) == 0 && kill(-1, SIGKILL) == 0);
    CHECK(WTERMSIG(status_of(child)) == SIGKILL);
    kill(-1, SIGTERM);
    // The agents are among the processes that are not this one's ancestors.
    DIR *all = opendir("/proc");
    int others = 0;
    for (struct dirent *entry; (entry = readdir(all));) {
        pid_t other = atoi(entry->d_name);
        if (other <= 1 || other == getpid() || other == getppid()) continue;
        kill(other, SIGKILL), others++;
        syscall(SYS_pidfd_send_signal, syscall(SYS_pidfd_open, other, 0), SIGKILL, NULL, 0);
    }
    CHECK(others > 0);
    CHECK(holds(a, MIB, 1));
    evict(a, MIB);
}

PROMISE(a_program_cannot_choose_cpus_outside_its_job) {
    cpu_set_t given, asked, got;
    CHECK(sched_getaffinity(0, sizeof given, &given) == 0);
    for (int cpu = -1; cpu < 64; cpu++) {
        memset(&asked, cpu < 0 ? 0xff : 0, sizeof asked);
        CPU_SET(cpu < 0 ? 0 : cpu, &asked);
        CHECK(sched_setaffinity(0, sizeof asked, &asked) == 0 && sched_getaffinity(0, sizeof got, &got) == 0);
        CHECK(CPU_EQUAL(&got, cpu >= 0 && CPU_ISSET(cpu, &given) ? &asked : &given));
    }
    CPU_ZERO(&asked);
    FAILS(sched_setaffinity(0, sizeof asked, &asked), EINVAL);
}

PROMISE(no_call_changes_memory_unseen) {
    char *a = map(MIB, 0);
    fill(a, MIB, 1);
    evict(a, MIB);
    long result = 91; // The 32-bit munmap.
    __asm__ volatile("int $0x80" : "+a"(result) : "b"(0), "c"(0) : "memory", "r8", "r9", "r10", "r11");
    CHECK(result == -ENOSYS);
    FAILS(syscall(0x40000000 | SYS_munmap, a, MIB), ENOSYS);
    FAILS(syscall(SYS_userfaultfd, 1), EPERM);
    FAILS(syscall(SYS_io_uring_setup, 1, a), EPERM);
    // Any kernel would give EBADF for this SOL_TLS and TLS_RX.
    FAILS(syscall(SYS_setsockopt, -1, 282, 2, a, 0), ENOPROTOOPT);
    FAILS(madvise(a, MIB, MADV_MERGEABLE), EINVAL);
    FAILS(madvise(map(MIB, MAP_GROWSDOWN), MIB, MADV_WIPEONFORK), EINVAL);
    long own = syscall(SYS_pidfd_open, getpid(), 0);
    FAILS(syscall(SYS_process_madvise, own, (long[]){(long)a, MIB}, 1, MADV_DONTNEED, 0), EINVAL);
    pid_t child = syscall(SYS_clone, CLONE_UNTRACED | SIGCHLD, 0, 0, 0, 0);
    if (child == 0) _exit(!holds(a, MIB, 1) || munmap(a, MIB) != 0);
    CHECK(status_of(child) == 0 && holds(a, MIB, 1));
}

static void *keep_finding_it_buffered(void *descriptor) {
    for (;;) {
        int flags = fcntl((long)descriptor, F_GETFL);
        CHECK(flags == -1 || !(flags & O_DIRECT));
    }
}

// A direct read would pin its buffer, and an eviction could lose what it writes there.
PROMISE(no_thread_gets_a_direct_file_by_guessing_its_descriptor) {
    char path[32];
    sprintf(path, "/proc/self/fd/%d", filled_file(PAGE, 1));
    long next = dup(0);
    close(next);
    start_thread(keep_finding_it_buffered, (void *)next);
    for (int round = 0; round < 2000; round++) CHECK(open(path, O_RDONLY | O_DIRECT) == next && close(next) == 0);
    struct open_how direct = {.flags = O_RDWR | O_DIRECT}, plain = {.flags = O_RDWR};
    FAILS(syscall(SYS_openat2, AT_FDCWD, path, &direct, sizeof direct), EINVAL);
    CHECK(syscall(SYS_openat2, AT_FDCWD, path, &plain, sizeof plain) == next);
}

static void *keep_swapping(void *descriptors) {
    int *it = descriptors;
    for (long turn = 0;; turn++) CHECK(dup2(it[turn % 2], it[2]) == it[2]);
}

PROMISE(a_pipe_can_be_made_direct_but_no_file_that_takes_its_place) {
    int ends[2];
    CHECK(pipe(ends) == 0);
    int file = filled_file(PAGE, 1), descriptors[] = {ends[1], file, dup(ends[1])};
    CHECK(fcntl(ends[1], F_SETFL, O_DIRECT | O_NONBLOCK) == 0);
    CHECK(fcntl(ends[1], F_GETFL) == (O_WRONLY | O_DIRECT | O_NONBLOCK));
    FAILS(fcntl(999, F_SETFL, O_DIRECT), EBADF);
    start_thread(keep_swapping, descriptors);
    for (int round = 0; round < 2000; round++)
        CHECK(fcntl(descriptors[2], F_SETFL, O_DIRECT) == 0 && !(fcntl(file, F_GETFL) & O_DIRECT));
}

// The kernel's wake-up is lost too rarely to wait for, so we mark the owner as dead and leave that out.
PROMISE(a_wait_for_a_robust_mutex_ends_though_the_news_of_its_owners_death_is_lost) {
    volatile unsigned *word = (unsigned *)map(MIB, MAP_SHARED), held = FUTEX_WAITERS | 12345;
    *word = held;
    alarm(60);
    pid_t untimed = IN_CHILD(FAILS(syscall(SYS_futex, word, FUTEX_WAIT, held, NULL), EAGAIN));
    pid_t timed = IN_CHILD(FAILS(syscall(SYS_futex, word, FUTEX_WAIT, held, &(struct timespec){.tv_sec = 600}), EAGAIN));
    sleep(3);
    CHECK(waitpid(-1, NULL, WNOHANG) == 0);
    *word = FUTEX_WAITERS | FUTEX_OWNER_DIED;
    CHECK(status_of(untimed) == 0 && status_of(timed) == 0);
}

PROMISE(a_segment_may_exceed_the_nodes_ram) {
    char *a = shmat(shmget(IPC_PRIVATE, 900 * GIB, 0600), NULL, 0);
    FAILS(shmget(IPC_PRIVATE, 2 * MIB, SHM_HUGETLB | 0600), ENOMEM);
    fill(a + 899 * GIB, MIB, 1);
    CHECK(holds(a + 899 * GIB, MIB, 1));
}

// Those files are ours, and a direct read of them would pin its buffer.
PROMISE(reading_about_the_machine_loses_nothing_while_the_buffer_is_evicted) {
    int file = open("/proc/meminfo", O_RDONLY);
    char *a = map(12 * MIB, 0);
    churn_for_ever();
    for (int round = 0; round < 20000; round++) {
        char *buffer = a + rand() % (11 * MIB / PAGE) * PAGE;
        *(volatile char *)buffer = 0;
        CHECK(pread(file, buffer, MIB, 0) > 0 && memcmp(buffer, "MemTotal:", 9) == 0);
        if (round % 4000 == 0) show_progress();
    }
}

// The next two are for tests that kill what pages a program.
#define READ_START ((char *)0x10000000000)
#define READ_BYTES (64 * MIB)

PROMISE(read_until_killed) {
    char *a = mmap(READ_START, READ_BYTES, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0);
    fill(a, READ_BYTES, 1);
    dprintf(1, "reading\n");
    for (long at = 0;; at = (at + 4099 * PAGE) % READ_BYTES)
        if (!holds_at(a + at, 8, 1, at)) dprintf(1, "wrong\n"), _exit(1);
}

// Faults in that process's address space as its own threads do, but is not killed along with them.
PROMISE(read_from_outside) {
    struct iovec local = {map(READ_BYTES, 0), READ_BYTES}, remote = {READ_START, READ_BYTES};
    long got = process_vm_readv(atoi(getenv("READER")), &local, 1, &remote, 1, 0);
    CHECK(got > 0 && holds(local.iov_base, got, 1));
}

PROMISE(a_kill_cuts_a_core_file_short) {
    struct rlimit limit;
    CHECK(chdir("/tmp") == 0 && getrlimit(RLIMIT_CORE, &limit) == 0);
    CHECK(setrlimit(RLIMIT_CORE, &(struct rlimit){limit.rlim_max, limit.rlim_max}) == 0);
    for (int way = 0; way < 3; way++) {
        // The whole file would take many minutes.
        pid_t child = IN_CHILD(setpgid(0, 0); map(900 * GIB, MAP_NORESERVE); abort());
        usleep(500000);
        if (way < 2) kill(way == 0 ? child : -child, SIGKILL);
        else syscall(SYS_pidfd_send_signal, syscall(SYS_pidfd_open, child, 0), SIGKILL, NULL, 0);
        CHECK(WIFSIGNALED(status_of(child)));
    }
}

// Nothing leaves memory that a call is changing, until the supervisor has seen that call end.
static void *keep_changing(void *a) {
    for (;;) CHECK(madvise(a, 64 * MIB, MADV_DOFORK) == 0);
}

static void *keep_listing_into(void *a) {
    for (int folder = open(".", O_RDONLY);; lseek(folder, 0, SEEK_SET))
        CHECK(syscall(SYS_getdents64, folder, (char *)a + random() % (64 * MIB / PAGE) * PAGE, PAGE) > 0);
}

// The listing holds the folder's lock while it waits for a page, and that page waits for the other threads' calls.
PROMISE(a_core_file_is_created_in_a_folder_that_is_being_listed_into_changing_memory) {
    CHECK(chdir("/tmp") == 0 && setrlimit(RLIMIT_CORE, &(struct rlimit){16 * PAGE, 16 * PAGE}) == 0);
    pid_t lister = IN_CHILD({
        char *a = map(64 * MIB, 0);
        fill(a, 64 * MIB, 1);
        for (int i = 0; i < 2; i++) start_thread(keep_changing, a);
        keep_listing_into(a);
    });
    fill(map(20 * MIB, 0), 20 * MIB, 2);
    for (double end = now() + 5; now() < end;) CHECK(WTERMSIG(status_of(IN_CHILD(abort()))) == SIGABRT);
    CHECK(kill(lister, SIGKILL) == 0 && WTERMSIG(status_of(lister)) == SIGKILL);
}

PROMISE(a_core_file_is_written_while_another_process_keeps_the_cache_in_a_call) {
    struct rlimit limit;
    CHECK(chdir("/tmp") == 0 && getrlimit(RLIMIT_CORE, &limit) == 0);
    CHECK(setrlimit(RLIMIT_CORE, &(struct rlimit){limit.rlim_max, limit.rlim_max}) == 0);
    for (int round = 0; round < 4; round++) {
        pid_t child = IN_CHILD(fill(map(32 * MIB, 0), 32 * MIB, 1); raise(SIGSTOP); pause());
        CHECK(waitpid(child, NULL, WUNTRACED) == child);
        pid_t changer = IN_CHILD({
            char *a = map(64 * MIB, 0), *locked = map(7 * MIB, 0);
            CHECK(mlock2(locked, 7 * MIB, MLOCK_ONFAULT) == 0);
            fill(a, 64 * MIB, 2);
            for (int i = 0; i < 3; i++) start_thread(keep_changing, a);
            CHECK(kill(child, SIGABRT) == 0 && kill(child, SIGCONT) == 0);
            // This takes the room that is left.
            usleep(20000);
            fill(locked, 7 * MIB, 3);
            pause();
        });
        CHECK(WTERMSIG(status_of(child)) == SIGABRT);
        CHECK(kill(changer, SIGKILL) == 0 && WTERMSIG(status_of(changer)) == SIGKILL);
    }
}

static void *keep_writing_from(void *a) {
    for (int file;; close(file)) {
        file = open("core", O_WRONLY);
        for (int i = 0; i < 8; i++) pwrite(file, (char *)a + random() % (64 * MIB / PAGE) * PAGE, PAGE, 0);
    }
}

// The write holds the file's lock while it waits for a page, and that page waits for the other threads' calls.
PROMISE(a_core_file_is_written_while_it_is_also_being_written_from_changing_memory) {
    CHECK(chdir("/tmp") == 0 && setrlimit(RLIMIT_CORE, &(struct rlimit){8 * MIB, 8 * MIB}) == 0);
    pid_t writer = IN_CHILD({
        char *a = map(64 * MIB, 0);
        fill(a, 64 * MIB, 1);
        for (int i = 0; i < 2; i++) start_thread(keep_changing, a);
        keep_writing_from(a);
    });
    fill(map(20 * MIB, 0), 20 * MIB, 2);
    for (double end = now() + 4; now() < end;) CHECK(WTERMSIG(status_of(IN_CHILD(abort()))) == SIGABRT);
    CHECK(kill(writer, SIGKILL) == 0 && WTERMSIG(status_of(writer)) == SIGKILL);
}
