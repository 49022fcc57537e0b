-- PostgreSQL: loads and indexes sales, then finds each city's best customers and what else they bought.
CREATE UNLOGGED TABLE sales (customer bigint, product integer, day integer, cents bigint);
CREATE UNLOGGED TABLE customers (customer bigint, city text);
\copy sales FROM 'sales.csv' CSV
\copy customers FROM 'customers.csv' CSV
CREATE INDEX ON sales (customer);
ANALYZE sales, customers;

WITH ranked AS (
    SELECT city, customer, sum(cents) AS spent,
           rank() OVER (PARTITION BY city ORDER BY sum(cents) DESC, customer) AS place
    FROM sales JOIN customers USING (customer)
    GROUP BY city, customer
)
SELECT city, place, customer, spent,
       (SELECT count(DISTINCT product) FROM sales WHERE sales.customer = ranked.customer) AS products
FROM ranked WHERE place <= 3 ORDER BY city, place;
