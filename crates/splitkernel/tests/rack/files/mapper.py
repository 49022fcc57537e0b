"""For a puppet. Mappings that, unlike Python's, can be longer than their file and outlive its last descriptor."""

import ctypes as c
import os

libc = c.CDLL(None, use_errno=True)
libc.mmap.restype = c.c_void_p


def checked(code):
    if code:
        raise OSError(c.get_errno(), "")


def mapped(name, length=8192, offset=0):
    file = os.open(name, os.O_RDWR)
    address = libc.mmap(None, c.c_long(length), 3, 1, file, c.c_long(offset))
    os.close(file)
    return (c.c_char * length).from_address(address)


def msync(mapping):
    checked(libc.msync(mapping, len(mapping), 4))


def unmap(mapping):
    checked(libc.munmap(mapping, len(mapping)))


def punch(file, offset, length):
    checked(libc.fallocate(file, 3, c.c_long(offset), c.c_long(length)))


def zero(file, offset, length):
    checked(libc.fallocate(file, 16, c.c_long(offset), c.c_long(length)))
