"""Linux's asynchronous I/O, for which Python has no module."""

import ctypes
import os
import struct

IO_SETUP, IO_GETEVENTS, IO_SUBMIT, PWRITEV = 206, 208, 209, 8


def address_of(data):
    return ctypes.cast(data, ctypes.c_void_p).value


def submit_pwritev(descriptor, parts, offset):
    syscall, context, event = ctypes.CDLL(None).syscall, ctypes.c_ulong(), (ctypes.c_long * 4)()
    vectors = b"".join(struct.pack("QQ", address_of(part), len(part)) for part in parts)
    block = struct.pack("16xHxxIQQq16x", PWRITEV, descriptor, address_of(vectors), len(parts), offset)
    one = ctypes.c_long(1)
    assert syscall(IO_SETUP, one, ctypes.byref(context)) == 0
    assert syscall(IO_SUBMIT, context, one, struct.pack("Q", address_of(block))) == 1
    assert syscall(IO_GETEVENTS, context, one, one, event, None) == 1
    if event[2] < 0:
        raise OSError(-event[2], os.strerror(-event[2]))
    return event[2]
