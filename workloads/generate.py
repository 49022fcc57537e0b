"""What each group's `prepare` shares: its command line, which importing this reads, and seeded, skewed data."""

import argparse
import shutil
import sys
from os import chdir
from pathlib import Path

import numpy as np
import polars as pl

PROGRAMS = Path(sys.argv[0]).resolve().parent / "programs"
ZIPF_EXPONENT = 0.9
MIB = 1 << 20
SCRIPT = """\
export LC_ALL=C OMP_NUM_THREADS={threads} OPENBLAS_NUM_THREADS={threads} POLARS_MAX_THREADS={threads}
exec {command}
"""

parser = argparse.ArgumentParser(description="Makes one job. `sh run` in FOLDER then writes `output`, the same each time.")
parser.add_argument("job")
parser.add_argument("seed", type=int)
parser.add_argument("scale", type=float, help="1 is the benchmark; tests use about 0.05")
parser.add_argument("folder", type=Path)
arguments = parser.parse_args()
random = np.random.default_rng(arguments.seed)
scale = arguments.scale


def prepare(jobs, threads=4):
    """Calls the one of `jobs` that was asked for. It writes its files, and returns its command."""
    named = {job.__name__: job for job in jobs}
    if arguments.job not in named:
        parser.error(f"the jobs are {', '.join(named)}")
    arguments.folder.mkdir(parents=True, exist_ok=True)
    chdir(arguments.folder)
    Path("run").write_text(SCRIPT.format(threads=threads, command=named[arguments.job]()))


def program(name):
    shutil.copy(PROGRAMS / name, ".")
    return name


def python(name):
    return f"{sys.executable} {program(name)}"


def scaled(count):
    return max(16, int(count * scale))


def skewed(count, distinct):
    """Zipf-distributed numbers below `distinct`. The popular ones are scattered, as real keys are."""
    power = 1 - ZIPF_EXPONENT
    ranks = (random.random(count) * ((distinct + 1) ** power - 1) + 1) ** (1 / power)
    return random.permutation(distinct)[np.minimum(ranks.astype(np.int64) - 1, distinct - 1)]


def words(distinct, shortest=4, longest=12):
    letters = random.integers(ord("a"), ord("z") + 1, (distinct, longest), dtype=np.uint8)
    lengths = pl.Series(random.integers(shortest, longest + 1, distinct))
    return pl.Series(letters.view(f"S{longest}").ravel()).cast(pl.String).str.slice(0, lengths)


def skewed_words(count, distinct, **lengths):
    return words(distinct, **lengths).gather(skewed(count, distinct))


def cents(count):
    return random.lognormal(7, 1.2, count).astype(np.int64)


def web_log(lines):
    return pl.DataFrame({
        "time": 1_700_000_000_000 + np.cumsum(random.integers(0, 40, lines)),
        "user": skewed_words(lines, lines // 8),
        "path": "/" + skewed_words(lines, 200) + "/" + skewed_words(lines, lines // 16),
        "status": random.choice([200, 304, 404, 500], lines, p=[0.9, 0.06, 0.03, 0.01]),
        "bytes": cents(lines),
    })


def sales(count, people):
    return pl.DataFrame({
        "customer": skewed(count, people),
        "product": skewed(count, 50_000).astype(np.int32),
        "day": np.sort(random.integers(0, 365, count, dtype=np.int32)),
        "cents": cents(count),
    })


def customers(people):
    return pl.DataFrame({"customer": random.permutation(people), "city": skewed_words(people, 500)})


def sentences(count, length, distinct):
    """Each has `length` words, out of one vocabulary."""
    text = skewed_words(count * length, distinct, shortest=2)
    columns = [text.slice(place * count, count).alias(str(place)) for place in range(length)]
    return pl.DataFrame(columns).select(pl.concat_str(pl.all(), separator=" ")).to_series()


def write_lines(lines, path):
    lines.to_frame().write_csv(path, include_header=False)
