"""NumPy: four threads score baskets, by gathering their items' rows from one table and applying a small network."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

BATCH = 256
table, baskets = np.load("table.npy"), np.load("baskets.npy")
*hidden, last = np.load("layers.npz").values()


def score(first):
    signal = table.take(baskets[first : first + BATCH], axis=0).mean(axis=1)
    for layer in hidden:
        signal = np.maximum(signal @ layer, 0)
    return signal @ last


with ThreadPoolExecutor(4) as threads:
    np.concatenate(list(threads.map(score, range(0, len(baskets), BATCH)))).tofile("output")
