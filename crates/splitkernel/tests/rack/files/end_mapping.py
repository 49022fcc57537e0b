"""Fills `data` through a mapping whose descriptor is closed, and ends that mapping. Then it prints a line, if it lives."""

import ctypes as c
import mmap
import os
import resource
import signal
import sys

ending = sys.argv[1]
mebibytes, byte, length = map(int, sys.argv[2:])
ballast = bytearray(mebibytes << 20)
libc = c.CDLL(None)
libc.mmap.restype = c.c_void_p
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))

file = os.open("data", os.O_CREAT | os.O_RDWR)
os.ftruncate(file, length)
start = c.c_void_p(libc.mmap(None, length, 3, mmap.MAP_SHARED, file, None))
os.close(file)
c.memset(start, byte, length)

ANONYMOUS, MAP_FIXED, MREMAP_ONTO, SYS_EXIT = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, 0x10, 3, 60
other = c.c_void_p(libc.mmap(None, length, 3, ANONYMOUS, -1, None))
endings = {
    "munmap": lambda: libc.munmap(start, length),
    "part": lambda: libc.munmap(c.c_void_p(start.value + length - 4096), 4096),
    "fixed": lambda: libc.mmap(start, length, 3, ANONYMOUS | MAP_FIXED, -1, None),
    "shrink": lambda: libc.mremap(start, length, 4096, 0),
    "onto": lambda: libc.mremap(other, length, length, MREMAP_ONTO, start),
    "exec": lambda: os.execlp("sh", "sh", "-c", "echo; cat"),
    "exit": lambda: os._exit(0),
    "thread_exit": lambda: libc.syscall(SYS_EXIT, 0),
    "signal": lambda: os.kill(os.getpid(), signal.SIGKILL),
    "crash": lambda: c.memset(0, 0, 1),
}
endings[ending]()
print(flush=True)
sys.stdin.read()
