"""Polars and LightGBM: derives features from each sale's history, and trains a model of which sales are large."""

import lightgbm
import numpy as np
import polars as pl

LAGS = 16
sales = pl.read_parquet("sales.parquet").sort("customer", maintain_order=True)


def earlier(column, lag):
    return pl.when(pl.col("customer").shift(lag) == pl.col("customer")).then(pl.col(column).shift(lag))


columns = [pl.col("day"), pl.col("product"), pl.len().over("customer"), pl.len().over("product")]
for lag in range(1, LAGS + 1):
    columns += [earlier("cents", lag), earlier("product", lag), pl.col("day") - earlier("day", lag)]
features = sales.select(column.cast(pl.Float32).alias(str(number)) for number, column in enumerate(columns))

examples = lightgbm.Dataset(features.to_numpy(order="c"), np.asarray(sales["cents"] > 3000))
settings = {"objective": "binary", "num_leaves": 63, "num_threads": 16, "deterministic": True, "force_col_wise": True, "verbose": -1}
lightgbm.train(settings, examples, num_boost_round=150).save_model("output")
