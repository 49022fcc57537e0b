"""DuckDB: revenue for each customer and channel, from a join of two Parquet files."""

import duckdb

database = duckdb.connect(config={"threads": 4, "memory_limit": "3GB"})
database.execute("""
    COPY (
        SELECT customer, channel, count(*) AS lines, count(DISTINCT order_id) AS orders,
               sum(quantity * cents) AS revenue, max(cents) AS dearest
        FROM 'lines.parquet' JOIN 'orders.parquet' USING (order_id)
        GROUP BY customer, channel
        HAVING count(*) > 2
        ORDER BY revenue DESC, customer, channel
    ) TO 'output' (FORMAT csv)
""")
