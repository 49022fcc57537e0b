"""The cases of moved_state.rs. The arguments are a case's name, and a file to wait for once it has yielded."""

import contextlib
import ctypes
import mmap
import os
import select
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time

LIBC = ctypes.CDLL(None)
TICK = signal.SIGRTMIN + 2
CALLS = dict(capset=126, ioprio_set=251, ioprio_get=252, keyctl=250, prctl=157, signalfd4=289, clock_nanosleep=230)
CALLS.update(mbind=237, get_mempolicy=239)
CALLS.update(timer_create=222, timer_settime=223, timer_getoverrun=225, timer_delete=226)


def call(name, *arguments):
    words = [ctypes.c_long(it) if isinstance(it, int) else it for it in (*arguments, 0, 0, 0, 0)]
    result = LIBC.syscall(CALLS[name], *words)
    assert result >= 0, name
    return result


def in_thread(work):
    thread = threading.Thread(target=work, daemon=True)
    thread.start()
    return thread


def in_child(work):
    if (child := os.fork()) == 0:
        work()
        os._exit(0)
    return child


def start_timer(clock, first_ms, every_ms=0):
    signal.pthread_sigmask(signal.SIG_BLOCK, [TICK])
    timer = ctypes.c_int()
    call("timer_create", clock, struct.pack("qii48x", 0, TICK, 0), ctypes.byref(timer))
    call("timer_settime", timer.value, 0, struct.pack("4q", 0, every_ms * 10**6, 0, first_ms * 10**6))
    return timer.value


def wait_until(condition):
    while not condition():
        time.sleep(0.02)


def connection(buffer_bytes=4 << 20):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, buffer_bytes)
        return socket.create_connection(listener.getsockname()), listener.accept()[0]


def received_bytes():
    data, pairs = os.urandom(250_000), [connection(), connection()]
    for client, _ in pairs:
        client.sendall(data)
    pairs[0][0].close()
    wait_until(lambda: all(server.recv(1 << 20, socket.MSG_PEEK) == data for _, server in pairs))
    yield
    for client, server in pairs:
        server.send(b"this is never read, so it resets the connection")
        client.close()
        time.sleep(0.05)
        assert server.recv(1 << 20) == data


def fifo_beside_a_lost_program():
    os.mkfifo("fifo")
    fifo, sleeper = os.open("fifo", os.O_RDWR), subprocess.Popen([shutil.copy("/bin/sleep", "."), "1000"])
    os.write(fifo, b"abc")
    os.chmod("sleep", 0o644)
    yield
    sleeper.kill()
    assert os.read(fifo, 100) == b"abc"


def spliced_bytes():
    (sender, receiver), (reader, writer), data, held = connection(), os.pipe(), os.urandom(100_000), 0
    sender.sendall(data)
    while held < len(data):
        held += os.splice(receiver.fileno(), writer, len(data) - held)
    yield
    assert os.read(reader, 1 << 20) == data


def packets():
    reader, writer = os.pipe2(os.O_DIRECT)
    os.write(writer, b"packet")
    os.close(writer)
    yield
    assert (os.read(reader, 4), os.read(reader, 4)) == (b"pack", b"")


def linked_fifo():
    os.mkfifo("draft")
    fifo = os.open("draft", os.O_RDWR)
    os.link("draft", "queue")
    os.unlink("draft")
    yield
    os.write(os.open("queue", os.O_WRONLY | os.O_NONBLOCK), b"hello")
    assert os.read(fifo, 9) == b"hello"


def overruns():
    timer, began = start_timer(time.CLOCK_MONOTONIC, 10, 10), time.monotonic()
    wait_until(signal.sigpending)
    yield
    due = int((time.monotonic() - began) * 100)
    assert signal.sigwait([TICK]) and 1 + call("timer_getoverrun", timer) >= due


def zero_copy():
    sender, _receiver = connection()
    sender.setsockopt(socket.SOL_SOCKET, 60, 1)
    yield


def socket_filter():
    (sender, receiver), drop_all = socket.socketpair(type=socket.SOCK_DGRAM), ctypes.c_long(6)
    receiver.setsockopt(socket.SOL_SOCKET, 26, struct.pack("HP", 1, ctypes.addressof(drop_all)))
    yield
    assert sender.send(b"x") and not select.select([receiver], [], [], 0)[0]


def keyring():
    call("keyctl", 1, 0)
    yield


def unlisted_prctl():
    call("prctl", 77, 1)
    yield


def sleep_on_cpu_time():
    in_thread(lambda: call("clock_nanosleep", time.CLOCK_PROCESS_CPUTIME_ID, 1, struct.pack("2q", 1000, 0)))
    time.sleep(0.2)
    yield


def timers():
    deleted, go, fired = start_timer(time.CLOCK_MONOTONIC, 1), threading.Event(), []
    wait_until(signal.sigpending)
    call("timer_delete", deleted)

    def compute():
        start_timer(time.CLOCK_THREAD_CPUTIME_ID, 200)
        go.wait()
        while time.thread_time() < 2 and not fired:
            fired.extend(filter(None, [signal.sigtimedwait([TICK], 0)]))

    worker = in_thread(compute)
    sleeper = in_thread(lambda: call("clock_nanosleep", time.CLOCK_TAI, 0, struct.pack("2q", 3, 0)))
    time.sleep(0.1)
    yield
    assert not signal.sigtimedwait([TICK], 0)
    go.set()
    worker.join()
    sleeper.join(10)
    assert fired and not sleeper.is_alive()


def awaited_ticks():
    """A tick is pending in every freeze, and must neither prevent the move nor count twice."""
    signal.pthread_sigmask(signal.SIG_BLOCK, [TICK])
    began, ticks = time.monotonic(), [0]
    timer = start_timer(time.CLOCK_MONOTONIC, 5, 5)

    def count():
        while signal.sigwait([TICK]):
            ticks[0] += 1 + call("timer_getoverrun", timer)

    in_thread(count)
    yield
    before = ticks[0]
    wait_until(lambda: ticks[0] > before + 5)
    assert ticks[0] <= (time.monotonic() - began) * 200


def awaited_alarm():
    """Each alarm comes while the job is suspended, and would kill any of the threads that do not await it."""

    def wait_for_alarm():
        for _ in range(8):
            in_thread(signal.pause)
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
        signal.alarm(2)
        signal.sigwait([signal.SIGALRM])

    LIBC.inotify_init()
    children = [in_child(wait_for_alarm) for _ in range(4)]
    time.sleep(0.3)
    yield
    assert [os.waitpid(child, 0)[1] for child in children] == [0] * 4


def uptime():
    yield
    answer, before = ctypes.create_string_buffer(128), time.clock_gettime(time.CLOCK_BOOTTIME)
    LIBC.sysinfo(answer)
    assert before <= struct.unpack_from("q", answer)[0] <= time.clock_gettime(time.CLOCK_BOOTTIME) + 1


def shortened_file():
    with open(sys.argv[-1] + ".input", "w+b") as file:
        file.truncate(100_000)
        mapping = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY)
    mapping[4000:90_000] = b"x" * 86_000
    yield
    assert mapping[4000] == ord("x")


def socket_options():
    first = socket.create_server(("127.0.0.1", 0), reuse_port=True)
    second = socket.create_server(first.getsockname(), reuse_port=True)
    (connected, _peer), (local, _other), new = connection(), socket.socketpair(), socket.socket()
    with socket.socket(type=socket.SOCK_DGRAM) as lookup:
        lookup.setsockopt(socket.SOL_IP, socket.IP_MULTICAST_TTL, 2)
    free_bind, no_port, unread_count = 15, 24, 36
    options = [
        (new, socket.SOL_IP, free_bind, 1),
        (new, socket.SOL_IP, no_port, 1),
        (new, socket.SOL_TCP, socket.TCP_MAXSEG, 1000),
        (connected, socket.SOL_IP, socket.IP_TTL, 7),
        (connected, socket.SOL_TCP, unread_count, 1),
        (connected, socket.SOL_SOCKET, socket.SO_SNDBUF, 50_000),
        (local, socket.SOL_SOCKET, socket.SO_RCVBUF, 9000),
        (second, socket.SOL_IP, socket.IP_TOS, 16),
    ]
    for it, *setting in options:
        it.setsockopt(*setting)
    new.bind(("127.0.0.2", 0))
    before = [it.getsockopt(level, name) for it, level, name, _ in options]
    yield
    assert [it.getsockopt(level, name) for it, level, name, _ in options] == before
    assert new.getsockname() == ("127.0.0.2", 0) and socket.create_connection(first.getsockname())


def settings_and_rights():
    reader, _writer = os.pipe()
    os.fchmod(reader, 0)
    with open("/proc/self/oom_score_adj", "w") as file:
        file.write("999")
    for option in [(8, 1), (33, 1, 1)]:
        call("prctl", *option)
    call("prctl", 28, call("prctl", 27) | 0x300)
    call("ioprio_set", 1, 0, 3 << 13)
    os.setpriority(os.PRIO_PROCESS, 0, 19)
    os.chown(".", 7, 7)
    os.setresuid(1, 1, 1)
    call("capset", ctypes.create_string_buffer(struct.pack("II", 0x20080522, 0)), struct.pack("2I16x", 0x80, 0x80))
    LIBC.setfsuid(7)
    yield
    assert (LIBC.setfsuid(-1), call("prctl", 27), call("prctl", 34)) == (7, 0x310, 1)
    assert (call("ioprio_get", 1), os.nice(0), os.fstat(reader).st_mode & 0o777) == (3 << 13, 19, 0)
    with open("/proc/self/oom_score_adj") as file:
        assert file.read() == "999\n"


def children():
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    epoll = select.epoll()

    def listen():
        epoll.register(call("signalfd4", -1, struct.pack("Q", 1 << signal.SIGUSR1 - 1), 8), select.EPOLLIN)
        epoll.poll()

    listener, zombie = in_child(listen), in_child(lambda: os.setuid(1000) or os.urandom(20 << 20))
    os.waitid(os.P_PID, zombie, os.WEXITED | os.WNOWAIT)
    yield
    assert os.waitid(os.P_PID, zombie, os.WEXITED | os.WNOWAIT).si_uid == 1000
    assert os.wait4(zombie, 0)[2].ru_maxrss >= 20 << 10
    os.setpgid(listener, listener)
    os.kill(listener, signal.SIGUSR1)
    assert os.wait() == (listener, 0)


def times_in_shared_memory():
    file, _enough_to_be_paged = os.open("/dev/shm", os.O_RDWR | os.O_TMPFILE), bytearray(100 << 20)
    time.sleep(0.05)
    os.write(file, b"x")
    before = os.fstat(file)
    yield
    assert (os.fstat(file).st_mtime_ns, os.fstat(file).st_ctime_ns) == (before.st_mtime_ns, before.st_ctime_ns)


def read_mapping():
    """The file and the table each fit in the job's memory, but not both."""
    with open("table", "w+b") as file:
        file.truncate(160 << 20)
        mapping = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY)
    assert not any(mapping[::4096])
    yield
    _table = b"x" * (160 << 20)
    assert not any(mapping[::4096])


def locked_segment():
    lock, locked = 11, 0o2000
    segment, status = LIBC.shmget(0, 1 << 20, 0o600), (ctypes.c_uint * 28)()
    assert LIBC.shmctl(segment, lock, None) == 0
    yield
    assert (LIBC.shmctl(segment, 2, status), LIBC.shmctl(segment, 0, None)) == (0, 0)
    assert status[5] & locked


def removed_ipc_objects():
    def make_and_remove():
        ids = LIBC.shmget(0, 4096, 0o600), LIBC.semget(0, 1, 0o600), LIBC.msgget(0, 0o600)
        assert (LIBC.shmctl(ids[0], 0, None), LIBC.semctl(ids[1], 0, 0), LIBC.msgctl(ids[2], 0, None)) == (0, 0, 0)
        return set(enumerate(ids))

    old = make_and_remove()
    yield
    assert not make_and_remove() & old


def segment_times():
    segment, status = LIBC.shmget(0, 4096, 0o600), (ctypes.c_long * 14)()
    assert LIBC.shmctl(segment, 2, status) == 0
    times = status[7:10]
    time.sleep(1.1)
    yield
    assert (LIBC.shmctl(segment, 2, status), LIBC.shmctl(segment, 0, None)) == (0, 0)
    assert status[7:10] == times, "its times are new"


def edge_of_a_connection():
    listener, (idle, due, full) = socket.create_server(("127.0.0.1", 0)), (select.epoll() for _ in range(3))
    near, far = socket.create_connection(listener.getsockname()), listener.accept()[0]
    idle.register(near, select.EPOLLOUT | select.EPOLLET), due.register(far, select.EPOLLIN | select.EPOLLET)
    near.send(b"1")
    assert idle.poll() and due.poll()
    near.send(b"2")
    writer, reader = socket.create_connection(listener.getsockname()), listener.accept()[0]
    full.register(reader, select.EPOLLIN | select.EPOLLET), writer.setblocking(False)
    unread = writer.send(bytes(8 << 20))
    yield
    assert not idle.poll(0), "it fired again"
    assert due.poll(0), "an edge was lost"
    near.send(b"3")
    assert due.poll(9), "a later edge was lost"
    reader.setblocking(False)
    while unread:
        assert full.poll(9), "bytes that were on their way made no edge"
        with contextlib.suppress(BlockingIOError):
            while True:
                unread -= len(reader.recv(1 << 20))


def edge_in_a_busy_set():
    epoll, (reported, due) = select.epoll(), (os.eventfd(1), os.eventfd(1))
    epoll.register(reported, select.EPOLLIN | select.EPOLLET)
    assert epoll.poll()
    epoll.register(due, select.EPOLLIN | select.EPOLLET)
    yield
    assert len(epoll.poll(0)) == 1, "it fired again"


def links_in_shared_memory():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        first = os.open(f"{folder}/first", os.O_RDWR | os.O_CREAT)
        os.write(first, b"old"), os.link(f"{folder}/first", f"{folder}/second")
        second = os.open(f"{folder}/second", os.O_RDWR)
        views = [mmap.mmap(it, 3) for it in (first, second)]
        views[0][:] = b"new"
        yield
        names = [os.readlink(f"/proc/self/fd/{it}") for it in (first, second)]
        assert names == [f"{folder}/first", f"{folder}/second"], names
        views[1][:1] = b"f"
        assert views[0][:] == os.pread(first, 3, 0) == os.pread(second, 3, 0) == b"few"


def mappings_settings():
    PREFERRED, BIND, BY_ADDRESS, PR_SET_VMA = 1, 2, 2, 0x53564D41
    area = mmap.mmap(-1, 3 << 20, mmap.MAP_PRIVATE)
    start, first_node = ctypes.addressof(ctypes.c_char.from_buffer(area)), ctypes.byref(ctypes.c_long(1))
    call("mbind", start, 1 << 20, BIND, first_node, 65, 0)
    # As OpenBLAS does.
    call("mbind", start + (2 << 20), 1 << 20, PREFERRED, 0, 0, 0)
    # Not every kernel keeps names.
    LIBC.prctl(PR_SET_VMA, 0, ctypes.c_long(start), ctypes.c_long(1 << 20), b"my arena")

    def look():
        found = [(ctypes.c_long(), ctypes.c_long()) for _ in range(3)]
        for number, (mode, nodes) in enumerate(found):
            call("get_mempolicy", ctypes.byref(mode), ctypes.byref(nodes), 65, start + (number << 20), BY_ADDRESS)
        with open("/proc/self/maps") as maps:
            return [(mode.value, nodes.value) for mode, nodes in found], "[anon:my arena]" in maps.read()

    area[:], before = b"x" * len(area), look()
    yield
    assert look() == before, f"{before} became {look()}"
    assert area[:] == b"x" * len(area)


def node_variable():
    yield
    assert os.environ.get("SLURMD_NODENAME") in (None, socket.gethostname()), "it names another node"


with tempfile.TemporaryDirectory(dir="/tmp") as folder:
    os.chdir(folder)
    for _ in globals()[sys.argv[1]]():
        os.write(1, b"ready\n")
        wait_until(lambda: all(map(os.path.exists, sys.argv[2:])))
