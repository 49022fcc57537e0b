// What a job keeps when it is moved to another compute node. Each check sets something up, waits to be moved, and looks again.
#include "check.h"

#include <dirent.h>
#include <linux/futex.h>
#include <linux/membarrier.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <spawn.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/shm.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <sys/times.h>
#include <sys/un.h>
#include <xmmintrin.h>

// A small process is moved by copying, and a paged one by its page table. This advice has the supervisor page a process.
__attribute__((constructor)) static void become_paged_if_asked(void) {
    if (getenv("PAGED")) CHECK(madvise(map(PAGE, MAP_PRIVATE), PAGE, MADV_DOFORK) == 0);
}

// Each move gives the job's clocks new offsets.
static void read_offsets(char text[static 128]) {
    int file = open("/proc/self/timens_offsets", O_RDONLY);
    long length = read(file, text, 127);
    CHECK(length > 0 && close(file) == 0);
    text[length] = 0;
}

static void await_move(const char *announcement) {
    char before[128], after[128];
    read_offsets(before);
    CHECK(!*announcement || write(1, announcement, strlen(announcement)) > 0);
    do usleep(2000), read_offsets(after);
    while (strcmp(before, after) == 0);
}

// It waits for two moves, so that a rebuilt job is described too.
static void await_moves(void) {
    for (int move = 0; move < 2 && on_rack(); move++) await_move("");
}

static bool reads(int file, const char *wanted) {
    char found[64] = "";
    return read(file, found, *wanted ? strlen(wanted) : 1) >= 0 && strcmp(found, wanted) == 0;
}

static void put(int file, const char *text) { CHECK(write(file, text, strlen(text)) == (long)strlen(text)); }

static char removal[] = "rm -rf /tmp/moves-XXXXXX";

static void remove_folder(void) { CHECK(system(removal) == 0); }

static void enter_new_folder(void) { CHECK(chdir(mkdtemp(strchr(removal, '/'))) == 0 && atexit(remove_folder) == 0); }

static sigset_t block(int signal) {
    sigset_t set;
    CHECK(sigemptyset(&set) == 0 && sigaddset(&set, signal) == 0 && sigprocmask(SIG_BLOCK, &set, NULL) == 0);
    return set;
}

PROMISE(a_move_keeps_private_memory_and_what_was_asked_for_it) {
    char *plain = map(32 * MIB, MAP_PRIVATE), *wiped = map(MIB, MAP_PRIVATE), *heap = sbrk(MIB), stack[MIB];
    char *from_file = mmap(NULL, 4 * MIB, READ_WRITE, MAP_PRIVATE, filled_file(4 * MIB, 1), 0);
    fill(plain, 32 * MIB, 2), fill(wiped, MIB, 3), fill(heap, MIB, 4), fill(stack, MIB, 5), fill(from_file, MIB, 6);
    char *moved = mremap(plain, 8 * MIB, 8 * MIB, MREMAP_MAYMOVE | MREMAP_FIXED, map(8 * MIB, MAP_PRIVATE));
    CHECK(madvise(wiped, MIB, MADV_WIPEONFORK) == 0 && mprotect(moved, MIB, PROT_NONE) == 0 && mlock(heap, PAGE) == 0);
    FAILS(mlock(moved, PAGE), ENOMEM);
    pid_t child = IN_CHILD(fill(heap, MIB, 7); await_moves(); CHECK(holds(heap, MIB, 7) && holds(stack, MIB, 5)));
    await_moves();

    CHECK(WTERMSIG(status_of(IN_CHILD(prctl(PR_SET_DUMPABLE, 0); *(volatile char *)moved))) == SIGSEGV);
    CHECK(mprotect(moved, MIB, PROT_READ) == 0 && holds(moved, 8 * MIB, 2) && holds_at(plain + 8 * MIB, 24 * MIB, 2, 8 * MIB));
    CHECK(holds(heap, MIB, 4) && holds(stack, MIB, 5) && sbrk(8 * MIB) == heap + MIB && is_zero(heap + MIB, 8 * MIB));
    CHECK(holds(from_file, MIB, 6) && madvise(from_file, MIB, MADV_DONTNEED) == 0 && holds(from_file, 4 * MIB, 1));
    CHECK(holds(wiped, MIB, 3) && status_of(IN_CHILD(CHECK(is_zero(wiped, MIB)))) == 0 && status_of(child) == 0);
}

static void use_stack(long bytes) {
    char stack[bytes];
    fill(stack, bytes, 1);
    CHECK(holds(stack, bytes, 1));
}

PROMISE(a_move_keeps_the_memory_of_a_small_process_and_lets_it_grow) {
    char *hidden = map(4 * PAGE, MAP_PRIVATE), *only_read = map(64 * PAGE, MAP_PRIVATE), *heap = sbrk(8 * PAGE + 8), stack[PAGE];
    int huge_page_setting = prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0);
    fill(hidden, 4 * PAGE, 1), fill(heap, 8 * PAGE, 2), fill(stack, PAGE, 3);
    CHECK(is_zero(only_read, 64 * PAGE) && mprotect(hidden, 4 * PAGE, PROT_NONE) == 0);
    await_moves();

    CHECK(prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0) == huge_page_setting);
    CHECK(!on_rack() || getenv("PAGED") || resident_bytes(only_read, 64 * PAGE) == 0);
    CHECK(mprotect(hidden, 4 * PAGE, PROT_READ) == 0 && holds(hidden, 4 * PAGE, 1) && is_zero(only_read, 64 * PAGE));
    CHECK(syscall(SYS_brk, 0) == (long)heap + 8 * PAGE + 8 && sbrk(-4 * PAGE) != (void *)-1 && sbrk(64 * PAGE) != (void *)-1);
    CHECK(holds(heap, 4 * PAGE, 2) && is_zero(heap + 6 * PAGE, 60 * PAGE));
    use_stack(MIB);
    evict(heap, 4 * PAGE);
    await_moves();
    use_stack(4 * MIB);
    CHECK(holds(hidden, 4 * PAGE, 1) && holds(heap, 4 * PAGE, 2) && holds(stack, PAGE, 3));
}

// A rebuilt child begins as a copy of its parent or its last sibling, and must keep none of their stores.
PROMISE(a_move_gives_no_process_the_private_stores_of_its_relatives) {
    enum { CHILDREN = 4 };
    int file = filled_file(8 * PAGE, 1);
    char *pages = mmap(NULL, 8 * PAGE, READ_WRITE, MAP_PRIVATE, file, 0);
    CHECK(pages != MAP_FAILED && close(file) == 0);
    fill(pages + 7 * PAGE, PAGE, 2);
    pid_t children[CHILDREN];
    int own = 0;
    while (own < CHILDREN && (children[own] = fork()) != 0) own++;
    fill(pages + own * PAGE, PAGE, 10 + own);
    if (own == 1) fill(pages + 7 * PAGE, PAGE, 3), CHECK(setsid() > 0);
    pid_t session = getsid(0), parent = getppid();
    await_moves();
    for (int page = 0; page < 7; page++)
        CHECK(page == own ? holds(pages + page * PAGE, PAGE, 10 + own) : holds_at(pages + page * PAGE, PAGE, 1, page * PAGE));
    CHECK(holds(pages + 7 * PAGE, PAGE, own == 1 ? 3 : 2) && getsid(0) == session && getppid() == parent);
    if (own < CHILDREN) _exit(0);
    for (int child = 0; child < CHILDREN; child++) CHECK(status_of(children[child]) == 0);
}

PROMISE(a_move_keeps_shared_memory_shared) {
    int sealed = memfd_create("sealed", MFD_ALLOW_SEALING), go[2];
    int segments[] = {shmget(IPC_PRIVATE, 24 * MIB, 0600), shmget(IPC_PRIVATE, PAGE, 0600)};
    CHECK(ftruncate(sealed, MIB) == 0 && fcntl(sealed, F_ADD_SEALS, F_SEAL_GROW) == 0 && pipe(go) == 0);
    long sizes[] = {PAGE, 8 * MIB, MIB, 24 * MIB, PAGE};
    char *all[] = {map(PAGE, MAP_SHARED), map(8 * MIB, MAP_SHARED), mmap(NULL, MIB, READ_WRITE, MAP_SHARED, sealed, 0),
                   shmat(segments[0], NULL, 0), shmat(segments[1], NULL, 0)};
    for (int n = 0; n < 5; n++) fill(all[n], sizes[n], n);
    CHECK(shmctl(segments[0], IPC_RMID, NULL) == 0 && shmctl(segments[1], IPC_RMID, NULL) == 0);
    pid_t child = IN_CHILD(CHECK(reads(go[0], "go")); for (int n = 0; n < 5; n++) fill(all[n], sizes[n], n + 5));
    await_moves();

    struct shmid_ds status;
    CHECK(shmctl(segments[0], IPC_STAT, &status) == 0 && status.shm_nattch == 2);
    for (int n = 0; n < 5; n++) CHECK(holds(all[n], sizes[n], n));
    put(go[1], "go");
    CHECK(status_of(child) == 0 && fcntl(sealed, F_GET_SEALS) == F_SEAL_GROW);
    for (int n = 0; n < 5; n++) CHECK(holds(all[n], sizes[n], n + 5));
    CHECK(shmdt(all[3]) == 0 && shmdt(all[4]) == 0);
    FAILS(shmctl(segments[0], IPC_STAT, &status), EINVAL);
}

PROMISE(a_move_keeps_open_files_with_their_offsets_and_locks) {
    enter_new_folder();
    int shared = open("file", O_RDWR | O_CREAT | O_CLOEXEC, 0600), unlinked = open("gone", O_RDWR | O_CREAT, 0600);
    int read_only = open("read-only", O_WRONLY | O_CREAT | O_APPEND, 0400), copy = dup2(shared, 700);
    put(shared, "abcdef"), put(unlinked, "nameless"), put(read_only, "one");
    struct flock range = {.l_type = F_WRLCK, .l_start = 2, .l_len = 3};
    CHECK(unlink("gone") == 0 && lseek(shared, 1, SEEK_SET) == 1 && flock(shared, LOCK_EX) == 0);
    CHECK(fcntl(shared, F_SETLK, &range) == 0);
    int mapped = open("read-only", O_RDONLY);
    CHECK(flock(mapped, LOCK_EX) == 0 && mmap(NULL, PAGE, PROT_READ, MAP_SHARED, mapped, 0) != MAP_FAILED && close(mapped) == 0);
    struct stat before, after;
    DIR *folder = opendir(".");
    CHECK(stat("file", &before) == 0 && readdir(folder));
    await_moves();

    CHECK(reads(shared, "bc") && reads(copy, "de") && fcntl(shared, F_GETFD) == FD_CLOEXEC && fcntl(copy, F_GETFD) == 0);
    CHECK(lseek(unlinked, 0, SEEK_SET) == 0 && reads(unlinked, "nameless"));
    put(read_only, "two");
    CHECK(reads(open("read-only", O_RDONLY), "onetwo"));
    CHECK(fstat(copy, &after) == 0 && before.st_dev == after.st_dev && before.st_ino == after.st_ino);
    CHECK(readdir(folder) && readdir(folder) && readdir(folder) && !readdir(folder));
    FAILS(flock(read_only, LOCK_SH | LOCK_NB), EWOULDBLOCK);
    int other = open("file", O_RDWR);
    FAILS(flock(other, LOCK_SH | LOCK_NB), EWOULDBLOCK);
    range = (struct flock){.l_type = F_RDLCK};
    CHECK(status_of(IN_CHILD(CHECK(fcntl(other, F_GETLK, &range) == 0 && range.l_start == 2 && range.l_len == 3))) == 0);
}

// Each file is opened twice, and mapped through one of the two. A child has the mappings, but no descriptor for them.
PROMISE(a_mapping_keeps_the_open_file_that_it_was_made_through_over_a_move) {
    const char *tops[] = {"/tmp", "/dev/shm", "/rack"};
    char paths[6][32], *mappings[6];
    int mapped[6], other[6], go[2];
    for (int n = 0; n < 6; n++) {
        sprintf(paths[n], "%s/moves-XXXXXX", on_rack() ? tops[n % 3] : "/dev/shm");
        int made = mkstemp(paths[n]), access = n < 2 ? O_RDWR : O_RDONLY;
        CHECK(ftruncate(made, 2 * PAGE) == 0 && close(made) == 0);
        other[n] = open(paths[n], access), mapped[n] = open(paths[n], access);
        mappings[n] = mmap(NULL, 2 * PAGE, n == 2 ? PROT_READ : READ_WRITE, n < 3 ? MAP_SHARED : MAP_PRIVATE, mapped[n], 0);
        CHECK(madvise(mappings[n], 2 * PAGE, MADV_RANDOM) == 0);
        if (n != 2) fill(mappings[n], PAGE, n);
    }
    CHECK(pipe(go) == 0);
    pid_t child = IN_CHILD(for (int n = 0; n < 6; n++) CHECK(close(mapped[n]) == 0 && close(other[n]) == 0);
                           put(go[1], "closed"); await_moves();
                           for (int n = 0; n < 6; n++) CHECK(n == 2 || holds(mappings[n], PAGE, n));
                           put(go[1], "moved"); pause());
    CHECK(close(go[1]) == 0 && reads(go[0], "closed") && reads(go[0], "moved"));

    for (int n = 0; n < 6; n++) {
        CHECK(munmap(mappings[n], 2 * PAGE) == 0 && flock(other[n], LOCK_EX) == 0 && close(other[n]) == 0);
        CHECK(flock(mapped[n], LOCK_EX) == 0 && close(mapped[n]) == 0);
        other[n] = open(paths[n], O_RDONLY);
        FAILS(flock(other[n], LOCK_SH | LOCK_NB), EWOULDBLOCK);
    }
    CHECK(kill(child, SIGKILL) == 0 && status_of(child) == SIGKILL);
    for (int n = 0; n < 6; n++) CHECK(flock(other[n], LOCK_EX) == 0 && unlink(paths[n]) == 0);
}

static bool locks(int file, short type, long start, long length) {
    return fcntl(file, F_SETLK, &(struct flock){.l_type = type, .l_start = start, .l_len = length}) == 0;
}

// To find a mapping's open file, a small process is lent the candidates. Closing one of those must cost it no lock.
PROMISE(a_move_keeps_the_lock_of_a_process_that_has_mapped_a_file_that_another_has_open) {
    char path[] = "/tmp/moves-XXXXXX";
    int mapped = mkstemp(path), go[2];
    CHECK(ftruncate(mapped, 2 * PAGE) == 0 && mmap(NULL, 2 * PAGE, PROT_READ, MAP_SHARED, mapped, 0) != MAP_FAILED && pipe(go) == 0);
    pid_t child = IN_CHILD(CHECK(close(mapped) == 0 && locks(open(path, O_RDWR), F_WRLCK, 0, 1));
                           put(go[1], "locked"); await_moves(); put(go[1], "moved"); pause());
    CHECK(close(go[1]) == 0 && reads(go[0], "locked") && reads(go[0], "moved") && !locks(mapped, F_WRLCK, 0, 1));
    CHECK(kill(child, SIGKILL) == 0 && status_of(child) == SIGKILL && unlink(path) == 0);
}

PROMISE(a_move_keeps_locks_on_the_racks_files_with_their_owners) {
    char path[32];
    int file = mkstemp(strcpy(path, on_rack() ? "/rack/moves-XXXXXX" : "/tmp/moves-XXXXXX")), go[2], done[2];
    CHECK(pipe(go) == 0 && pipe(done) == 0 && flock(file, LOCK_EX) == 0 && locks(file, F_WRLCK, 2, 3));
    pid_t child = IN_CHILD(CHECK(locks(file, F_RDLCK, 10, 0)); put(done[1], "done"); CHECK(reads(go[0], "go")));
    CHECK(reads(done[0], "done"));
    await_moves();

    int other = open(path, O_RDWR);
    FAILS(flock(other, LOCK_SH | LOCK_NB), EWOULDBLOCK);
    CHECK(status_of(IN_CHILD(CHECK(!locks(other, F_RDLCK, 4, 1) && locks(other, F_WRLCK, 5, 5)))) == 0);
    CHECK(!locks(file, F_WRLCK, GIB, 1) && locks(file, F_WRLCK, 0, 10));
    put(go[1], "go");
    CHECK(status_of(child) == 0 && locks(file, F_WRLCK, GIB, 1) && close(file) == 0);
    CHECK(flock(other, LOCK_EX) == 0 && status_of(IN_CHILD(CHECK(locks(other, F_WRLCK, 0, 0)))) == 0 && unlink(path) == 0);
}

PROMISE(a_move_keeps_what_pipes_and_local_sockets_hold) {
    enter_new_folder();
    int open_pipe[2], closed_pipe[2], pair[2], widowed[2], listener = socket(AF_UNIX, SOCK_STREAM, 0);
    CHECK(pipe2(open_pipe, O_NONBLOCK) == 0 && pipe(closed_pipe) == 0 && mkfifo("fifo", 0600) == 0);
    CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair) == 0 && socketpair(AF_UNIX, SOCK_STREAM, 0, widowed) == 0);
    int fifo = open("fifo", O_RDWR);
    put(open_pipe[1], "open"), put(closed_pipe[1], "closed"), put(fifo, "named");
    put(pair[0], "there"), put(pair[1], "back"), put(widowed[1], "last");
    CHECK(close(closed_pipe[1]) == 0 && close(widowed[1]) == 0 && shutdown(pair[0], SHUT_WR) == 0);
    CHECK(fcntl(open_pipe[0], F_SETPIPE_SZ, MIB) == MIB);
    struct sockaddr_un name = {AF_UNIX};
    sprintf(name.sun_path, "/dev/shm/../shm/moves-%d", getpid());
    CHECK(bind(listener, &name, sizeof name) == 0 && listen(listener, 4) == 0);
    await_moves();

    CHECK(reads(open_pipe[0], "open") && !reads(open_pipe[0], "") && errno == EAGAIN);
    CHECK(reads(closed_pipe[0], "closed") && reads(closed_pipe[0], "") && fcntl(open_pipe[1], F_GETPIPE_SZ) == MIB);
    CHECK(reads(open("fifo", O_RDONLY), "named") && reads(widowed[0], "last") && reads(widowed[0], ""));
    put(pair[1], "!");
    CHECK(reads(pair[1], "there") && reads(pair[1], "") && reads(pair[0], "back!"));
    CHECK(connect(socket(AF_UNIX, SOCK_STREAM, 0), &name, sizeof name) == 0 && accept(listener, NULL, NULL) >= 0);
    CHECK(unlink(name.sun_path) == 0);
}

// What /proc calls this process's files and shared mappings, with no numbers of devices or inodes.
static void list_names(char text[static 4096]) {
    char command[256];
    sprintf(command, "readlink /proc/%d/fd/* | grep ^/; grep ' rw-s ' /proc/%d/maps | cut -d/ -f2-", getpid(), getpid());
    FILE *names = popen(command, "r");
    text[fread(text, 1, 4095, names)] = 0;
    CHECK(pclose(names) == 0);
}

static int file_with(const char *path, int flags, const char *text) {
    int file = open(path, O_RDWR | flags, 0600);
    put(file, text);
    CHECK(lseek(file, 0, SEEK_SET) == 0);
    return file;
}

PROMISE(a_move_keeps_the_names_of_removed_files) {
    const char *tops[] = {"/tmp", "/dev/shm", on_rack() ? "/rack" : "/tmp"}, *texts[] = {"old", "new", "deep", "unnamed"};
    char before[4096], after[4096], folders[3][32];
    int files[3][4], memfd = memfd_create("name", 0), lowest = dup(0);
    for (int top = 0; top < 3; top++) {
        sprintf(folders[top], "%s/moves-XXXXXX", tops[top]);
        CHECK(chdir(mkdtemp(folders[top])) == 0 && system("mkdir -p a/b") == 0);
        files[top][0] = file_with("reused", O_CREAT, texts[0]);
        // Once, the file that has the name now comes before the one that had it.
        CHECK(unlink("reused") == 0 && (top > 0 || close(lowest) == 0));
        files[top][1] = file_with("reused", O_CREAT, texts[1]);
        files[top][2] = file_with("a/b/c", O_CREAT, texts[2]);
        files[top][3] = file_with("a", O_TMPFILE | O_EXCL, texts[3]);
        CHECK(system("rm -r a") == 0);
    }
    CHECK(mmap(NULL, PAGE, READ_WRITE, MAP_SHARED, files[0][0], 0) != MAP_FAILED && map(8 * MIB, MAP_SHARED));
    CHECK(mmap(NULL, PAGE, READ_WRITE, MAP_SHARED, memfd, 0) != MAP_FAILED);
    list_names(before);
    await_moves();

    list_names(after);
    if (strcmp(before, after)) fprintf(stderr, "%s\n%s", before, after);
    CHECK(strcmp(before, after) == 0 && strstr(after, "/a/b/c (deleted)\n"));
    for (int top = 0; top < 3; top++) {
        for (int n = 0; n < 4; n++) CHECK(reads(files[top][n], texts[n]));
        CHECK(chdir(folders[top]) == 0 && reads(open("reused", O_RDONLY), "new"));
        FAILS(access("a", F_OK), ENOENT);
        CHECK(unlink("reused") == 0 && chdir("/") == 0 && rmdir(folders[top]) == 0);
    }
}

static pid_t peer_of(int socket) {
    struct ucred peer;
    CHECK(getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &(socklen_t){sizeof peer}) == 0 && peer.uid == getuid());
    return peer.pid;
}

PROMISE(a_move_keeps_the_addresses_and_peers_of_local_sockets) {
    enter_new_folder();
    struct sockaddr_un name = {AF_UNIX, "socket"}, found = {0};
    int listener = socket(AF_UNIX, SOCK_STREAM, 0), client = socket(AF_UNIX, SOCK_STREAM, 0), ends[2];
    pid_t server = IN_CHILD(CHECK(bind(listener, &name, sizeof name) == 0 && listen(listener, 4) == 0));
    CHECK(status_of(server) == 0 && pipe(ends) == 0);
    pid_t caller = IN_CHILD(CHECK(connect(client, &name, sizeof name) == 0));
    int accepted = accept(listener, NULL, NULL);
    struct stat before[3], after[3];
    CHECK(status_of(caller) == 0 && !fstat(client, before) && !fstat(ends[0], before + 1) && !stat("socket", before + 2));
    await_moves();

    socklen_t length = 5;
    CHECK(getsockname(accepted, &found, &length) == 0 && length == 9 && strcmp(found.sun_path, "soc") == 0);
    CHECK(getpeername(client, &found, &length) == 0 && strcmp(found.sun_path, "socket") == 0);
    CHECK(getsockname(client, &found, &length) == 0 && length == 2 && peer_of(client) == server && peer_of(accepted) == caller);
    CHECK(!fstat(client, after) && !fstat(ends[1], after + 1) && !stat("socket", after + 2));
    for (int n = 0; n < 3; n++) CHECK(before[n].st_ino == after[n].st_ino && before[n].st_dev == after[n].st_dev);
    int late = socket(AF_UNIX, SOCK_STREAM, 0);
    CHECK(connect(late, &name, sizeof name) == 0 && peer_of(late) == server);
}

static bool has_sender(int socket, struct sockaddr_un *name, socklen_t wanted) {
    struct sockaddr_un found;
    socklen_t length = sizeof found;
    return recvfrom(socket, &(char){0}, 1, 0, &found, &length) == 1 && length == wanted && !memcmp(&found, name, length);
}

PROMISE(a_local_connection_names_its_sender_after_a_move) {
    enter_new_folder();
    struct sockaddr_un names[] = {{AF_UNIX, "a/server"}, {AF_UNIX}}, own = {AF_UNIX, "client"};
    socklen_t lengths[] = {11, 3 + sprintf(names[1].sun_path + 1, "%s", removal)};
    int clients[4], accepted[4];
    CHECK(mkdir("a", 0700) == 0);
    for (int n = 0; n < 4; n++) {
        int kind = n < 2 ? SOCK_STREAM : SOCK_SEQPACKET, listener = socket(AF_UNIX, kind, 0);
        clients[n] = socket(AF_UNIX, kind, 0);
        CHECK(n != 1 || bind(clients[n], &own, sizeof own) == 0);
        CHECK(bind(listener, names + n % 2, lengths[n % 2]) == 0 && listen(listener, 1) == 0);
        CHECK(connect(clients[n], names + n % 2, lengths[n % 2]) == 0 && (accepted[n] = accept(listener, NULL, NULL)) >= 0);
        CHECK(close(listener) == 0 && (n % 2 || unlink("a/server") == 0));
    }
    CHECK(rmdir("a") == 0);
    put(accepted[0], "!");
    CHECK(close(accepted[0]) == 0);
    await_moves();

    for (int n = 1; n < 4; n++) put(accepted[n], "!"), put(clients[n], "?");
    for (int n = 0; n < 4; n++) CHECK(has_sender(clients[n], names + n % 2, lengths[n % 2]));
    CHECK(has_sender(accepted[1], &own, 9) && has_sender(accepted[2], &own, 0));
}

// The listener takes both IPv4 and IPv6.
static int listen_on_any_port(struct sockaddr_in *address) {
    struct sockaddr_in6 own = {AF_INET6};
    int listener = socket(AF_INET6, SOCK_STREAM, 0);
    CHECK(bind(listener, &own, sizeof own) == 0 && listen(listener, 4) == 0);
    CHECK(getsockname(listener, &own, &(socklen_t){sizeof own}) == 0);
    *address = (struct sockaddr_in){AF_INET, own.sin6_port, {htonl(INADDR_LOOPBACK)}};
    return listener;
}

static void connect_ends(int listener, struct sockaddr_in *address, int ends[static 2]) {
    ends[0] = socket(AF_INET, SOCK_STREAM, 0);
    CHECK(connect(ends[0], address, sizeof *address) == 0 && (ends[1] = accept(listener, NULL, NULL)) >= 0);
}

PROMISE(a_move_keeps_connections_within_a_private_network) {
    struct sockaddr_in address, before, after;
    int listener = listen_on_any_port(&address), both[2], half[2], widowed[2], late[2], option = 1;
    socklen_t length = sizeof before;
    connect_ends(listener, &address, both), connect_ends(listener, &address, half), connect_ends(listener, &address, widowed);
    put(both[0], "there"), put(both[1], "back"), put(half[0], "end"), put(widowed[0], "last");
    CHECK(shutdown(half[0], SHUT_WR) == 0 && close(widowed[0]) == 0 && getsockname(both[0], &before, &length) == 0);
    CHECK(setsockopt(both[0], SOL_TCP, TCP_NODELAY, &option, sizeof option) == 0);
    await_moves();

    put(both[1], "!"), put(half[1], "still");
    CHECK(reads(both[1], "there") && reads(half[1], "end") && reads(half[1], "") && reads(half[0], "still"));
    CHECK(reads(both[0], "back") && reads(both[0], "!") && reads(widowed[1], "last") && reads(widowed[1], ""));
    CHECK(getsockname(both[0], &after, &length) == 0 && before.sin_port == after.sin_port);
    CHECK(getsockopt(both[0], SOL_TCP, TCP_NODELAY, &option, &length) == 0 && option == 1);
    connect_ends(listener, &address, late);
}

PROMISE(a_move_loses_no_byte_of_a_connection_that_is_full) {
    struct sockaddr_in address;
    int ends[2];
    connect_ends(listen_on_any_port(&address), &address, ends);
    char *bytes = map(24 * MIB, MAP_PRIVATE);
    pid_t sender = IN_CHILD(fill(bytes, 24 * MIB, 1); CHECK(write(ends[0], bytes, 24 * MIB) == 24 * MIB));
    CHECK(close(ends[0]) == 0 && recv(ends[1], bytes, 4 * MIB, MSG_WAITALL) == 4 * MIB);
    await_moves();
    CHECK(recv(ends[1], bytes + 4 * MIB, 20 * MIB, MSG_WAITALL) == 20 * MIB && reads(ends[1], ""));
    CHECK(holds(bytes, 24 * MIB, 1) && status_of(sender) == 0);
}

PROMISE(a_move_keeps_event_files_and_who_watches_them) {
    sigset_t set = block(SIGUSR1);
    int epoll = epoll_create1(0), counter = eventfd(3, EFD_SEMAPHORE), signals = signalfd(-1, &set, 0);
    int fired = timerfd_create(CLOCK_MONOTONIC, 0), distant = timerfd_create(CLOCK_REALTIME, 0);
    struct itimerspec setting = {.it_value = {time(NULL) + 1000}};
    CHECK(timerfd_settime(distant, TFD_TIMER_ABSTIME, &setting, NULL) == 0);
    CHECK(timerfd_settime(fired, 0, &(struct itimerspec){.it_value.tv_nsec = 1}, NULL) == 0);
    struct epoll_event event = {EPOLLIN, {.u64 = 1L << 40}};
    CHECK(epoll_ctl(epoll, EPOLL_CTL_ADD, signals, &event) == 0 && epoll_ctl(epoll, EPOLL_CTL_ADD, distant, &event) == 0);
    await_moves();

    eventfd_t count;
    CHECK(eventfd_read(counter, &count) == 0 && count == 1 && eventfd_read(fired, &count) == 0 && count == 1);
    CHECK(timerfd_gettime(distant, &setting) == 0 && setting.it_value.tv_sec > 500 && setting.it_value.tv_sec <= 1000);
    CHECK(epoll_wait(epoll, &event, 1, 0) == 0 && raise(SIGUSR1) == 0);
    CHECK(epoll_wait(epoll, &event, 1, -1) == 1 && event.data.u64 == 1L << 40);
    CHECK(epoll_ctl(epoll, EPOLL_CTL_DEL, distant, NULL) == 0);
}

static char signal_stack[64 << 10];
static volatile int signal_values;

static void add_value(int signal, siginfo_t *information, void *context) {
    CHECK((char *)&signal > signal_stack && (char *)&signal < signal_stack + sizeof signal_stack);
    signal_values = 10 * signal_values + information->si_int;
}

PROMISE(a_move_keeps_signals_and_timers) {
    sigset_t set = block(SIGRTMIN), alarms = block(SIGALRM);
    struct sigaction action = {.sa_sigaction = add_value, .sa_flags = SA_SIGINFO | SA_ONSTACK};
    stack_t stack = {signal_stack, 0, sizeof signal_stack};
    CHECK(sigaction(SIGRTMIN, &action, NULL) == 0 && sigaltstack(&stack, NULL) == 0 && signal(SIGHUP, SIG_IGN) != SIG_ERR);
    CHECK(pthread_sigqueue(pthread_self(), SIGRTMIN, (union sigval){1}) == 0);
    CHECK(sigqueue(getpid(), SIGRTMIN, (union sigval){2}) == 0 && sigqueue(getpid(), SIGRTMIN, (union sigval){3}) == 0);
    struct itimerval stopped = {.it_interval = {1000}};
    CHECK(setitimer(ITIMER_PROF, &stopped, NULL) == 0);
    timer_t deleted, timer;
    struct itimerspec setting = {{7}, {1000}};
    struct itimerval often = {{0, 1000}, {0, 1000}};
    CHECK(timer_create(CLOCK_MONOTONIC, NULL, &deleted) == 0 && timer_create(CLOCK_MONOTONIC, NULL, &timer) == 0);
    CHECK(timer_delete(deleted) == 0 && timer_settime(timer, 0, &setting, NULL) == 0 && setitimer(ITIMER_REAL, &often, NULL) == 0);
    await_moves();

    CHECK(raise(SIGHUP) == 0 && signal_values == 0 && sigprocmask(SIG_UNBLOCK, &set, NULL) == 0 && signal_values == 123);
    CHECK(timer_gettime(timer, &setting) == 0 && setting.it_interval.tv_sec == 7 && setting.it_value.tv_sec / 500 == 1);
    CHECK(getitimer(ITIMER_PROF, &stopped) == 0 && !timerisset(&stopped.it_value));
    for (int tick = 0; tick < 3; tick++) CHECK(sigwaitinfo(&alarms, NULL) == SIGALRM);
}

static void *keep_own_state(void *name) {
    static __thread void *own;
    pid_t tid = gettid();
    char found[16];
    own = name;
    _MM_SET_ROUNDING_MODE(_MM_ROUND_UP);
    CHECK(prctl(PR_SET_NAME, name) == 0 && setpriority(PRIO_PROCESS, tid, 19) == 0 && prctl(PR_SET_KEEPCAPS, 1) == 0);
    await_moves();
    CHECK(own == name && gettid() == tid && _MM_GET_ROUNDING_MODE() == _MM_ROUND_UP && getpriority(PRIO_PROCESS, tid) == 19);
    CHECK(prctl(PR_GET_NAME, found) == 0 && strcmp(found, name) == 0 && prctl(PR_GET_KEEPCAPS) == 1);
    return NULL;
}

static atomic_bool has_moved;

// Waits without a call, so that nothing but a move could touch the registers.
#define SPIN_UNTIL_MOVED "1: pause; cmpb $0, %[moved]; je 1b;"
#define EACH_VECTOR(instruction) ".irp n, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15;" instruction ";.endr;"
#define ALL_VECTORS "xmm0", "xmm1", "xmm2", "xmm3", "xmm4", "xmm5", "xmm6", "xmm7", "xmm8", "xmm9", "xmm10", "xmm11", "xmm12", "xmm13", "xmm14", "xmm15"

static void *hold_vectors(void *unused) {
    uint64_t before[16][4], after[16][4];
    fill(before, sizeof before, 1);
    __asm__ volatile(EACH_VECTOR("vmovdqu 32*\\n(%[before]), %%ymm\\n") SPIN_UNTIL_MOVED EACH_VECTOR("vmovdqu %%ymm\\n, 32*\\n(%[after])")
                     :
                     : [before] "r"(before), [after] "r"(after), [moved] "m"(has_moved)
                     : "memory", "cc", ALL_VECTORS);
    CHECK(holds(after, sizeof after, 1));
    return unused;
}

// One AMX tile of 16 rows with 64 bytes each.
static void *hold_a_tile(void *unused) {
    uint8_t shape[64] = {[0] = 1, [16] = 64, [48] = 16};
    uint64_t before[16][8], after[16][8];
    fill(before, sizeof before, 2);
    __asm__ volatile("ldtilecfg (%[shape]); tileloadd (%[before],%[row]), %%tmm0;" SPIN_UNTIL_MOVED "tilestored %%tmm0, (%[after],%[row])"
                     :
                     : [shape] "r"(shape), [before] "r"(before), [after] "r"(after), [row] "r"(64L), [moved] "m"(has_moved)
                     : "memory", "cc");
    CHECK(holds(after, sizeof after, 2));
    return unused;
}

// Tiles are checked only on a processor that has them.
PROMISE(a_move_keeps_the_vectors_and_tiles_of_running_threads) {
    enum { ARCH_REQ_XCOMP_PERM = 0x1023, TILE_DATA = 18 };
    bool has_tiles = syscall(SYS_arch_prctl, ARCH_REQ_XCOMP_PERM, TILE_DATA) == 0;
    pthread_t threads[] = {start_thread(hold_vectors, NULL), start_thread(has_tiles ? hold_a_tile : hold_vectors, NULL)};
    await_moves();
    has_moved = true;
    for (int n = 0; n < 2; n++) CHECK(pthread_join(threads[n], NULL) == 0);
}

static void await_moves_in_a_handler(int signal) {
    await_moves();
    has_moved = true;
}

// A thread that has ever used a tile has larger signal frames. On another processor, this checks only the usual frame.
PROMISE(a_move_inside_a_signal_handler_keeps_the_vectors_that_it_has_interrupted) {
    enum { ARCH_REQ_XCOMP_PERM = 0x1023, TILE_DATA = 18 };
    uint8_t shape[64] = {[0] = 1, [16] = 64, [48] = 16};
    if (syscall(SYS_arch_prctl, ARCH_REQ_XCOMP_PERM, TILE_DATA) == 0)
        __asm__ volatile("ldtilecfg %0; tilezero %%tmm0; tilerelease" : : "m"(shape));
    else
        put(1, "skipped the frame with tiles: this processor has no AMX\n");
    uint64_t before[16][4], after[16][4];
    long call = SYS_kill, pid = getpid();
    fill(before, sizeof before, 1);
    CHECK(signal(SIGUSR1, await_moves_in_a_handler) != SIG_ERR);
    __asm__ volatile(EACH_VECTOR("vmovdqu 32*\\n(%[before]), %%ymm\\n") "syscall;" EACH_VECTOR("vmovdqu %%ymm\\n, 32*\\n(%[after])")
                     : "+a"(call)
                     : "D"(pid), "S"(SIGUSR1), [before] "r"(before), [after] "r"(after)
                     : "memory", "cc", "rcx", "r11", ALL_VECTORS);
    CHECK(has_moved && holds(after, sizeof after, 1));
}

static void *die_holding(void *mutex) {
    CHECK(pthread_mutex_lock(mutex) == 0);
    await_moves();
    return NULL;
}

PROMISE(a_move_keeps_the_settings_of_threads_and_their_process) {
    pthread_mutex_t mutex;
    pthread_mutexattr_t robust;
    pthread_mutexattr_init(&robust), pthread_mutexattr_setrobust(&robust, PTHREAD_MUTEX_ROBUST);
    struct rlimit limit = {50, 60};
    CHECK(pthread_mutex_init(&mutex, &robust) == 0 && setrlimit(RLIMIT_NOFILE, &limit) == 0);
    CHECK(syscall(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED, 0) == 0);
    umask(027);
    pthread_t threads[] = {start_thread(keep_own_state, "one"), start_thread(keep_own_state, "two"), start_thread(die_holding, &mutex)};
    for (int n = 0; n < 3; n++) CHECK(pthread_join(threads[n], NULL) == 0);

    CHECK(pthread_mutex_lock(&mutex) == EOWNERDEAD && syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED, 0) == 0);
    CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0 && limit.rlim_cur == 50 && limit.rlim_max == 60 && umask(0) == 027);
    CHECK(strcmp(realpath("/proc/self/exe", NULL), realpath(program_invocation_name, NULL)) == 0);
}

static int reports[2];

// `parent` is a process that is about to exit, or zero.
static void keep_relatives(pid_t parent) {
    while (getppid() == parent) usleep(1000);
    pid_t before[] = {getpid(), getppid(), getpgrp(), getsid(0)};
    await_moves();
    put(reports[1], memcmp(before, (pid_t[]){getpid(), getppid(), getpgrp(), getsid(0)}, sizeof before) ? "n" : "y");
}

static void leave_an_orphan(void) {
    pid_t parent = getpid();
    IN_CHILD(keep_relatives(parent));
}

PROMISE(a_move_keeps_parents_groups_sessions_orphans_and_zombies) {
    CHECK(pipe(reports) == 0);
    pid_t exited = IN_CHILD(_exit(42)), killed = IN_CHILD(raise(SIGTERM)), continued = IN_CHILD(raise(SIGSTOP); pause());
    CHECK(waitpid(continued, NULL, WUNTRACED) == continued && kill(continued, SIGCONT) == 0);
    IN_CHILD(setpgid(0, 0); IN_CHILD(keep_relatives(0)); wait(NULL));
    IN_CHILD(setsid(); status_of(IN_CHILD(leave_an_orphan())); keep_relatives(0));
    CHECK(status_of(IN_CHILD(setsid(); leave_an_orphan())) == 0 && status_of(IN_CHILD(setpgid(0, 0); leave_an_orphan())) == 0);
    keep_relatives(0);

    for (int report = 0; report < 6; report++) CHECK(reads(reports[0], "y"));
    CHECK(status_of(exited) == 42 << 8 && status_of(killed) == SIGTERM);
    CHECK(waitpid(continued, NULL, WCONTINUED | WNOHANG) == continued && kill(continued, SIGKILL) == 0);
}

static void *sleep_a_second(void *how) {
    struct timespec second = {1}, left;
    struct epoll_event event;
    double began = now();
    int word = 0;
    switch ((long)how) {
    case 0: CHECK(nanosleep(&second, &left) == 0); break;
    case 1: CHECK(syscall(SYS_nanosleep, &second, NULL) == 0); break;
    case 2: CHECK(poll(NULL, 0, 1000) == 0); break;
    case 3: CHECK(epoll_wait(epoll_create1(0), &event, 1, 1000) == 0); break;
    case 4: CHECK(pselect(0, NULL, NULL, NULL, &second, NULL) == 0); break;
    default: FAILS(syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, 0, &second), ETIMEDOUT);
    }
    CHECK(now() - began >= 1);
    return NULL;
}

// A sleep that began afresh at each move would never end, since the job is moved more often than once a second.
PROMISE(moves_neither_cut_a_sleep_short_nor_begin_it_again) {
    pthread_t sleepers[6];
    for (long how = 0; how < 6; how++) sleepers[how] = start_thread(sleep_a_second, (void *)how);
    await_moves();
    for (int how = 0; how < 6; how++) CHECK(pthread_join(sleepers[how], NULL) == 0);
}

static void *sleep_for_long(void *how) {
    struct timespec time = {3};
    int word = 0;
    if (how == (void *)0) CHECK(syscall(SYS_nanosleep, &time, NULL) == 0);
    if (how == (void *)1) CHECK(poll(NULL, 0, 3000) == 0);
    if (how == (void *)2) FAILS(syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, 0, &time), ETIMEDOUT);
    return NULL;
}

// It is to be moved only once it is ready. Sleeps that began again then would take 5.3 s or more.
PROMISE(a_sleep_that_is_nearly_over_at_the_first_move_ends_on_time) {
    pthread_t sleepers[3];
    double began = now();
    for (long how = 0; how < 3; how++) sleepers[how] = start_thread(sleep_for_long, (void *)how);
    usleep(2300000);
    puts("ready"), fflush(stdout);
    for (int how = 0; how < 3; how++) CHECK(pthread_join(sleepers[how], NULL) == 0);
    CHECK(now() - began < 5.3);
    await_moves();
}

// By its number in proc_pid_stat(5).
static long field_of(const char *format, pid_t task, int number) {
    char text[1024], *field = text;
    sprintf(text, format, task);
    FILE *file = fopen(text, "r");
    CHECK(fgets(text, sizeof text, file) && fclose(file) == 0);
    while (--number) field = strchr(field, ' ') + 1;
    return atol(field);
}

static long stat_field(pid_t process, int number) { return field_of("/proc/%d/stat", process, number); }

static long own_stat_field(int number) { return field_of("/proc/self/task/%d/stat", gettid(), number); }

PROMISE(a_move_keeps_start_times_and_sizes_in_proc) {
    enum { START = 22, RESIDENT = 24 };
    fill(map(64 * MIB, MAP_SHARED), 64 * MIB, 1);
    long start = stat_field(getpid(), START);
    await_moves();
    CHECK(stat_field(getpid(), START) == start && stat_field(getpid(), RESIDENT) >= 64 * MIB / PAGE);

    pid_t child;
    CHECK(posix_spawnp(&child, "sleep", NULL, NULL, (char *[]){"sleep", "1000", NULL}, environ) == 0);
    start = stat_field(child, START);
    await_moves();
    CHECK(stat_field(child, START) == start && kill(child, SIGKILL) == 0);
}

static unsigned long place_of_vdso(void) {
    char line[512];
    FILE *maps = fopen("/proc/self/maps", "r");
    while (fgets(line, sizeof line, maps) && !strstr(line, "[vdso]")) continue;
    CHECK(fclose(maps) == 0);
    return strtoul(line, NULL, 16);
}

// Each node is to have a vDSO of its own.
PROMISE(a_job_moves_to_a_kernel_with_another_vdso) {
    for (int round = 0; round < 2; round++) {
        unsigned long place = place_of_vdso();
        double before = now();
        struct timeval day;
        await_moves();
        CHECK(place_of_vdso() != place && now() > before && sched_getcpu() >= 0 && gettimeofday(&day, NULL) == 0);
        CHECK(labs(time(NULL) - day.tv_sec) < 100 && labs(syscall(SYS_time, NULL) - day.tv_sec) < 100);
        CHECK(status_of(IN_CHILD(CHECK(now() > before))) == 0);
    }
}

static bool has_used_a_fifth_of_a_second(clockid_t clock) {
    struct timespec time;
    return clock_gettime(clock, &time) == 0 && time.tv_sec + time.tv_nsec / 1e9 > 0.2;
}

static void *keep_own_times(void *unused) {
    while (own_stat_field(14) + own_stat_field(15) < 20) {}
    long start = own_stat_field(22);
    await_moves();
    CHECK(own_stat_field(14) + own_stat_field(15) >= 20 && own_stat_field(22) == start);
    return NULL;
}

PROMISE(no_clock_goes_back_at_a_move) {
    pid_t child = IN_CHILD(while (!has_used_a_fifth_of_a_second(CLOCK_THREAD_CPUTIME_ID)); await_moves());
    while (!has_used_a_fifth_of_a_second(CLOCK_THREAD_CPUTIME_ID)) {}
    double before = now();
    CHECK(pthread_join(start_thread(keep_own_times, NULL), NULL) == 0);

    clockid_t own;
    CHECK(now() > before && pthread_getcpuclockid(pthread_self(), &own) == 0 && has_used_a_fifth_of_a_second(own));
    CHECK(has_used_a_fifth_of_a_second(CLOCK_THREAD_CPUTIME_ID) && has_used_a_fifth_of_a_second(CLOCK_PROCESS_CPUTIME_ID));
    struct rusage usages[3];
    CHECK(wait4(child, NULL, 0, usages) == child && !getrusage(RUSAGE_SELF, usages + 1) && !getrusage(RUSAGE_CHILDREN, usages + 2));
    for (struct rusage *usage = usages; usage < usages + 3; usage++) {
        timeradd(&usage->ru_utime, &usage->ru_stime, &usage->ru_utime);
        CHECK(usage->ru_utime.tv_sec > 0 || usage->ru_utime.tv_usec > 190000);
    }
    CHECK(stat_field(getpid(), 14) + stat_field(getpid(), 15) >= 12 && stat_field(getpid(), 16) + stat_field(getpid(), 17) >= 12);
    struct tms ticks;
    CHECK(times(&ticks) != -1 && ticks.tms_utime + ticks.tms_stime >= 16 && ticks.tms_cutime + ticks.tms_cstime >= 16);
}

PROMISE(a_zombie_keeps_its_cpu_time_over_a_move) {
    pid_t child = IN_CHILD(while (!has_used_a_fifth_of_a_second(CLOCK_THREAD_CPUTIME_ID)));
    CHECK(waitid(P_PID, child, &(siginfo_t){0}, WEXITED | WNOWAIT) == 0);
    long ticks = stat_field(child, 14) + stat_field(child, 15), start = stat_field(child, 22);
    await_moves();

    CHECK(ticks >= 12 && stat_field(child, 14) + stat_field(child, 15) >= ticks && stat_field(child, 22) == start);
    struct rusage usages[2];
    CHECK(wait4(child, NULL, 0, usages) == child && !getrusage(RUSAGE_CHILDREN, usages + 1));
    for (struct rusage *usage = usages; usage < usages + 2; usage++) {
        timeradd(&usage->ru_utime, &usage->ru_stime, &usage->ru_utime);
        CHECK(usage->ru_utime.tv_sec > 0 || usage->ru_utime.tv_usec > 190000);
    }
}

static long number_after(const char *path, const char *label) {
    char text[4096] = "";
    int file = open(path, O_RDONLY);
    CHECK(read(file, text, sizeof text - 1) > 0 && close(file) == 0 && strstr(text, label));
    return atol(strstr(text, label) + strlen(label));
}

static void fault_and_switch(void) {
    for (int round = 0; round < 2000; round++) {
        char *page = map(PAGE, 0);
        *page = 1, munmap(page, PAGE), usleep(1);
    }
}

PROMISE(no_count_goes_back_at_a_move) {
    pid_t zombie = IN_CHILD(fault_and_switch());
    fault_and_switch();
    int null = open("/dev/null", O_WRONLY);
    CHECK(write(null, map(GIB / 4, MAP_NORESERVE), GIB / 4) == GIB / 4);
    struct rusage before[3], after[4];
    CHECK(syscall(SYS_waitid, P_PID, zombie, &(siginfo_t){0}, WEXITED | WNOWAIT, before + 2) == 0);
    CHECK(!getrusage(RUSAGE_SELF, before) && !getrusage(RUSAGE_THREAD, before + 1));
    long time_on_cpu = number_after("/proc/self/schedstat", "");
    await_moves();

    CHECK(!getrusage(RUSAGE_SELF, after) && !getrusage(RUSAGE_THREAD, after + 1));
    CHECK(wait4(zombie, NULL, 0, after + 2) == zombie && !getrusage(RUSAGE_CHILDREN, after + 3));
    for (int at = 0; at < 4; at++) {
        struct rusage *least = before + (at < 3 ? at : 2);
        CHECK(after[at].ru_minflt >= least->ru_minflt && after[at].ru_nvcsw >= least->ru_nvcsw && least->ru_nvcsw >= 1000);
    }
    CHECK(number_after("/proc/self/status", "\nvoluntary_ctxt_switches:") >= before[1].ru_nvcsw);
    CHECK(number_after("/proc/self/io", "wchar:") / (GIB / 4) == 1);
    CHECK(number_after("/proc/self/schedstat", "") >= time_on_cpu);
}

static volatile double signalled_at;

static double cpu_seconds(void) { return clock() / (double)CLOCKS_PER_SEC; }

static void note_cpu_time(int signal) { signalled_at = cpu_seconds(); }

static void *sleep_until_cpu_time(void *time) {
    CHECK(clock_nanosleep(CLOCK_PROCESS_CPUTIME_ID, TIMER_ABSTIME, time, NULL) == 0);
    note_cpu_time(0);
    return NULL;
}

// Had the time before the move been left out, the signal would be 0.7 s late or more.
static void spin_until_signalled_at(double seconds) {
    while (!signalled_at) {}
    CHECK(signalled_at > seconds - 0.1 && signalled_at < seconds + 0.65);
    signalled_at = 0;
}

static struct timespec in_a_fifth_of_a_second(double *seconds) {
    *seconds = cpu_seconds() + 0.2;
    return (struct timespec){*seconds, (*seconds - (long)*seconds) * 1e9};
}

PROMISE(cpu_limits_and_absolute_timers_count_the_time_before_a_move) {
    while (cpu_seconds() < 0.7) {}
    if (on_rack()) await_move("ready\n");
    signal(SIGALRM, note_cpu_time), signal(SIGXCPU, note_cpu_time);
    double due;
    timer_t timer;
    struct itimerspec setting = {.it_value = in_a_fifth_of_a_second(&due)};
    CHECK(!timer_create(CLOCK_PROCESS_CPUTIME_ID, NULL, &timer) && !timer_settime(timer, TIMER_ABSTIME, &setting, NULL));
    spin_until_signalled_at(due);
    struct timespec end = in_a_fifth_of_a_second(&due);
    start_thread(sleep_until_cpu_time, &end);
    spin_until_signalled_at(due);
    struct rlimit limit = {cpu_seconds() + 1.1, RLIM_INFINITY};
    CHECK(setrlimit(RLIMIT_CPU, &limit) == 0);
    spin_until_signalled_at(limit.rlim_cur);
}

PROMISE(a_deleted_timers_id_is_not_given_again_after_a_move) {
    timer_t deleted, later;
    CHECK(!timer_create(CLOCK_MONOTONIC, NULL, &deleted) && !timer_delete(deleted));
    await_moves();
    CHECK(!timer_create(CLOCK_MONOTONIC, NULL, &later) && later != deleted);
    FAILS(timer_delete(deleted), EINVAL);
}

// Only a kernel with Yama has that option, and there the read can fail without it.
PROMISE(a_move_keeps_the_permission_to_read_a_process) {
    prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);
    await_moves();
    long value = 7, copy = 0;
    struct iovec from = {&value, sizeof value}, to = {&copy, sizeof copy};
    CHECK(status_of(IN_CHILD(CHECK(syscall(SYS_process_vm_readv, getppid(), &to, 1, &from, 1, 0L) > 0 && copy == 7))) == 0);
}

PROMISE(times_keeps_pace_with_the_monotonic_clock_over_a_suspension) {
    double began = now(), ticks = times(NULL), asked = now();
    if (on_rack()) await_move("ready\n");
    double least = now() - asked, passed = (times(NULL) - ticks) / 100, most = now() - began;
    CHECK(passed > least - 0.5 && passed < most + 0.5);
}

static volatile unsigned long vdso;

static void wait_if_in_vdso(int signal, siginfo_t *information, void *context) {
    if (((ucontext_t *)context)->uc_mcontext.gregs[REG_RIP] - vdso >= 2 * PAGE) return;
    put(1, "ready\n");
    while (on_rack() && access("/rack/go", F_OK) != 0) usleep(10000);
    vdso = 0;
}

PROMISE(wait_in_a_handler_that_has_interrupted_the_vdso) {
    vdso = place_of_vdso();
    CHECK(sigaction(SIGALRM, &(struct sigaction){.sa_sigaction = wait_if_in_vdso, .sa_flags = SA_SIGINFO}, NULL) == 0);
    ualarm(1000, 1000);
    while (vdso) now();
}

PROMISE(a_move_joins_no_pieces_of_two_attachments) {
    int segment = shmget(IPC_PRIVATE, 4 * MIB, 0600);
    char *a = shmat(segment, NULL, 0), *b = shmat(segment, NULL, 0);
    CHECK(shmctl(segment, IPC_RMID, NULL) == 0 && mremap(b + MIB, MIB, MIB, MREMAP_MAYMOVE | MREMAP_FIXED, a + MIB) == a + MIB);
    fill(a, 4 * MIB, 1);
    await_moves();
    CHECK(shmdt(a) == 0 && holds_at(a + MIB, MIB, 1, MIB));
}

PROMISE(a_move_neither_repeats_nor_loses_an_edge) {
    int idle = epoll_create1(0), due = epoll_create1(0), piped[2], paired[2];
    CHECK(pipe(piped) == 0 && socketpair(AF_UNIX, SOCK_STREAM, 0, paired) == 0);
    put(piped[1], "a"), put(paired[1], "b");
    int files[] = {piped[0], paired[0], eventfd(1, 0)};
    struct epoll_event events[3], wanted = {EPOLLIN | EPOLLOUT | EPOLLET};
    for (int at = 0; at < 3; at++)
        CHECK(!epoll_ctl(idle, EPOLL_CTL_ADD, files[at], &wanted) && !epoll_ctl(due, EPOLL_CTL_ADD, files[at], &wanted));
    CHECK(epoll_wait(idle, events, 3, 0) == 3);
    await_moves();
    CHECK(epoll_wait(idle, events, 3, 0) == 0 && epoll_wait(due, events, 3, 0) == 3);
    put(piped[1], "c");
    CHECK(epoll_wait(idle, events, 3, 0) >= 1);
}
