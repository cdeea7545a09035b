"""Prices each sailing by its share of the demand, from bookings up to the moment that it starts."""

import json
import sys

import psycopg

PRICES = """
    SELECT sailing, round(1000 * (1 + sum(containers) / sum(sum(containers)) OVER ()), 2)
    FROM booking GROUP BY sailing ORDER BY sailing"""

with open(sys.argv[1]) as status:
    cluster = json.load(status)
analytics = psycopg.connect(cluster["olap_url"], autocommit=True)
transactions = psycopg.connect(cluster["oltp_url"], autocommit=True)

# At this level a block reads at one position, which includes every commit acknowledged before it.
analytics.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
with analytics.transaction():
    (position,) = analytics.execute("SELECT tidemark_position()").fetchone()
    prices = analytics.execute(PRICES).fetchall()

with transactions.transaction():
    for sailing, price in prices:
        transactions.execute("UPDATE sailing SET price = %s WHERE id = %s", [price, sailing])
        print(f"Sailing {sailing} now costs {price}.")

# Keep the position with the result, and anyone can see later just what the job saw.
analytics.execute(f"SET tidemark.read_at = '{position}'")
assert analytics.execute(PRICES).fetchall() == prices
print(f"Priced at {position}.")
