"""Runs each line of its input, and prints the value of its last expression or the name of its error."""

import ast, errno, mmap, signal, struct, subprocess, sys
from fcntl import *
from os import *
from pathlib import Path


def interrupt(*_):
    raise OSError(errno.EINTR, "alarm")


signal.signal(signal.SIGALRM, interrupt)
from fcntl import lockf  # The one in `os` takes no range.

for line in sys.stdin:
    *steps, last = ast.parse(line).body
    try:
        exec(compile(ast.Module(steps, []), "line", "exec"))
        print(repr(eval(ast.unparse(last))) if isinstance(last, ast.Expr) else exec(ast.unparse(last)))
    except OSError as error:
        print(errno.errorcode[error.errno])
