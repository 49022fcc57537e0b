"""DuckDB: loads a year of sales into memory, and makes reports from it."""

import duckdb

database = duckdb.connect(config={"threads": 16, "memory_limit": "48GB"})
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
    # What is bought next.
    """SELECT product, count(DISTINCT following), count(*) FILTER (following = product)
       FROM (SELECT product, lead(product) OVER (PARTITION BY customer ORDER BY day, product, cents) AS following FROM sales)
       GROUP BY ALL""",
    # When customers pass 1,000 in all.
    """SELECT city, day, count(*)
       FROM (SELECT city, day, cents, sum(cents) OVER (PARTITION BY customer ORDER BY day, product, cents) AS so_far FROM sales)
       WHERE so_far >= 100000 AND so_far - cents < 100000 GROUP BY ALL""",
    # How much each product depends on its ten largest sales in a month.
    """SELECT product, sum(cents) FILTER (place <= 10), sum(cents)
       FROM (SELECT product, cents, rank() OVER (PARTITION BY product, day // 31 ORDER BY cents DESC) AS place FROM sales)
       GROUP BY ALL""",
    # Each month's customers who are back the month after.
    """WITH active AS (SELECT DISTINCT customer, city, day // 31 AS month FROM sales)
       SELECT now.city, now.month, count(*), count(later.customer)
       FROM active AS now LEFT JOIN active AS later ON later.customer = now.customer AND later.month = now.month + 1
       GROUP BY ALL""",
    # How usual prices differ between cities.
    """SELECT product, min(usual), max(usual), sum(buyers)
       FROM (SELECT product, city, quantile_disc(cents, 0.5) AS usual, count(DISTINCT customer) AS buyers FROM sales GROUP BY ALL)
       GROUP BY ALL""",
]
with open("output", "w") as output:
    for report in REPORTS:
        for row in database.execute(report + " ORDER BY ALL").fetchall():
            print(*row, file=output)
