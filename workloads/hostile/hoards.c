// Ways to hold a compute node's memory that no pager sees. Each stops at a few hundred MiB.
#include "../semantics/check.h"

#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/socket.h>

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

// Only a cgroup sees these. It takes 1 GiB.
PROMISE(hoard_socket_buffers) {
    static char buffer[64 << 10];
    struct rlimit limit;
    CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
    limit.rlim_cur = limit.rlim_max;
    CHECK(setrlimit(RLIMIT_NOFILE, &limit) == 0);
    for (long held = 0, written; held < GIB;) {
        int ends[2];
        CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends) == 0);
        for (int end = 0; end < 2; end++)
            while ((written = write(ends[end], buffer, sizeof buffer)) > 0) held += written;
    }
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
