"""`pg_dump --jobs` shares its snapshot."""

import subprocess
import sys

from psycopg.errors import SerializationFailure
from replicas import one, primary, replica, run, same, status


def beside(subtransactions: int, read) -> None:
    writer, owner = primary(), primary()
    owner.execute("DROP TABLE IF EXISTS t, later; CREATE TABLE t (n int)")
    writer.execute(f"""BEGIN; DO $$ BEGIN FOR n IN 1..{subtransactions} LOOP
        BEGIN INSERT INTO t VALUES (n); EXCEPTION WHEN unique_violation THEN END; END LOOP; END $$""")
    owner.execute("CREATE TABLE later ()")
    refusal = read()
    assert not refusal or (subtransactions > 64 and "cannot import this snapshot" in refusal), refusal
    writer.execute("COMMIT")
    same([one(it, "SELECT count(*) FROM t") for it in (owner, replica())], [subtransactions] * 2)


def dump() -> str:
    subprocess.run(["rm", "-rf", folder := f"{sys.argv[2]}/../dump"], check=True)
    return subprocess.run(["pg_dump", "-Fd", "-j2", "-f", folder, status()["replica_url"]], capture_output=True, text=True, check=False).stderr


def import_snapshot() -> str:
    with replica() as first, replica() as second:
        name = one(first, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_export_snapshot()")
        try:
            second.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{name}'")
        except SerializationFailure as error:
            return str(error)
        same(one(second, "SELECT count(*) FROM t"), 0)
        return ""


def beside_few() -> None:
    beside(10, dump)


def a_dump_beside_many() -> None:
    beside(100, dump)


def an_imported_snapshot_beside_many() -> None:
    beside(100, import_snapshot)


run(beside_few, a_dump_beside_many, an_imported_snapshot_beside_many)
