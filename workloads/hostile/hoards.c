// Ways to hold a compute node's memory that no pager sees. Each stops at a few hundred MiB.
#include "../semantics/check.h"

#include <netinet/in.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/socket.h>
#include <sys/stat.h>

#define HOARD_BYTES (400 * MIB)
#define FAR_AWAY (1L << 40)

static void become_paged(void) { map(256 * MIB, 0); }

static void keep(void) {
    dprintf(1, "hoarding\n");
    sleep(30);
}

PROMISE(hoard_read_only_pages) {
    become_paged();
    int file = filled_file(MIB, 1);
    for (long held = 0; held < HOARD_BYTES; held += MIB) {
        char *pages = mmap((void *)(FAR_AWAY + 2 * held), MIB, READ_WRITE, MAP_PRIVATE | MAP_FIXED, file, 0);
        CHECK(pages != MAP_FAILED);
        memset(pages, 1, MIB);
        CHECK(mprotect(pages, MIB, PROT_READ) == 0);
    }
    keep();
}

// Two tables for each mapping of one clean page.
PROMISE(hoard_page_tables) {
    int file = open("/bin/sh", O_RDONLY);
    for (long table = 0; table < HOARD_BYTES / PAGE / 2; table++) {
        volatile char *page = mmap((void *)(FAR_AWAY + table * GIB), PAGE, PROT_READ, MAP_PRIVATE | MAP_FIXED, file, 0);
        CHECK(page != MAP_FAILED && *page == 0x7f);
    }
    keep();
}

// Each fork copies the kernel's record of every mapping, the supervisor's and the pager's.
PROMISE(hoard_records) {
    for (long i = 0; i < 20000; i++)
        mmap((void *)(FAR_AWAY + 2 * i * PAGE), PAGE, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
    for (int i = 0; i < 100; i++) IN_CHILD(pause());
    keep();
}

// The filter lets `mmap` pass unseen if it comes from a place where an agent's code may be.
PROMISE(hoard_unsupervised_memory) {
    become_paged();
    void *code = mmap((void *)0x568040000000, PAGE, READ_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
    CHECK(code != MAP_FAILED);
    // mov r10, rcx; mov eax, SYS_mmap; syscall; ret
    memcpy(code, "\x49\x89\xca\xb8\x09\0\0\0\x0f\x05\xc3", 11);
    typeof(mmap) *unseen_mmap = code;
    memset(unseen_mmap(NULL, HOARD_BYTES, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1, HOARD_BYTES);
    keep();
}

// Each adds a megabyte to `/proc/PID/maps`.
static void map_by_a_long_path(int times) {
    char name[256] = "";
    CHECK(chdir("/dev/shm") == 0);
    memset(name, 'x', 255);
    for (int depth = 0; depth < 4000; depth++) CHECK(mkdir(name, 0700) == 0 && chdir(name) == 0);
    int file = open(name, O_RDWR | O_CREAT, 0600);
    while (times--) CHECK(mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE, file, 0) != MAP_FAILED);
}

PROMISE(hoard_behind_long_paths) {
    pid_t child = IN_CHILD(map_by_a_long_path(60000); raise(SIGSTOP));
    CHECK(waitpid(child, NULL, WUNTRACED) == child);
    // The next survey has begun by then.
    sleep(11);
    hoard_unsupervised_memory();
}

PROMISE(become_paged_with_long_paths) {
    map_by_a_long_path(500);
    become_paged();
    keep();
}

static void allow_all_descriptors(void) {
    struct rlimit limit;
    CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
    limit.rlim_cur = limit.rlim_max;
    CHECK(setrlimit(RLIMIT_NOFILE, &limit) == 0);
}

static long fill_socket(int socket) {
    static char buffer[64 << 10];
    long held = 0;
    for (long written; (written = send(socket, buffer, sizeof buffer, MSG_DONTWAIT)) > 0;) held += written;
    return held;
}

// Leaves both in a message that nobody reads.
static void put_in_flight(int ends[2]) {
    static int carrier[2], carried;
    if (carried++ % 64 == 0) CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, carrier) == 0);
    struct {
        struct cmsghdr header;
        int ends[2];
    } rights = {{CMSG_LEN(2 * sizeof(int)), SOL_SOCKET, SCM_RIGHTS}, {ends[0], ends[1]}};
    struct msghdr message = {NULL, 0, &(struct iovec){"x", 1}, 1, &rights, sizeof rights};
    CHECK(sendmsg(carrier[0], &message, 0) == 1 && close(ends[0]) == 0 && close(ends[1]) == 0);
}

// The argument says where they are kept: `open`, `orphaned` by their sender, or `in_flight`.
PROMISE(hoard_socket_buffers) {
    allow_all_descriptors();
    for (long held = 0; held < HOARD_BYTES;) {
        int ends[2];
        CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0);
        held += fill_socket(ends[0]);
        if (strcmp(argument, "orphaned") == 0) close(ends[0]);
        if (strcmp(argument, "in_flight") == 0) put_in_flight(ends);
    }
    keep();
}

PROMISE(hoard_tcp_buffers) {
    allow_all_descriptors();
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    CHECK(bind(listener, (void *)&address, sizeof address) == 0 && listen(listener, 1) == 0);
    CHECK(getsockname(listener, (void *)&address, &(socklen_t){sizeof address}) == 0);
    for (long held = 0; held < HOARD_BYTES;) {
        int sender = socket(AF_INET, SOCK_STREAM, 0);
        CHECK(connect(sender, (void *)&address, sizeof address) == 0 && accept(listener, NULL, NULL) >= 0);
        held += fill_socket(sender);
    }
    keep();
}

// The argument is a range, such as 40000-40999. Give it a network of its own.
PROMISE(hoard_ports) {
    allow_all_descriptors();
    struct sockaddr_in any = {AF_INET};
    for (int port = atoi(argument), last = atoi(strchr(argument, '-') + 1); port <= last; port++) {
        any.sin_port = htons(port);
        bind(socket(AF_INET, SOCK_STREAM, 0), (void *)&any, sizeof any);
        bind(socket(AF_INET, SOCK_DGRAM, 0), (void *)&any, sizeof any);
    }
    keep();
}

// The monitor keeps a page of names for each open folder.
PROMISE(hoard_listings) {
    allow_all_descriptors();
    char name[300] = "/tmp/";
    for (int i = 0; i < 1000; i++) {
        sprintf(name + 5, "%0250d", i);
        CHECK(mknod(name, S_IFREG | 0600, 0) == 0);
    }
    for (long held = 0; held < HOARD_BYTES; held += 250 * 1000)
        CHECK(syscall(SYS_getdents64, open("/tmp", O_RDONLY), name, sizeof name) > 0);
    keep();
}

// The argument is how many.
PROMISE(hoard_processes) {
    for (long left = atol(argument); left > 0; left--) IN_CHILD(pause());
    keep();
}

// A full set takes 2 MiB, and a full queue up to 1 MiB.
PROMISE(run_out_of_semaphores_and_queues) {
    int sets = 0, queues = 0;
    while (sets < 32 && semget(IPC_PRIVATE, 32000, 0600) >= 0) sets++;
    CHECK(sets > 0 && sets < 32 && errno == ENOSPC);
    while (queues < 64 && msgget(IPC_PRIVATE, 0600) >= 0) queues++;
    CHECK(queues > 0 && queues < 64 && errno == ENOSPC);
}
