"""Python: loads a catalogue once, then forked workers price baskets against it."""

import csv
import json
from collections import Counter
from glob import glob
from multiprocessing import get_context

with open("catalogue.csv", newline="") as file:
    catalogue = {row["code"]: row for row in csv.DictReader(file)}


def price(path):
    takings = Counter()
    with open(path) as codes:
        for code in codes:
            product = catalogue[code.strip()]
            takings[product["category"]] += int(product["cents"])
    return takings


with get_context("fork").Pool(4) as workers:
    total = sum(workers.map(price, sorted(glob("baskets-*.txt"))), Counter())
with open("output", "w") as output:
    json.dump(total, output, sort_keys=True, indent=0)
