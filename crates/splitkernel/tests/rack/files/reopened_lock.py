"""Locks a file, closes it and locks it again, while read-ahead keeps the kernel's releases waiting."""

import fcntl, os, struct, time


def read_ahead():
    while True:
        os.posix_fadvise(large, 0, 0, os.POSIX_FADV_DONTNEED)
        for offset in range(0, 16 << 20, 1 << 17):
            os.posix_fadvise(large, offset, 1 << 16, os.POSIX_FADV_WILLNEED)
        os.pread(large, 1, 39 << 17)


def flock(file):
    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


def description_lock(file):
    fcntl.fcntl(file, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0))


def gets(lock, file):
    try:
        return not lock(file)
    except BlockingIOError:
        return False


large = os.open("large", os.O_RDWR | os.O_CREAT)
os.write(large, bytes(32 << 20)), os.fsync(large)
if os.fork() == 0:
    read_ahead()
for lock in flock, description_lock:
    # The second file's own read-ahead holds its release back too.
    for path in "lock", "large":
        rival = os.open(path, os.O_RDWR | os.O_CREAT)
        for round in range(40):
            holder = os.open(path, os.O_RDWR)
            assert gets(lock, holder), f"{lock.__name__} outlived its close in round {round}"
            time.sleep(0.003)
            assert not gets(lock, rival), f"{lock.__name__} had two holders in round {round}"
            os.posix_fadvise(holder, round << 19, 1 << 19, os.POSIX_FADV_WILLNEED)
            os.close(holder)
