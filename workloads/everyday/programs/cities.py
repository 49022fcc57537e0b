"""Dask: four worker processes shuffle sales to join them with customers, and total each city's products."""

import dask.dataframe as dd
from dask.distributed import Client

if __name__ == "__main__":
    with Client(n_workers=4, threads_per_worker=1, memory_limit="1GB", dashboard_address=None):
        sales = dd.read_parquet("sales-*.parquet")
        merged = sales.merge(dd.read_parquet("customers-*.parquet"), on="customer", broadcast=False)
        totals = merged.groupby(["city", "product"]).cents.agg(["sum", "count"], split_out=4)
        totals[totals["count"] > 20].compute().sort_index().to_csv("output")
