"""Types at `splitkernel run --pty -- bash`, and checks what the screen says."""

import os
import pty
import select
import sys
import termios

SPLITKERNEL = sys.argv[1]
screen = b""


def start(*command):
    global pid, terminal
    pid, terminal = pty.fork()
    if pid == 0:
        termios.tcsetwinsize(0, (30, 100))
        # The shell outside shows that the terminal is put back, however the job ends.
        script = 'before=$(stty -g); "$@"; code=$?; [ $before = $(stty -g) ] && echo restored $code'
        os.execve("/bin/sh", ["sh", "-c", script, "sh", SPLITKERNEL, *command], {**os.environ, "PS1": "job> ", "TERM": "xterm"})


def expect(text):
    global screen
    while text.encode() not in screen:
        assert select.select([terminal], [], [], 100)[0], f"no {text!r} in {screen!r}"
        screen += os.read(terminal, 65536)
    screen = screen.split(text.encode(), 1)[1]


def press(keys, *expected):
    os.write(terminal, keys.encode())
    for text in expected:
        expect(text)


start("run", "--pty", "--", "bash", "--norc")
expect("job> ")
press("stty size\r", "30 100", "job> ")
press("sh -c 'trap \"stty size; exit\" WINCH; echo $((6*7)); while :; do sleep 0.1; done'\r", "42")
termios.tcsetwinsize(terminal, (50, 132))
press("", "50 132", "job> ")

press("python3 -c 'import time; print(6*7, flush=True); time.sleep(1000)'\r", "42")
press("\x1a", "Stopped", "job> ")
press("kill -9 %1; sh -c 'echo $((7*8)); exec cat'\r", "56")
press("\x03", "job> ")
press("echo status $?\r", "status 130")

press("top\r", "PID", "job-init")
press("q", "job> ")
press("python3\r", ">>> ")
press("print(2 ** 20)\r", "1048576", ">>> ")
press("\x04", "job> ")
press("exit 3\r", "restored 3")

start("srun", "--pty", "bash", "--norc")
expect("job> ")
press("kill -9 $$\r", "restored 137")
