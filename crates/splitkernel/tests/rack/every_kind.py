"""Never rests: it checks and changes shared memory, a private file mapping and files in /tmp, and reads a sealed memfd.

For each empty line of input it adds 3.2 MB of names to /tmp, checks everything, and says so.
After any other line it makes one last name, prints how many inodes it has made, and waits for the end of its input.
"""

import errno, fcntl, mmap, os, random, select, struct, sys
from pathlib import Path

BLOCK, BLOCKS, FILES, LINKS = 128 << 10, 192, 32, 800
SEALS = fcntl.F_SEAL_WRITE | fcntl.F_SEAL_SHRINK | fcntl.F_SEAL_GROW
NOISE = os.urandom(4064)


def contents(kind, index, version):
    pages = range(BLOCK // 4096)
    return b"".join(struct.pack("8sqqq", kind, index, version, page) + NOISE for page in pages)


def place(index):
    return slice(index * BLOCK, (index + 1) * BLOCK)


def filled(file, kind):
    for index in range(BLOCKS):
        assert os.write(file, contents(kind, index, 0)) == BLOCK
    return file


def read_uncached(file, index):
    os.posix_fadvise(file, index * BLOCK, BLOCK, os.POSIX_FADV_DONTNEED)
    return os.pread(file, BLOCK, index * BLOCK)


def churn_shared(indexes):
    """A child stores, and its parent later sees it."""
    if (child := os.fork()) == 0:
        for index in indexes:
            shared[place(index)] = contents(b"shared", index, shared_versions[index] + 1)
        os._exit(0)
    assert os.waitpid(child, 0)[1] == 0
    for index in indexes:
        shared_versions[index] += 1


def check_block(index):
    assert shared[place(index)] == contents(b"shared", index, shared_versions[index])
    assert sealed[place(index)] == os.pread(memfd, BLOCK, index * BLOCK) == contents(b"sealed", index, 0)
    assert private[place(index)] == contents(b"private", index, private_versions[index])
    assert read_uncached(source, index) == contents(b"private", index, 0)


def churn_private(index):
    """Every third block is never stored to, and so must go on coming from the file."""
    if index % 3:
        private_versions[index] += 1
        private[place(index)] = contents(b"private", index, private_versions[index])


def check_seals():
    assert fcntl.fcntl(memfd, fcntl.F_GET_SEALS) == SEALS
    try:
        os.pwrite(memfd, b"spoilt", random.randrange(BLOCKS) * BLOCK)
    except OSError as error:
        assert error.errno == errno.EPERM
    else:
        raise AssertionError("a sealed memfd took a write")


def churn_scratch(index):
    file = os.open(f"/tmp/{index}", os.O_RDWR | os.O_CREAT)
    version = scratch_versions[index]
    assert read_uncached(file, 0) == (contents(b"scratch", index, version) if version else b"")
    scratch_versions[index] += 1
    os.pwrite(file, contents(b"scratch", index, version + 1), 0)
    os.fsync(file)
    os.close(file)


def churn(indexes, files):
    for index in indexes:
        check_block(index)
        churn_private(index)
    churn_shared(indexes)
    check_seals()
    for index in files:
        churn_scratch(index)


def link_target(number):
    return f"{number:08}" * 500


shared = mmap.mmap(-1, BLOCKS * BLOCK)
for index in range(BLOCKS):
    shared[place(index)] = contents(b"shared", index, 0)

memfd = filled(os.memfd_create("sealed", os.MFD_ALLOW_SEALING), b"sealed")
fcntl.fcntl(memfd, fcntl.F_ADD_SEALS, SEALS)
sealed = mmap.mmap(memfd, 0, prot=mmap.PROT_READ)

source = filled(os.open("/rack/source", os.O_RDWR | os.O_CREAT), b"private")
os.fsync(source)
private = mmap.mmap(source, 0, flags=mmap.MAP_PRIVATE)
assert "/rack/source" not in Path("/proc/self/maps").read_text(), "a file mapping that is paged looks anonymous"

shared_versions, private_versions, scratch_versions, links = [0] * BLOCKS, [0] * BLOCKS, [0] * FILES, 0
while True:
    churn(random.sample(range(BLOCKS), 8), [random.randrange(FILES)])
    if select.select([0], [], [], 0)[0]:
        if input():
            break
        for links in range(links + 1, links + LINKS + 1):
            os.symlink(link_target(links), f"/tmp/link-{links}")
        churn(range(BLOCKS), range(FILES))
        assert len(os.listdir("/tmp")) == FILES + links
        assert all(os.readlink(f"/tmp/link-{number}") == link_target(number) for number in range(1, links + 1))
        print("right")

os.mknod("/tmp/last")
# The others are that one, /tmp itself and /rack/source.
print(FILES + links + 3)
sys.stdin.read()
