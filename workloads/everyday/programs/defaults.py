"""LightGBM: trains boosted trees to predict which loans default. The output is the model."""

import lightgbm
import numpy as np

loans = lightgbm.Dataset(np.load("features.npy"), np.load("labels.npy"), categorical_feature=[0])
settings = {"objective": "binary", "num_leaves": 63, "num_threads": 4, "deterministic": True, "force_col_wise": True, "verbose": -1}
lightgbm.train(settings, loans, num_boost_round=20).save_model("output")
