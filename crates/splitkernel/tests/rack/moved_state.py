"""The cases of moved_state.rs. The arguments are a case's name, and a file to wait for once it has yielded."""

import os
import shutil
import socket
import subprocess
import sys
import tempfile
import time


def wait_until(condition):
    while not condition():
        time.sleep(0.02)


def connection(buffer_bytes=4 << 20):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, buffer_bytes)
        return socket.create_connection(listener.getsockname()), listener.accept()[0]


def received_bytes():
    data, pairs = os.urandom(250_000), [connection(), connection()]
    for client, _ in pairs:
        client.sendall(data)
    pairs[0][0].close()
    wait_until(lambda: all(server.recv(1 << 20, socket.MSG_PEEK) == data for _, server in pairs))
    yield
    for client, server in pairs:
        server.send(b"this is never read, so it resets the connection")
        client.close()
        time.sleep(0.05)
        assert server.recv(1 << 20) == data


def fifo_beside_a_lost_program():
    os.mkfifo("fifo")
    fifo, sleeper = os.open("fifo", os.O_RDWR), subprocess.Popen([shutil.copy("/bin/sleep", "."), "1000"])
    os.write(fifo, b"abc")
    os.chmod("sleep", 0o644)
    yield
    sleeper.kill()
    assert os.read(fifo, 100) == b"abc"


def spliced_bytes():
    (sender, receiver), (reader, writer), data, held = connection(), os.pipe(), os.urandom(100_000), 0
    sender.sendall(data)
    while held < len(data):
        held += os.splice(receiver.fileno(), writer, len(data) - held)
    yield
    assert os.read(reader, 1 << 20) == data


def packets():
    reader, writer = os.pipe2(os.O_DIRECT)
    os.write(writer, b"packet")
    os.close(writer)
    yield
    assert (os.read(reader, 4), os.read(reader, 4)) == (b"pack", b"")


def linked_fifo():
    os.mkfifo("draft")
    fifo = os.open("draft", os.O_RDWR)
    os.link("draft", "queue")
    os.unlink("draft")
    yield
    os.write(os.open("queue", os.O_WRONLY | os.O_NONBLOCK), b"hello")
    assert os.read(fifo, 9) == b"hello"


with tempfile.TemporaryDirectory(dir="/tmp") as folder:
    os.chdir(folder)
    for _ in globals()[sys.argv[1]]():
        os.write(1, b"ready\n")
        wait_until(lambda: all(map(os.path.exists, sys.argv[2:])))
