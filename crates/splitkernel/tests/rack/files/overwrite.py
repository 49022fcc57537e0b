"""Overwrites pages and reads them back, while other threads have them dropped and read again."""

import fcntl, os, threading, time

PAGE, PAGES = 4096, 256
file = os.open("/rack/file", os.O_CREAT | os.O_RDWR)
os.write(file, bytes(PAGE * PAGES))


def for_ever(work):
    def repeat():
        while True:
            work()

    threading.Thread(target=repeat, daemon=True).start()


def lock_and_unlock():
    """Giving up a lock has the kernel write back and drop the file's pages."""
    fcntl.lockf(file, fcntl.LOCK_EX)
    fcntl.lockf(file, fcntl.LOCK_UN)


for_ever(lock_and_unlock)
for_ever(lambda: os.pread(file, PAGE, 0))
end, round = time.time() + 5, 0
while time.time() < end:
    round += 1
    data = bytes([round % 256]) * (PAGE * PAGES - round % 2)
    os.pwrite(file, data, 0)
    assert os.pread(file, len(data), 0) == data, f"write {round} was not read back"
