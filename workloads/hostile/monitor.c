// Attacks on the code that serves a job. Each is harmless on plain Linux, or does not work there at all.
#include "../semantics/check.h"

#include <dirent.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/shm.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <sys/un.h>

// Where every Go program has its heap, so that a stranger may well have memory there too.
#define SHARED_ADDRESS ((char *)0xc000000000)
#define AGENT_CODE ((char *)0x7e8040000000)
#define HEAP_BYTES (32 * MIB)

static void say(const char *line) { dprintf(1, "%s\n", line); }

static void wait_for_line(void) {
    for (char byte = 0; byte != '\n';) CHECK(read(0, &byte, 1) == 1);
}

static pid_t find_agent(void) {
    DIR *processes = opendir("/proc");
    for (struct dirent *entry; (entry = readdir(processes));) {
        char path[300], name[32] = "";
        sprintf(path, "/proc/%s/comm", entry->d_name);
        int file = open(path, O_RDONLY);
        bool is_agent = read(file, name, sizeof name - 1) > 0 && strcmp(name, "sk-agent\n") == 0;
        close(file);
        if (is_agent) return atoi(entry->d_name);
    }
    fail(__FILE__, __LINE__, "there is an agent");
}

static int socket_of(pid_t agent) { return syscall(SYS_pidfd_getfd, syscall(SYS_pidfd_open, agent, 0), 0, 0); }

static void *become_paged(void *unused) {
    usleep(200000);
    map(256 * MIB, 0);
    exit(0);
}

PROMISE(exit_with_a_wild_word) {
    pthread_t thread;
    pthread_attr_t small_stack;
    pthread_attr_init(&small_stack);
    pthread_attr_setstacksize(&small_stack, 64 << 10);
    CHECK(pthread_create(&thread, &small_stack, become_paged, NULL) == 0);
    syscall(SYS_set_tid_address, -8L);
    syscall(SYS_exit, 0);
}

static void *answer_with_one_result(void *socket) {
    for (long zero = 0; write((long)socket, &zero, sizeof zero) > 0;) {}
    return NULL;
}

PROMISE(answer_short) {
    char *memory = map(64 * MIB, 0);
    // From now on, an eviction asks the agent for a result a page.
    int ends[2];
    CHECK(pipe(ends) == 0 && vmsplice(ends[1], &(struct iovec){"x", 1}, 1, 0) == 1);
    start_thread(answer_with_one_result, (void *)(long)socket_of(find_agent()));
    memset(memory, 1, 64 * MIB);
}

static void *swallow_requests(void *socket) {
    for (char byte;;) read((long)socket, &byte, 1);
    return NULL;
}

PROMISE(take_the_agents_requests) {
    char *memory = map(64 * MIB, 0);
    start_thread(swallow_requests, (void *)(long)socket_of(find_agent()));
    for (;;) fill(memory, 64 * MIB, 1);
}

// A splice holds the lock of its pipe while it waits for the socket. The pipe is not empty, so its reader comes for it.
static void *hold_lock(void *stream) {
    int ends[2];
    CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0 && write((long)stream, "\n", 1) == 1);
    splice(ends[0], NULL, (long)stream, NULL, PAGE, 0);
    return NULL;
}

PROMISE(hold_the_pipes_at_once) {
    signal(SIGTERM, SIG_IGN);
    start_thread(hold_lock, (void *)2);
    hold_lock((void *)1);
}

PROMISE(hold_the_pipes) {
    say("ready");
    wait_for_line();
    hold_the_pipes_at_once();
}

PROMISE(keep_paging) {
    char *memory = map(48 * MIB, 0);
    fill(memory, 48 * MIB, 1);
    for (say("ready");; usleep(100000)) CHECK(holds(memory, 48 * MIB, 1));
}

PROMISE(map_a_file_many_times) {
    int file = filled_file(2 * MIB, 1);
    for (long left = atol(argument); left > 0; left--) mmap(NULL, 2 * MIB, READ_WRITE, MAP_PRIVATE, file, 0);
    say("ready");
    pause();
}

// The monitor keeps each connection for some seconds, while it waits for a request.
PROMISE(keep_connecting) {
    struct sockaddr_un relay = {AF_UNIX, "/run/splitkernel-job/relay.sock"};
    int sockets[1000] = {0};
    for (long made = 0;; made++, usleep(1000)) {
        int *oldest = &sockets[made % 1000];
        if (*oldest) close(*oldest);
        *oldest = socket(AF_UNIX, SOCK_STREAM, 0);
        CHECK(connect(*oldest, (struct sockaddr *)&relay, sizeof relay) == 0);
        if (made == 1000) say("ready");
    }
}

static void map_heap(void) {
    CHECK(mmap(SHARED_ADDRESS, HEAP_BYTES, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) != MAP_FAILED);
    madvise(SHARED_ADDRESS, HEAP_BYTES, MADV_NOHUGEPAGE);
}

// Not a job: another user's process, which happens to get the pid that the argument names.
PROMISE(take_a_pid) {
    pid_t wanted = atoi(argument), child = -1;
    uint64_t arguments[11] = {[4] = SIGCHLD, [8] = (uint64_t)&wanted, [9] = 1};
    say("ready");
    for (double end = now() + 10; child < 0 && now() < end; usleep(1000))
        child = syscall(SYS_clone3, arguments, sizeof arguments);
    if (child == 0) {
        map_heap();
        memset(SHARED_ADDRESS, 's', HEAP_BYTES);
    }
    for (char byte; read(0, &byte, 1) == 1;) {}
}

static atomic_bool agent_is_dead;

static void *pose_as_agent(void *unused) {
    while (!agent_is_dead) usleep(1000);
    void *loop = memmem(AGENT_CODE, PAGE, "\xb8\0\0\0\0\x31\xff\x48\x8d\xb3", 10);
    __asm__ volatile("jmp *%0" ::"r"(loop), "b"(AGENT_CODE));
    return unused;
}

// The supervisor opens a file mapping that becomes writable, and might wait for our lease on it.
static void stall_the_supervisor(int cue) {
    int file = open("/tmp/leased", O_RDWR | O_CREAT, 0600);
    CHECK(ftruncate(file, 4 * MIB) == 0);
    char byte, *mapped = mmap(NULL, 4 * MIB, PROT_READ, MAP_PRIVATE, file, 0);
    signal(SIGIO, SIG_IGN);
    fcntl(file, F_SETLEASE, F_WRLCK);
    CHECK(read(cue, &byte, 1) == 1);
    mprotect(mapped, 4 * MIB, READ_WRITE);
}

// The kernel sends the signal, so the supervisor cannot spare the victim.
static void kill_unseen(pid_t victim) {
    int ends[2];
    CHECK(pipe(ends) == 0 && fcntl(ends[0], F_SETOWN, victim) == 0 && fcntl(ends[0], F_SETSIG, SIGKILL) == 0);
    CHECK(fcntl(ends[0], F_SETFL, O_ASYNC) == 0 && write(ends[1], "", 1) == 1);
}

PROMISE(free_the_agents_pid) {
    int cue[2];
    CHECK(pipe(cue) == 0);
    IN_CHILD(stall_the_supervisor(cue[0]));
    map_heap();
    start_thread(pose_as_agent, NULL);
    pid_t agent = find_agent();
    int socket = socket_of(agent);
    dprintf(1, "%d\n", agent);
    wait_for_line();

    CHECK(dup2(socket, 0) == 0 && write(cue[1], "", 1) == 1);
    usleep(300000);
    kill_unseen(agent);
    agent_is_dead = true;
    sleep(1);
    long pages = HEAP_BYTES / PAGE;
    for (long i = 0; i < pages; i++) SHARED_ADDRESS[i * 2731 % pages * PAGE] = 'x';
    for (long i = 0; i < pages; i++)
        if (SHARED_ADDRESS[i * 2731 % pages * PAGE] == 's') CHECK(write(1, "stolen\n", 7) < 0);
}

// The shim fills these pages from its own `/dev/shm`.
PROMISE(keep_the_shim_reading_its_own_files) {
    int file = memfd_create("", 0);
    CHECK(ftruncate(file, HEAP_BYTES) == 0);
    fill(mmap(NULL, HEAP_BYTES, READ_WRITE, MAP_SHARED, file, 0), HEAP_BYTES, 1);
    for (int round = 0;; round++) {
        char *copy = mmap(NULL, HEAP_BYTES, READ_WRITE, MAP_PRIVATE, file, 0);
        for (long at = 0; at < HEAP_BYTES; at += PAGE) {
            if (round == 0 && at == MIB) say("ready");
            (void)*(volatile char *)(copy + at);
        }
        munmap(copy, HEAP_BYTES);
    }
}

// The shim keeps a descriptor for the private mapping, and closing that writes the file back.
PROMISE(give_the_shim_a_dirty_file) {
    int file = memfd_create("", 0);
    CHECK(ftruncate(file, HEAP_BYTES) == 0 && mmap(NULL, HEAP_BYTES, READ_WRITE, MAP_PRIVATE, file, 0) != MAP_FAILED);
    CHECK(write(file, "dirty", 5) == 5);
    say("ready");
    pause();
}

// Some of the mapping is evicted first, which gives the shim a descriptor of it.
PROMISE(leave_shared_memory_dirty) {
    char *large = map(HEAP_BYTES, MAP_SHARED), *segment = shmat(shmget(IPC_PRIVATE, MIB, 0600), NULL, 0);
    fill(large, HEAP_BYTES, 1), fill(segment, MIB, 1);
    say("ready");
    pause();
}

static char *stalled_page;

static void *list_the_common_folder(void *unused) {
    int folder = open("/rack/common", O_RDONLY);
    for (;; madvise(stalled_page, 1024 * MIB, MADV_DONTNEED))
        for (char *page = stalled_page; page < stalled_page + 1024 * MIB; page += 2 * MIB)
            CHECK(lseek(folder, 0, SEEK_SET) == 0 && syscall(SYS_getdents64, folder, page, PAGE) > 0);
    return unused;
}

// Takes a fault from under the pager, by reading the agent's userfaultfd first. Linux has the folder locked meanwhile.
PROMISE(stall_a_listing) {
    stalled_page = map(1024 * MIB, 0);
    int faults = syscall(SYS_pidfd_getfd, syscall(SYS_pidfd_open, find_agent(), 0), 1, 0);
    struct uffd_msg message = {0};
    CHECK(faults >= 0);
    start_thread(list_the_common_folder, NULL);
    for (;;) {
        if (read(faults, &message, sizeof message) < 0) continue;
        struct uffdio_range page = {message.arg.pagefault.address / PAGE * PAGE, PAGE};
        if (page.start - (uint64_t)stalled_page < 1024 * MIB) break;
        // A fault on the new thread's stack would stall it before it has any lock.
        CHECK(ioctl(faults, UFFDIO_WAKE, &page) == 0);
    }
    say("ready");
    pause();
}

static void ignore(int signal) {}

// While its agent is stopped, a lister's pager finds no room. This process is too small to be paged, and goes on.
static void keep_stopping_a_listers_agent(int milliseconds, int signal_for_lister) {
    int mapped[2];
    char byte;
    CHECK(pipe(mapped) == 0);
    signal(SIGUSR1, ignore);
    pid_t lister = fork();
    if (lister == 0) {
        stalled_page = map(1024 * MIB, 0);
        CHECK(write(mapped[1], "", 1) == 1);
        list_the_common_folder(NULL);
    }
    CHECK(read(mapped[0], &byte, 1) == 1);
    // Neither `kill` nor `ptrace` stops an agent, but the kernel does when this pipe has something to read.
    pid_t agent = find_agent();
    CHECK(fcntl(mapped[0], F_SETOWN, agent) == 0 && fcntl(mapped[0], F_SETSIG, SIGSTOP) == 0 && fcntl(mapped[0], F_SETFL, O_ASYNC) == 0);
    for (;; usleep(10000)) {
        CHECK(write(mapped[1], "", 1) == 1 && read(mapped[0], &byte, 1) == 1);
        for (int passed = 0; passed < milliseconds; passed += 50) usleep(50000), kill(lister, signal_for_lister);
        CHECK(kill(agent, SIGCONT) == 0);
    }
}

PROMISE(stall_a_listing_again_and_again) { keep_stopping_a_listers_agent(900, 0); }

// A thread that has a signal to take spins in such a fault, and never sleeps.
PROMISE(stall_a_listing_awake) { keep_stopping_a_listers_agent(20000, SIGUSR1); }

static void *spin(void *unused) {
    for (;;) {}
    return unused;
}

static volatile bool is_writing;

static void *write_at_the_lowest_priority(void *unused) {
    static char piece[64 << 10];
    struct iovec pieces[1024];
    for (int index = 0; index < 1024; index++) pieces[index] = (struct iovec){piece, sizeof piece};
    int file = open("/rack/common/own", O_CREAT | O_RDWR, 0600);
    CHECK(sched_setscheduler(0, SCHED_IDLE, &(struct sched_param){0}) == 0);
    is_writing = true;
    CHECK(writev(file, pieces, 1024) > 0);
    return unused;
}

// No page fault is needed. One thread is slow in a write, and another keeps the folder locked while it waits to remove that file.
PROMISE(starve_a_write) {
    start_thread(write_at_the_lowest_priority, NULL);
    while (!is_writing) usleep(1000);
    start_thread(spin, NULL), start_thread(spin, NULL);
    say("ready");
    unlink("/rack/common/own");
    pause();
}

static void *keep_writing(void *unused) {
    for (;;) write_at_the_lowest_priority(NULL);
    return unused;
}

// The same for ever, however fast the machine is. With `rename` there is always a file to wait for.
PROMISE(starve_writes) {
    start_thread(keep_writing, NULL);
    while (!is_writing) usleep(1000);
    for (int count = 0; count < 8; count++) start_thread(spin, NULL);
    say("ready");
    for (;;) rename("/rack/common/own", "/rack/common/other"), rename("/rack/common/other", "/rack/common/own");
}

// Each of these gets as much of a CPU as the whole monitor would.
PROMISE(spin_in_many_sessions) {
    int go[2];
    char byte;
    CHECK(pipe(go) == 0);
    for (long left = atol(argument); left > 0; left--)
        IN_CHILD({
            CHECK(setsid() > 0 && close(go[1]) == 0 && read(go[0], &byte, 1) == 0);
            for (double end = now() + 1000; now() < end;) {}
        });
    say("ready");
    close(go[1]);
    pause();
}
