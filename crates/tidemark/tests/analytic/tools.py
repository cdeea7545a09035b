"""Prints what psycopg, SQLAlchemy and pandas make of the database at a URL."""

import sys
from decimal import Decimal

import pandas
import psycopg
import psycopg.types.enum
import sqlalchemy

url = sys.argv[1]
QUERY = "SELECT id, ship, price, ports, began, log FROM voyage WHERE price < %s AND id <> ALL (%s) ORDER BY id"
PARAMETERS = (Decimal("6.5"), [2, 3])

with psycopg.connect(url) as connection:
    for binary in (False, True):
        # After five times it becomes a prepared statement.
        for _ in range(7):
            cursor = connection.execute(QUERY, PARAMETERS, binary=binary)
        print([(column.name, column.type_code, column.scale) for column in cursor.description])
        print(cursor.fetchall())
        with connection.cursor(name="paged", binary=binary) as cursor:
            cursor.execute("SELECT id FROM rough WHERE id > %s ORDER BY id", (10,))
            print(cursor.fetchmany(2), sum(id for (id,) in cursor))
        connection.rollback()
    with connection.cursor().copy("COPY (SELECT id, sea FROM voyage WHERE id < 3 ORDER BY 1) TO STDOUT") as copy:
        print(list(copy.rows()))
    print(connection.execute("TABLE berth", binary=True).fetchall())
    with connection.pipeline():
        cursors = [connection.execute("SELECT %s + count(*) FROM voyage", (n,)) for n in range(3)]
    print([cursor.fetchone() for cursor in cursors])
    print(psycopg.types.enum.EnumInfo.fetch(connection, "mood").labels)

engine = sqlalchemy.create_engine(url.replace("postgresql:", "postgresql+psycopg:"))
# The pool gives this connection out again, so all that follows is asked beside a temporary table.
with engine.begin() as pooled:
    pooled.exec_driver_sql("CREATE TEMP TABLE work (id serial PRIMARY KEY)")
metadata = sqlalchemy.MetaData()
metadata.reflect(engine, views=True)
for name, table in sorted(metadata.tables.items()):
    print(name, [(c.name, repr(c.type), c.nullable, c.primary_key, c.comment) for c in table.columns])
    print(sorted(index.name for index in table.indexes), sorted(key.target_fullname for key in table.foreign_keys))
voyage = metadata.tables["voyage"]
print(pandas.read_sql(voyage.select().where(voyage.c.sea == "rough").order_by(voyage.c.id).limit(3), engine).to_string())
print(pandas.read_sql_table("ship", engine, schema="fleet").to_string())
print(pandas.read_sql("SELECT count(*) FROM work", engine).to_string())

with psycopg.connect(url, client_encoding="latin9", options="-c DateStyle=SQL,DMY") as connection:
    cursor = connection.execute("""SELECT upper('é€' || %s) AS "ü", %b::text[], opened FROM berth""", ("ñ", ["ß"]))
    print(cursor.description[0].name, cursor.fetchall(), connection.info.server_version)
