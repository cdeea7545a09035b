"""Makes bookings, each exactly once, whatever fails meanwhile.

When a connection breaks during COMMIT, the transaction has happened entirely or not at all, and the
client cannot tell which. So it chooses a key beforehand, and the retry does nothing if the key is there.
"""

import json
import sys
import time
import uuid

import psycopg

SCHEMA = """
    CREATE TABLE IF NOT EXISTS sailing (id int PRIMARY KEY, booked int NOT NULL, price numeric(8, 2));
    CREATE TABLE IF NOT EXISTS booking (key uuid PRIMARY KEY, sailing int, containers int);
    INSERT INTO sailing SELECT n, 0, 1000 FROM generate_series(1, 3) n ON CONFLICT DO NOTHING"""


class Database:
    def __init__(self, url):
        self.url, self.connection = url, None

    def transact(self, work, patience_seconds=120):
        """Runs `work` until it is known to have committed. It must be safe to repeat."""
        deadline = time.monotonic() + patience_seconds
        while True:
            try:
                if self.connection is None or self.connection.closed:
                    self.connection = psycopg.connect(self.url, autocommit=True)
                with self.connection.transaction():
                    return work(self.connection)
            # Broken connections, failovers, deadlocks and serialization failures.
            except psycopg.OperationalError as error:
                if time.monotonic() > deadline:
                    raise
                print(f"Trying again after: {str(error).splitlines()[0]}", file=sys.stderr)
                time.sleep(0.1)


def book(database, sailing, containers):
    key = uuid.uuid4()

    def work(connection):
        insert = "INSERT INTO booking VALUES (%s, %s, %s) ON CONFLICT (key) DO NOTHING"
        if connection.execute(insert, [key, sailing, containers]).rowcount:
            connection.execute("UPDATE sailing SET booked = booked + %s WHERE id = %s", [containers, sailing])

    database.transact(work)


with open(sys.argv[1]) as status:
    database = Database(json.load(status)["oltp_url"])
database.transact(lambda connection: connection.execute(SCHEMA))
for number in range(600):
    book(database, sailing=1 + number % 3, containers=1 + number % 3)
    time.sleep(0.005)
print("Made 600 bookings.")
