"""Polars: how much of each city's takings comes from purchases that are large for their customer."""

import polars as pl

sales = pl.read_parquet("sales.parquet")
customers = pl.read_parquet("customers.parquet")

habits = sales.group_by("customer").agg(usual=pl.col("cents").median(), visits=pl.col("day").n_unique())
merged = sales.join(habits.join(customers, on="customer"), on="customer")
summary = merged.group_by("city", month=pl.col("day") // 31).agg(
    takings=pl.col("cents").sum(),
    splurges=pl.col("cents").filter(pl.col("cents") > 3 * pl.col("usual")).sum(),
    from_regulars=(pl.col("visits") > 20).sum(),
    products=pl.col("product").n_unique(),
)
summary.sort("city", "month").write_csv("output")
