"""DuckDB: loads a year of sales into memory, and makes three reports from it."""

import duckdb

database = duckdb.connect(config={"threads": 16, "memory_limit": "28GB"})
database.execute("CREATE TABLE sales AS FROM 'sales.parquet' JOIN 'customers.parquet' USING (customer)")
REPORTS = [
    # How soon customers come back.
    """SELECT city, gap // 7 AS weeks, count(*), sum(cents)
       FROM (SELECT city, cents, day - lag(day) OVER (PARTITION BY customer ORDER BY day, product, cents) AS gap FROM sales)
       GROUP BY ALL""",
    # Which products are bought again.
    """SELECT product, count(*), count(*) FILTER (purchases > 1), sum(spent), max(span)
       FROM (SELECT customer, product, count(*) AS purchases, sum(cents) AS spent, max(day) - min(day) AS span
             FROM sales GROUP BY ALL)
       GROUP BY ALL""",
    # Purchases that are large for their customer.
    """SELECT city, day // 31 AS month, count(DISTINCT customer), sum(cents)
       FROM sales JOIN (SELECT customer, quantile_disc(cents, 0.5) AS usual FROM sales GROUP BY ALL) USING (customer)
       WHERE cents > usual GROUP BY ALL""",
]
with open("output", "w") as output:
    for report in REPORTS:
        for row in database.execute(report + " ORDER BY ALL").fetchall():
            print(*row, file=output)
