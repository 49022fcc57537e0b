"""For a puppet that resizes a mapped file while a puppet on another node does."""

import os
import socket
import threading
import time


def slowest(call, mapping, place):
    """Repeats the call for three seconds, between stores."""
    end, times = time.monotonic() + 3, []
    while (began := time.monotonic()) < end:
        mapping[place] = len(times) % 256
        call(len(times))
        times.append(time.monotonic() - began)
    return max(times)


def connect(name, index):
    link = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    link.bind(f"\0{name}{index}")
    while link.connect_ex(f"\0{name}{1 - index}"):
        time.sleep(0.01)
    return link


def at_once(link, call, look):
    """Both puppets make their calls at once. Each looks as soon as the other's call has returned."""
    link.send(b"!"), link.recv(1)
    thread = threading.Thread(target=lambda: (call(), link.send(b"!")))
    thread.start(), link.recv(1)
    seen = look()
    thread.join()
    return seen


def reaches(mapping, offset):
    """Whether a load would give no SIGBUS."""
    reader, writer = os.pipe()
    try:
        return os.write(writer, memoryview(mapping)[offset : offset + 1]) == 1
    except OSError:
        return False
    finally:
        os.close(reader), os.close(writer)
