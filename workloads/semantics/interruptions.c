// Signals that a program ignores interrupt nothing.
#include "check.h"

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <netinet/in.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/sem.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/uio.h>

// Sends the caller an ignored signal every few milliseconds, until it exits.
static void be_pestered(void) {
    signal(SIGUSR1, SIG_IGN);
    pid_t parent = getpid();
    IN_CHILD(for (int i = 0; getppid() == parent; i++) kill(parent, i % 2 ? SIGUSR1 : SIGCHLD), usleep(2000));
}

// A wait that began afresh at each signal would never end.
#define TIMES_OUT(seconds, condition)                                                                        \
    do {                                                                                                     \
        double start = now();                                                                                \
        CHECK(condition);                                                                                    \
        CHECK(now() - start >= (seconds));                                                                   \
    } while (0)

PROMISE(ignored_signals_neither_end_nor_prolong_a_wait) {
    struct epoll_event event;
    struct timespec tenth = {0, 100000000};
    sigset_t set;
    int epoll = epoll_create1(0), semaphore = semget(IPC_PRIVATE, 1, 0600);
    sigemptyset(&set);
    be_pestered();
    TIMES_OUT(0.1, epoll_wait(epoll, &event, 1, 100) == 0);
    TIMES_OUT(0.01, epoll_pwait(epoll, &event, 1, 10, &set) == 0);
    TIMES_OUT(0.1, syscall(SYS_epoll_pwait2, epoll, &event, 1, &tenth, NULL, 0) == 0);
    TIMES_OUT(0.1, sigtimedwait(&set, NULL, &tenth) == -1 && errno == EAGAIN);
    TIMES_OUT(0.1, semtimedop(semaphore, &(struct sembuf){0, -1, 0}, 1, &tenth) == -1 && errno == EAGAIN);
    TIMES_OUT(0.1, nanosleep(&tenth, NULL) == 0);
    semctl(semaphore, 0, IPC_RMID);

    int ends[2];
    CHECK(pipe(ends) == 0 && epoll_ctl(epoll, EPOLL_CTL_ADD, ends[0], &(struct epoll_event){.events = EPOLLIN}) == 0);
    IN_CHILD(usleep(100000); CHECK(write(ends[1], "", 1) == 1));
    CHECK(epoll_wait(epoll, &event, 1, -1) == 1);
}

static void do_nothing(int signal) { (void)signal; }

PROMISE(a_handled_signal_still_interrupts) {
    int ends[2];
    CHECK(sigaction(SIGALRM, &(struct sigaction){.sa_handler = do_nothing}, NULL) == 0 && pipe(ends) == 0);
    be_pestered();
    ualarm(50000, 50000);
    FAILS(epoll_wait(epoll_create1(0), &(struct epoll_event){0}, 1, 1000000), EINTR);
    CHECK(write(ends[1], map(MIB, 0), MIB) == fcntl(ends[1], F_GETPIPE_SZ));
}

PROMISE(ignored_signals_do_not_cut_a_write_short) {
    char *data = map(2 * MIB, 0);
    int ends[2];
    fill(data, 2 * MIB, 1);
    be_pestered();
    CHECK(pipe(ends) == 0);
    pid_t reader = IN_CHILD({
        memset(data, 0, 2 * MIB);
        for (long done = 0, got; done < 2 * MIB; done += got) {
            usleep(3000);
            CHECK((got = read(ends[0], data + done, 2 * MIB - done)) > 0);
        }
        CHECK(holds(data, 2 * MIB, 1));
    });
    struct iovec parts[] = {{data + MIB, MIB / 2}, {NULL, 0}, {data + MIB + MIB / 2, MIB / 2}};
    CHECK(write(ends[1], data, MIB) == MIB && writev(ends[1], parts, 3) == MIB && status_of(reader) == 0);
}

PROMISE(ignored_signals_do_not_cut_other_transfers_short) {
    char *data = map(64 * MIB, 0);
    int ends[2], endless = open("/dev/urandom", O_RDONLY);
    be_pestered();
    CHECK(read(endless, data, 16 * MIB) == 16 * MIB && syscall(SYS_getrandom, data, 16 * MIB, 0) == 16 * MIB);
    fill(data, 2 * MIB, 1);
    struct iovec parts[] = {{data, MIB / 2}, {data + MIB / 2, MIB / 2}};
    struct msghdr message = {.msg_iov = parts, .msg_iovlen = 2};
    CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0);
    pid_t echo = IN_CHILD({
        for (long done = 0; done < 2 * MIB; done += 16 * PAGE, usleep(3000))
            CHECK(recv(ends[1], data + done, 16 * PAGE, MSG_WAITALL) == 16 * PAGE);
        for (long done = 0; done < 2 * MIB; done += 16 * PAGE, usleep(3000))
            CHECK(write(ends[1], data + done, 16 * PAGE) == 16 * PAGE);
    });
    CHECK(sendmsg(ends[0], &message, 0) == MIB && send(ends[0], data + MIB, MIB, 0) == MIB);
    memset(data, 0, 2 * MIB);
    CHECK(recvmsg(ends[0], &message, MSG_WAITALL) == MIB && recv(ends[0], data + MIB, MIB, MSG_WAITALL) == MIB);
    CHECK(holds(data, 2 * MIB, 1) && status_of(echo) == 0);
}

static pid_t drain_slowly(int source, long bytes) {
    return IN_CHILD({
        char *part = map(16 * PAGE, 0);
        for (long done = 0, got; done < bytes; done += got, usleep(2000)) {
            CHECK((got = read(source, part, 16 * PAGE)) > 0);
            CHECK(done % 8 || holds_at(part, got / 8 * 8, 1, done % MIB) || done / MIB != (done + got - 1) / MIB);
        }
    });
}

PROMISE(ignored_signals_cut_no_positioned_or_copying_transfer_short) {
    char *data = map(16 * MIB, 0);
    int ends[2], middle[2], endless = open("/dev/urandom", O_RDONLY), file = filled_file(MIB, 1);
    struct iovec parts[] = {{data, 4 * MIB}, {data + 4 * MIB, 4 * MIB}};
    be_pestered();
    CHECK(pread(endless, data, 8 * MIB, 0) == 8 * MIB && readv(endless, parts, 2) == 8 * MIB);
    CHECK(preadv(endless, parts, 2, 0) == 8 * MIB && preadv2(endless, parts, 2, -1, RWF_HIPRI) == 8 * MIB);

    fill(data, MIB, 1);
    CHECK(pipe(ends) == 0);
    pid_t reader = drain_slowly(ends[0], MIB);
    CHECK(pwritev2(ends[1], &(struct iovec){data, MIB}, 1, -1, RWF_DSYNC) == MIB && status_of(reader) == 0);

    CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0 && pipe(middle) == 0);
    CHECK(fcntl(middle[1], F_SETPIPE_SZ, MIB) == MIB && write(middle[1], data, MIB) == MIB);
    reader = drain_slowly(ends[0], 2 * MIB);
    off_t offset = 0;
    CHECK(sendfile(ends[1], file, &offset, GIB) == MIB && offset == MIB);
    CHECK(splice(middle[0], NULL, ends[1], NULL, GIB, 0) == MIB && status_of(reader) == 0);
}

PROMISE(ignored_signals_do_not_keep_a_socket_from_timing_out) {
    struct timeval tenth = {0, 100000};
    struct sockaddr unnamed = {AF_UNIX};
    char *data = map(4 * MIB, 0);
    int ends[2], listener = socket(AF_UNIX, SOCK_STREAM, 0);
    CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0);
    CHECK(bind(listener, &unnamed, sizeof unnamed.sa_family) == 0 && listen(listener, 1) == 0);
    CHECK(setsockopt(listener, SOL_SOCKET, SO_RCVTIMEO, &tenth, sizeof tenth) == 0);
    CHECK(setsockopt(ends[0], SOL_SOCKET, SO_RCVTIMEO, &tenth, sizeof tenth) == 0);
    CHECK(setsockopt(ends[0], SOL_SOCKET, SO_SNDTIMEO, &tenth, sizeof tenth) == 0);
    be_pestered();
    alarm(30);
    TIMES_OUT(0.09, accept(listener, NULL, NULL) == -1 && errno == EAGAIN);
    TIMES_OUT(0.09, read(ends[0], data, 1) == -1 && errno == EAGAIN);
    CHECK(write(ends[1], data, 1) == 1);
    TIMES_OUT(0.09, recv(ends[0], data, 2, MSG_WAITALL) == 1);
    TIMES_OUT(0.09, write(ends[0], data, 4 * MIB) > 0);
    TIMES_OUT(0.09, send(ends[0], data, 1, 0) == -1 && errno == EAGAIN);
}

PROMISE(ignored_signals_lose_no_descriptor_that_is_being_received) {
    struct { struct cmsghdr header; int descriptor; } control = {{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS}, 1};
    char bytes[2] = "";
    struct iovec part = {bytes, 1};
    struct msghdr message = {.msg_iov = &part, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
    int ends[2];
    CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0 && write(ends[1], bytes, 1) == 1);
    be_pestered();
    IN_CHILD(usleep(300000); CHECK(sendmsg(ends[1], &message, 0) == 1));
    control.descriptor = -1;
    for (long got, left = 2; left > 0; left -= got) {
        part.iov_len = left, message.msg_controllen = sizeof control;
        CHECK((got = recvmsg(ends[0], &message, MSG_WAITALL)) > 0);
    }
    CHECK(control.descriptor >= 0);
}

static void connect_by_tcp(int ends[2]) {
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    CHECK(bind(listener, &address, sizeof address) == 0 && listen(listener, 1) == 0);
    CHECK(getsockname(listener, &address, &(socklen_t){sizeof address}) == 0);
    CHECK(connect(ends[1] = socket(AF_INET, SOCK_STREAM, 0), &address, sizeof address) == 0);
    CHECK((ends[0] = accept(listener, NULL, NULL)) >= 0 && close(listener) == 0);
}

static void reset_soon(int end) {
    CHECK(setsockopt(end, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger)) == 0);
    IN_CHILD(usleep(300000));
    close(end);
}

PROMISE(ignored_signals_do_not_hide_that_a_connection_was_reset) {
    char *data = map(64 * MIB, 0);
    int ends[2];
    long done;
    be_pestered();
    connect_by_tcp(ends);
    CHECK(write(ends[1], data, 1) == 1);
    reset_soon(ends[1]);
    while ((done = recv(ends[0], data, 2, MSG_WAITALL)) > 0) continue;
    FAILS(done, ECONNRESET);
    connect_by_tcp(ends);
    reset_soon(ends[1]);
    while ((done = write(ends[0], data, 64 * MIB)) > 0) continue;
    FAILS(done, ECONNRESET);
}

PROMISE(ignored_signals_raise_no_sigpipe_in_a_write_that_has_begun) {
    char *data = map(4 * MIB, 0);
    int ends[2];
    for (int round = 0; round < 20; round++) {
        CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0);
        IN_CHILD(CHECK(read(ends[1], data, 1) == 1); usleep(10000); kill(getppid(), SIGWINCH); shutdown(ends[1], SHUT_RD));
        CHECK(write(ends[0], data, 4 * MIB) > 0);
    }
}

PROMISE(ignored_signals_cost_no_bytes_that_came_before_a_reset) {
    char bytes[2] = "";
    int ends[2];
    be_pestered();
    connect_by_tcp(ends);
    CHECK(write(ends[1], bytes, 1) == 1);
    reset_soon(ends[1]);
    CHECK(recv(ends[0], bytes, 2, MSG_WAITALL) == 1);
    FAILS(recv(ends[0], bytes, 2, MSG_WAITALL), ECONNRESET);
}

static void receive_until_reset_without(int call) {
    struct sock_filter code[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, call, 0, 1),
                                 BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
    CHECK(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 && prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, code}) == 0);
    ignored_signals_cost_no_bytes_that_came_before_a_reset();
}

PROMISE(under_a_filter_a_reset_costs_no_bytes_that_came_before) { receive_until_reset_without(SYS_mount); }

// The reset must come while the call is being carried on, and not while its thread is stopped.
PROMISE(under_a_filter_that_forbids_poll_a_reset_costs_no_bytes_that_came_before) {
    for (int round = 0; round < (on_rack() ? 100 : 1); round++) CHECK(status_of(IN_CHILD(receive_until_reset_without(SYS_poll))) == 0);
}

static void reset_once_bytes_have_come(int end) {
    CHECK(setsockopt(end, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger)) == 0);
    IN_CHILD(CHECK(recv(end, &(char){0}, 1, MSG_PEEK) == 1); usleep(300000));
    close(end);
}

static void write_until_reset(int ends[2]) {
    char *data = map(64 * MIB, 0);
    reset_once_bytes_have_come(ends[1]);
    CHECK(write(ends[0], data, 64 * MIB) > 0);
    FAILS(write(ends[0], data, 1), ECONNRESET);
}

PROMISE(ignored_signals_cost_no_count_of_bytes_that_were_sent_before_a_reset) {
    int ends[2];
    be_pestered();
    connect_by_tcp(ends);
    write_until_reset(ends);
}

// With a small buffer, the write is waiting for room by the time of the reset.
PROMISE(ignored_signals_cost_no_count_of_bytes_when_a_waiting_write_is_reset) {
    int ends[2];
    be_pestered();
    connect_by_tcp(ends);
    CHECK(setsockopt(ends[0], SOL_SOCKET, SO_SNDBUF, &(int){4096}, sizeof(int)) == 0);
    write_until_reset(ends);
}

PROMISE(a_tcp_transfer_among_ignored_signals_ends_when_it_would_have) {
    char *data = map(16 * MIB, 0);
    int ends[2];
    CHECK(sigaction(SIGALRM, &(struct sigaction){.sa_handler = do_nothing}, NULL) == 0);
    be_pestered();
    connect_by_tcp(ends);
    fill(data, 16 * MIB, 1);
    pid_t echo = IN_CHILD({
        for (long at = 0; at < 16 * MIB; at += MIB, usleep(5000)) CHECK(recv(ends[1], data + at, MIB, MSG_WAITALL) == MIB);
        for (long at = 0; at < 16 * MIB; at += MIB, usleep(5000)) CHECK(write(ends[1], data + at, MIB) == MIB);
    });
    CHECK(write(ends[0], data, 16 * MIB) == 16 * MIB);
    CHECK(recv(ends[0], memset(data, 0, 16 * MIB), 16 * MIB, MSG_WAITALL) == 16 * MIB && holds(data, 16 * MIB, 1) && status_of(echo) == 0);
    CHECK(write(ends[1], data, 1) == 1 && ualarm(100000, 0) == 0 && recv(ends[0], data, 2, MSG_WAITALL) == 1);
    CHECK(write(ends[1], data, 1) == 1 && setsockopt(ends[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){0, 100000}, sizeof(struct timeval)) == 0);
    TIMES_OUT(0.09, recv(ends[0], data, 2, MSG_WAITALL) == 1);
}

PROMISE(ignored_signals_cut_no_tcp_message_short_that_has_room_for_control) {
    char bytes[2] = "", control[64];
    struct msghdr message = {.msg_iov = &(struct iovec){bytes, 2}, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
    int ends[2];
    connect_by_tcp(ends);
    CHECK(write(ends[1], bytes, 1) == 1);
    be_pestered();
    IN_CHILD(usleep(300000); CHECK(write(ends[1], bytes, 1) == 1));
    CHECK(recvmsg(ends[0], &message, MSG_WAITALL) == 2);
}

PROMISE(ignored_signals_cut_no_local_message_short_that_has_room_for_control) {
    char bytes[2] = "", control[64];
    struct msghdr message = {.msg_iov = &(struct iovec){bytes, 2}, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
    int ends[2];
    CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0 && write(ends[1], bytes, 1) == 1);
    be_pestered();
    IN_CHILD(usleep(300000); CHECK(write(ends[1], bytes, 1) == 1));
    CHECK(recvmsg(ends[0], &message, MSG_WAITALL) == 2);
}

static void send_descriptor(int socket, char *text) {
    struct { struct cmsghdr header; int descriptor; } control = {{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS}, 1};
    struct msghdr message = {NULL, 0, &(struct iovec){text, strlen(text)}, 1, &control, sizeof control};
    CHECK(sendmsg(socket, &message, 0) == strlen(text));
}

static void *keep_forking(void *unused) {
    for (;;) status_of(IN_CHILD());
    return unused;
}

PROMISE(an_interrupted_local_message_ends_where_it_would_have_and_keeps_its_header) {
    static char bytes[8];
    static const struct iovec constant[] = {{bytes, 3}, {bytes + 3, 5}};
    struct iovec variable[] = {{bytes, 3}, {bytes + 3, 5}};
    struct { struct cmsghdr header; int descriptor; } control;
    CHECK(sigaction(SIGALRM, &(struct sigaction){.sa_handler = do_nothing}, NULL) == 0);
    be_pestered();
    for (int round = 0; round < 6; round++) {
        int ends[2], ending = round / 2;
        struct iovec *parts = round % 2 ? (struct iovec *)constant : variable;
        struct msghdr message = {NULL, 0, parts, 2, memset(&control, 0, sizeof control), sizeof control};
        CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0 && write(ends[1], "a", 1) == 1);
        memset(bytes, 0, sizeof bytes);
        pid_t receiver = getpid(), sender = IN_CHILD({
            for (char *next = "bcde"; *next; next++) usleep(20000), kill(receiver, SIGCONT), CHECK(write(ends[1], next, 1) == 1);
            if (ending == 0) send_descriptor(ends[1], "fg"), CHECK(write(ends[1], "h", 1) == 1);
            if (ending == 1) CHECK(write(ends[1], "fg", 2) == 2 && shutdown(ends[1], SHUT_WR) == 0);
            if (ending == 2) {
                CHECK(write(ends[1], "fg", 2) == 2);
                for (int unread = 1; unread > 0; usleep(20000)) CHECK(ioctl(ends[0], FIONREAD, &unread) == 0);
                for (;;) kill(receiver, SIGALRM), usleep(20000);
            }
        });
        CHECK(recvmsg(ends[0], &message, MSG_WAITALL) == 7 && strcmp(bytes, "abcdefg") == 0);
        if (ending == 2) kill(sender, SIGKILL);
        while (waitpid(sender, NULL, 0) != sender) continue;
        CHECK(message.msg_iov == parts && message.msg_iovlen == 2 && memcmp(variable, constant, sizeof variable) == 0);
        CHECK(message.msg_controllen == (ending == 0 ? sizeof control : 0) && message.msg_flags == 0);
        CHECK(ending == 0 ? control.header.cmsg_type == SCM_RIGHTS && close(control.descriptor) == 0 : is_zero(&control, sizeof control));
    }
}

PROMISE(a_local_message_is_carried_on_while_another_thread_forks) {
    char *data = map(4 * MIB, 0), control[64];
    int ends[2];
    pid_t receiver = getpid();
    CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0);
    IN_CHILD({
        close(ends[0]), fill(data, 4 * MIB, 1);
        for (long at = 0; at < 4 * MIB; at += PAGE, usleep(200)) CHECK(write(ends[1], data + at, PAGE) == PAGE), kill(receiver, SIGCONT);
    });
    churn();
    // Even Linux would wake us for a SIGCHLD that the other thread blocks. And SIGCONT stops a traced thread though it is blocked.
    sigset_t all;
    CHECK(sigfillset(&all) == 0 && sigprocmask(SIG_BLOCK, &all, NULL) == 0);
    start_thread(keep_forking, NULL);
    struct iovec part = {data, 4 * MIB};
    struct msghdr message = {NULL, 0, &part, 1, control, sizeof control};
    CHECK(recvmsg(ends[0], &message, MSG_WAITALL) == 4 * MIB && holds(data, 4 * MIB, 1));
    CHECK(part.iov_base == data && message.msg_iov == &part && message.msg_controllen == 0);
}

static void receive_message_that_names_its_sender(void) {
    char bytes[2] = "", control[64];
    struct msghdr message = {NULL, 0, &(struct iovec){bytes, 2}, 1, control, sizeof control};
    int ends[2];
    CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0 && setsockopt(ends[0], SOL_SOCKET, SO_PASSCRED, &(int){1}, sizeof(int)) == 0);
    IN_CHILD(for (int i = 0; i < 2; i++, usleep(300000)) CHECK(write(ends[1], bytes, 1) == 1));
    CHECK(recvmsg(ends[0], &message, MSG_WAITALL) == 2 && message.msg_controllen > 0);
}

PROMISE(ignored_signals_cut_no_local_message_short_that_names_its_sender) { be_pestered(), receive_message_that_names_its_sender(); }

PROMISE(sigcont_cuts_no_local_message_short_that_names_its_sender) {
    pid_t parent = getpid();
    IN_CHILD(while (getppid() == parent) kill(parent, SIGCONT), usleep(2000));
    for (int round = 0; round < (on_rack() ? 100 : 1); round++) receive_message_that_names_its_sender();
}

static void *keep_mapping(void *unused) {
    for (;;) munmap(map(PAGE, 0), PAGE);
    return unused;
}

// Each call that the supervisor stops is a chance for the other thread to take a signal.
PROMISE(ignored_signals_cut_no_write_short_beside_another_thread) {
    char *data = map(MIB, 0);
    int ends[2];
    pid_t parent = getpid();
    CHECK(pipe(ends) == 0);
    IN_CHILD(close(ends[1]); while (read(ends[0], data, 16 * PAGE) > 0) kill(parent, SIGWINCH), usleep(100));
    start_thread(keep_mapping, NULL);
    for (double end = now() + 5; now() < end;) CHECK(write(ends[1], data, MIB) == MIB);
}

static atomic_bool is_over;

// Each change of its mask is a chance for this thread to take a signal, and needs no stop.
static void *keep_masking(void *unused) {
    sigset_t user;
    CHECK(sigemptyset(&user) == 0 && sigaddset(&user, SIGUSR2) == 0);
    while (!is_over) pthread_sigmask(SIG_BLOCK, &user, NULL), pthread_sigmask(SIG_UNBLOCK, &user, NULL);
    return unused;
}

// Makes long writes and waits for two seconds, beside threads that take signals. `cause` brings one about in a millisecond.
static void stay_undisturbed(void (*cause)(void)) {
    char *data = map(MIB, 0);
    int ends[2], epoll = epoll_create1(0);
    CHECK(pipe(ends) == 0);
    IN_CHILD(close(ends[1]); while (read(ends[0], data, 16 * PAGE) > 0) usleep(200));
    start_thread(keep_masking, NULL), start_thread(keep_mapping, NULL);
    for (double end = now() + 2; now() < end;) {
        cause();
        CHECK(write(ends[1], data, MIB) == MIB);
        cause();
        CHECK(epoll_wait(epoll, &(struct epoll_event){0}, 1, 3) == 0);
    }
    is_over = true;
}

static void start_a_short_child(void) {
    while (waitpid(-1, NULL, WNOHANG) > 0) continue;
    IN_CHILD(usleep(1000));
}

PROMISE(a_childs_end_cuts_no_call_short_beside_another_thread) { stay_undisturbed(start_a_short_child); }

static void do_no_more(void) {}

PROMISE(a_child_that_stops_and_continues_cuts_no_call_short_beside_another_thread) {
    pid_t parent = getpid(), child = IN_CHILD(while (getppid() == parent) usleep(1000));
    IN_CHILD(usleep(100000); while (getppid() == parent) kill(child, SIGSTOP), usleep(1000), kill(child, SIGCONT), usleep(1000));
    stay_undisturbed(do_no_more);
}

static void set_a_timer(void) { ualarm(1000, 0); }

static void *wait_until_over(void *unused) {
    while (!is_over) usleep(1000);
    return unused;
}

PROMISE(an_ignored_timer_that_has_fired_before_cuts_no_call_short_beside_another_thread) {
    signal(SIGALRM, SIG_IGN), start_thread(wait_until_over, NULL), set_a_timer(), usleep(100000);
    stay_undisturbed(set_a_timer);
}

PROMISE(an_ignored_timers_first_signal_cuts_no_call_short_beside_another_thread) {
    signal(SIGALRM, SIG_IGN);
    for (int round = 0; round < 300; round++)
        CHECK(status_of(IN_CHILD({
            start_thread(keep_masking, NULL), usleep(1000), set_a_timer();
            CHECK(epoll_wait(epoll_create1(0), &(struct epoll_event){0}, 1, 3) == 0);
        })) == 0);
}

PROMISE(an_ignored_timer_from_before_an_execve_cuts_no_call_short) {
    if (argument) {
        start_thread(keep_masking, NULL);
        CHECK(epoll_wait(epoll_create1(0), &(struct epoll_event){0}, 1, 50) == 0);
        return;
    }
    signal(SIGALRM, SIG_IGN);
    for (int round = 0; round < 20; round++)
        CHECK(status_of(IN_CHILD(ualarm(40000, 0); CHECK(execl("/proc/self/exe", "child", __func__, "again", NULL) == 0))) == 0);
}

PROMISE(an_ignored_sigio_cuts_no_call_short_beside_another_thread) {
    signal(SIGIO, SIG_IGN);
    for (double end = now() + (on_rack() ? 60 : 0.5); now() < end;)
        CHECK(status_of(IN_CHILD({
            int ends[2];
            CHECK(pipe(ends) == 0 && fcntl(ends[0], F_SETOWN, getpid()) == 0 && fcntl(ends[0], F_SETFL, O_ASYNC) == 0);
            IN_CHILD(usleep(10000); CHECK(write(ends[1], "", 1) == 1));
            start_thread(keep_masking, NULL);
            bool is_cut_short = epoll_wait(epoll_create1(0), &(struct epoll_event){0}, 1, 19) != 0;
            CHECK(!is_cut_short);
        })) == 0);
}

PROMISE(an_ignored_signal_prolongs_no_timeout_of_a_socket) {
    int ends[2];
    struct timeval second = {1};
    CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0 && setsockopt(ends[0], SOL_SOCKET, SO_RCVTIMEO, &second, sizeof second) == 0);
    for (int round = 0; round < (on_rack() ? 20 : 1); round++) {
        IN_CHILD(usleep(800000));
        double began = now();
        FAILS(read(ends[0], &(char){0}, 1), EAGAIN);
        CHECK(now() - began < 1.7);
    }
}

// For a job that `cancel` sends ignored signals.
PROMISE(stay_undisturbed_by_others) {
    CHECK(signal(SIGUSR1, SIG_IGN) != SIG_ERR && dprintf(1, "waiting\n") > 0);
    stay_undisturbed(do_no_more);
}

static void *handle_sigwinch_soon(void *unused) {
    sigset_t all;
    CHECK(sigfillset(&all) == 0 && pthread_sigmask(SIG_BLOCK, &all, NULL) == 0 && usleep(100000) == 0);
    CHECK(sigaction(SIGWINCH, &(struct sigaction){.sa_handler = do_nothing}, NULL) == 0 && kill(getpid(), SIGWINCH) == 0);
    return unused;
}

PROMISE(a_signal_that_gets_a_handler_during_a_receive_ends_it_and_the_mask_is_as_before) {
    char bytes[2], control[64];
    struct msghdr message = {NULL, 0, &(struct iovec){bytes, 2}, 1, control, sizeof control};
    int ends[2];
    sigset_t mask;
    CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0 && alarm(30) == 0);
    start_thread(handle_sigwinch_soon, NULL);
    FAILS(recvmsg(ends[0], &message, MSG_WAITALL), EINTR);
    CHECK(sigprocmask(SIG_BLOCK, NULL, &mask) == 0 && !sigismember(&mask, SIGCHLD) && !sigismember(&mask, SIGWINCH));
}

// Linux gives it to that thread, though the other does not block it.
PROMISE(a_thread_that_waits_for_an_ignored_signal_gets_it_beside_another_thread) {
    sigset_t child;
    start_thread(wait_until_over, NULL);
    CHECK(sigemptyset(&child) == 0 && sigaddset(&child, SIGCHLD) == 0 && pthread_sigmask(SIG_BLOCK, &child, NULL) == 0);
    for (int round = 0; round < 5; round++) {
        pid_t pid = IN_CHILD(usleep(200000));
        CHECK(sigtimedwait(&child, NULL, &(struct timespec){10, 0}) == SIGCHLD && status_of(pid) == 0);
    }
}

// The other thread blocks nothing, and would die of the signal. A child's end pauses both.
PROMISE(an_awaited_signal_goes_to_its_waiter_whatever_pauses_the_process) {
    sigset_t set;
    siginfo_t information;
    pid_t waiter = getpid();
    start_thread(wait_until_over, NULL);
    CHECK(sigemptyset(&set) == 0 && sigaddset(&set, SIGUSR2) == 0 && pthread_sigmask(SIG_BLOCK, &set, NULL) == 0);
    for (int round = 0; round < 10; round++) {
        pid_t sender = IN_CHILD({
            char path[64], place[64] = "";
            sprintf(path, "/proc/%d/wchan", waiter);
            for (int file; !strstr(place, "sigtimedwait"); close(file), usleep(1000))
                CHECK(read(file = open(path, O_RDONLY), place, sizeof place - 1) >= 0);
            CHECK(sigqueue(waiter, SIGUSR2, (union sigval){round}) == 0);
        });
        CHECK(sigwaitinfo(&set, &information) == SIGUSR2 && status_of(sender) == 0);
        CHECK(information.si_pid == sender && information.si_value.sival_int == round);
    }
}

PROMISE(ignored_signals_cut_no_batch_of_messages_short) {
    enum { COUNT = 60 };
    int ends[2], numbers[COUNT];
    struct iovec parts[COUNT];
    struct mmsghdr messages[COUNT] = {0};
    for (int i = 0; i < COUNT; i++) {
        numbers[i] = i, parts[i] = (struct iovec){&numbers[i], sizeof i};
        messages[i].msg_hdr = (struct msghdr){.msg_iov = &parts[i], .msg_iovlen = 1};
    }
    CHECK(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends) == 0 && setsockopt(ends[0], SOL_SOCKET, SO_SNDBUF, &(int){1}, sizeof(int)) == 0);
    be_pestered();
    pid_t echo = IN_CHILD({
        for (int i = 0, got; i < COUNT; i++, usleep(3000)) CHECK(read(ends[1], &got, sizeof got) == sizeof got && got == i);
        for (int i = COUNT; i >= 0; i--, usleep(3000)) CHECK(write(ends[1], &i, sizeof i) == sizeof i);
    });
    CHECK(sendmmsg(ends[0], messages, COUNT, 0) == COUNT);
    CHECK(recvmmsg(ends[0], messages, COUNT, 0, NULL) == COUNT);
    for (int i = 0; i < COUNT; i++) CHECK(numbers[i] == COUNT - i && messages[i].msg_len == sizeof i);
    CHECK(read(ends[0], numbers, sizeof numbers) == sizeof(int) && status_of(echo) == 0);
}

PROMISE(ignored_signals_cost_no_count_of_bytes_when_a_waiting_sendfile_is_reset) {
    int ends[2], file = filled_file(4 * MIB, 1);
    be_pestered();
    connect_by_tcp(ends);
    CHECK(setsockopt(ends[0], SOL_SOCKET, SO_SNDBUF, &(int){4096}, sizeof(int)) == 0 && signal(SIGPIPE, SIG_IGN) != SIG_ERR);
    reset_once_bytes_have_come(ends[1]);
    CHECK(sendfile(ends[0], file, &(off_t){0}, 4 * MIB) > 0);
    CHECK(write(ends[0], "", 1) == -1);
}
