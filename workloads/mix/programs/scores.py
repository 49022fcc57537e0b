"""NumPy: scores every item for every user, and keeps each user's best item and mean score."""

import numpy as np

users = np.load("users.npy").astype(np.float64)
items = np.load("items.npy").astype(np.float64)
scores = users @ items
np.savetxt("output", np.column_stack([scores.argmax(axis=1), scores.mean(axis=1)]), fmt="%.17g")
