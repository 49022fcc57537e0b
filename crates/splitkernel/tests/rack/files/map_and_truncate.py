"""For a puppet. Some threads change their own pages of a mapped file while another truncates it. Notes the longest call."""

import ctypes, random, threading, time

SIZE, PAGE, MADV_POPULATE_WRITE = 1 << 18, 4096, 23
libc, end = ctypes.CDLL(None), time.monotonic() + 8
f = open("file", O_RDWR)
mapping = mmap.mmap(f, SIZE)
start = ctypes.addressof(ctypes.c_char.from_buffer(mapping))


def write_anew(place):
    other = open("file", random.choice([O_WRONLY, O_RDWR]))
    pwrite(other, random.randbytes(100), place), close(other)


def changes_at(place):
    store = lambda: ctypes.memmove(start + place, random.randbytes(100), 100)
    synced = lambda: pwritev(f, [random.randbytes(100)], place, RWF_DSYNC)
    return [store, store, synced, lambda: pwrite(f, random.randbytes(100), place), lambda: write_anew(place)]


def repeat(calls):
    global longest
    while (began := time.monotonic()) < end and longest < 3:
        random.choice(calls)()
        longest = max(longest, time.monotonic() - began)


disturbances = [
    lambda: ftruncate(f, SIZE + random.randrange(9000)),
    lambda: libc.madvise(ctypes.c_void_p(start), ctypes.c_size_t(SIZE), MADV_POPULATE_WRITE),
    lambda: fchown(f, -1, getgid()),
]
work = [changes_at((2 * index + own) * PAGE) for own in range(2)] + [disturbances] * 2 + [disturbances[:1]] * 40
threads = [threading.Thread(target=repeat, args=(calls,)) for calls in work]
[thread.start() for thread in threads]
[thread.join() for thread in threads]
