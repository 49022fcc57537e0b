"""One machine's part in the model test of names. It keeps every folder open, and changes their names at random."""

import ctypes
import os
import random
import time

PARENTS = ["p", "q", "p/r"]
PLACES = [f"{parent}/{name}" for parent in PARENTS for name in "ab"]
NO_REPLACE, EXCHANGE = 1, 2
libc = ctypes.CDLL(None)
held = {}


def make():
    """Most folders have an entry, so they cannot be removed or replaced. One name is a file's."""
    os.makedirs("p/r")
    os.mkdir("q")
    for place in PLACES[:3]:
        os.makedirs(f"{place}/entry")
    os.mknod(PLACES[3])


def hold_and_use_all():
    """Uses the names so often that the kernel is lent them, unless one of them was recalled in the last two seconds."""
    for place in filter(os.path.isdir, PLACES):
        descriptor = os.open(place, os.O_DIRECTORY)
        held.setdefault(os.fstat(descriptor).st_ino, descriptor)
    for _ in range(10):
        any(map(os.path.islink, PLACES))
        time.sleep(0.002)


def change(seed, count):
    """Any call may fail, since the other machines change the same names."""
    choices = random.Random(seed)
    for _ in range(count):
        old, new = (place.encode() for place in choices.sample(PLACES, 2))
        kind = choices.randrange(12)
        if kind == 0:
            libc.mkdir(old, 0o777)
        elif kind == 1:
            libc.rmdir(old)
        elif kind == 2:
            # It moves the kernel's name, and asks nothing about the folder.
            libc.close(libc.open(old, os.O_PATH))
        else:
            libc.renameat2(-100, old, -100, new, choices.choice([0, NO_REPLACE, EXCHANGE, EXCHANGE]))


def describe(descriptor):
    return os.stat("..", dir_fd=descriptor).st_ino, os.listdir(descriptor)


def model():
    """Each folder's parent and entries. It goes by paths, and is for a machine that holds no folder and has changed none."""
    folders = filter(os.path.isdir, PLACES)
    return {os.stat(it).st_ino: (os.stat(os.path.dirname(it)).st_ino, os.listdir(it)) for it in folders}


def differences(expected):
    """It uses no path, whose lookups would correct the kernel."""
    found = {folder: describe(held[folder]) for folder in expected.keys() & held.keys()}
    return {folder: (it, expected[folder]) for folder, it in found.items() if it != expected[folder]}
