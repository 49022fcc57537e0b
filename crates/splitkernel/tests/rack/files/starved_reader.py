"""A write to part of a page, and a reader that brings that page back without it and then gets no CPU to unlock it."""

import contextlib, fcntl, mmap, os, signal, threading, time

cpu, other_cpu = os.sched_getaffinity(0)
file, large = (os.open(name, os.O_CREAT | flags) for name, flags in [("/rack/file", os.O_RDWR), ("/rack/large", os.O_WRONLY)])
os.write(file, b"a" * 100)
os.fsync(file)
# If the mapping could be written, its page would not be dropped during a write.
mapped = mmap.mmap(os.open("/rack/file", os.O_RDONLY), 100, prot=mmap.PROT_READ)
mapped.madvise(mmap.MADV_RANDOM)


def child(work):
    """Gives its pid and a function that sets it going. It never closes the file, which would drop the page."""
    waiting, going = os.pipe()
    if (pid := os.fork()) == 0:
        os.sched_setaffinity(0, [cpu])
        os.read(waiting, 1)
        work()
        signal.pause()
    return pid, lambda: (os.write(going, b"!"), time.sleep(0.15))


def read():
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    mapped[0]


def spin():
    end = time.time() + 4
    while time.time() < end:
        pass


def start(work, *arguments):
    thread = threading.Thread(None, work, None, arguments)
    thread.start()
    thread.join(0.15)
    return thread


(reader, start_reader), spinners = child(read), [child(spin)[1] for _ in range(4)]
os.sched_setaffinity(0, [other_cpu])
fcntl.lockf(file, fcntl.LOCK_EX)
# The read that is to race must not have to ask for the layout.
os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
os.pread(file, 1, 0)
input("freeze\n")
start(os.write, large, bytes(16 << 20))
writer = start(os.pwrite, file, b"b" * 20, 10)
# Giving up a lock has the kernel drop the file's pages.
start(fcntl.lockf, file, fcntl.LOCK_UN)
start_reader()
[spinner() for spinner in spinners]
time_of_reader = lambda: open(f"/proc/{reader}/schedstat").read().split()[0]
before = time_of_reader()
print("resume")
# Linux 7.3 waits for that page by itself once the write is answered, so there the bytes alone would not tell.
with contextlib.suppress(FileNotFoundError, ProcessLookupError):
    while open(f"/proc/self/task/{writer.native_id}/wchan").read() in ["0", "request_wait_answer"]:
        time.sleep(0.01)
assert time_of_reader() != before, "the write was answered while the reader had its page locked"
writer.join()
assert os.pread(file, 20, 10) == b"b" * 20
