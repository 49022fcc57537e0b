"""pandas: how customers' spending goes on after their first month, for each city. Reads and writes Parquet."""

import pandas as pd

sales = pd.read_parquet("sales.parquet").merge(pd.read_parquet("customers.parquet"), on="customer")
sales = sales.sort_values(["customer", "day"], kind="stable")
by_customer = sales.groupby("customer")
sales["cohort"] = by_customer["day"].transform("min") // 31
sales["age"] = sales["day"] // 31 - sales["cohort"]
sales["gap"] = by_customer["day"].diff()
sales.groupby(["city", "cohort", "age"]).agg(
    customers=("customer", "nunique"), takings=("cents", "sum"), usual_gap=("gap", "median")
).to_parquet("output")
