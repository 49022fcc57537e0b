"""Mounts a file system, one folder deep, that serves one call at a time. Each line of input sets its speed: bytes a
second, and seconds more for each read or write. It is unmounted when the input ends."""
import ctypes, errno, os, stat, struct, sys, tempfile, threading

LOOKUP, FORGET, GETATTR, SETATTR, UNLINK, OPEN, READ, WRITE, STATFS, RELEASE = 1, 2, 3, 4, 10, 14, 15, 16, 17, 18
INIT, OPENDIR, READDIR, RELEASEDIR, CREATE, INTERRUPT, BATCH_FORGET = 26, 27, 28, 29, 35, 36, 42
ROOT, BIG_WRITES_AND_MAX_PAGES, MAX_WRITE = 1, 1 << 5 | 1 << 22, 1 << 20
names, files, speed, speed_changed = {}, {}, [float("inf"), 0.0], threading.Event()


def attributes(node):
    size, kind = (0, stat.S_IFDIR) if node == ROOT else (os.fstat(files[node]).st_size, stat.S_IFREG)
    return struct.pack("6Q10I", node, size, size // 512, 0, 0, 0, 0, 0, 0, kind | 0o700, 1, 0, 0, 0, 4096, 0)


def entry(node):
    return struct.pack("4Q2I", node, 0, 0, 0, 0, 0) + attributes(node)


def answer(call, node, body):
    if call == INIT:
        return struct.pack("4I2H2I2H32x", 7, 31, 0, BIG_WRITES_AND_MAX_PAGES, 16, 12, MAX_WRITE, 1, 256, 0)
    if call == LOOKUP:
        return entry(names[body]) if body in names else errno.ENOENT
    if call == CREATE:
        node = names[body[16:]] = len(files) + ROOT + 1
        files[node] = os.open(tempfile.gettempdir(), os.O_TMPFILE | os.O_RDWR)
        return entry(node) + bytes(16)
    if call in (READ, WRITE):
        offset, size = struct.unpack_from("8xQI", body)
        speed_changed.clear()
        speed_changed.wait(size / speed[0] + speed[1])
        if call == READ:
            return os.pread(files[node], size, offset)
        return struct.pack("I4x", os.pwrite(files[node], body[40:], offset))
    if call in (GETATTR, SETATTR):
        return bytes(16) + attributes(node)
    if call == STATFS:
        return struct.pack("5Q3I28x", *[1 << 20] * 5, 4096, 255, 4096)
    if call == UNLINK:
        del names[body]
    return {OPEN: bytes(16), OPENDIR: bytes(16), UNLINK: b"", READDIR: b"", RELEASE: b"", RELEASEDIR: b""}.get(call, errno.ENOSYS)


def serve():
    while True:
        request = os.read(device, 2 * MAX_WRITE)
        call, unique, node = struct.unpack_from("4xIQQ", request)
        if call not in (FORGET, BATCH_FORGET, INTERRUPT):
            reply = answer(call, node, request[40:])
            error, reply = (reply, b"") if isinstance(reply, int) else (0, reply)
            os.write(device, struct.pack("IiQ", 16 + len(reply), -error, unique) + reply)


libc, device, folder = ctypes.CDLL(None), os.open("/dev/fuse", os.O_RDWR), sys.argv[1].encode()
assert libc.mount(b"slow", folder, b"fuse", 0, b"fd=%d,rootmode=40000,user_id=0,group_id=0" % device) == 0
threading.Thread(target=serve, daemon=True).start()
print("mounted", flush=True)
for line in sys.stdin:
    speed[:] = map(float, line.split())
    speed_changed.set()
libc.umount2(folder, 2)
os._exit(0)
