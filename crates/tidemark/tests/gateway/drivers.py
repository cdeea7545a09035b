"""Many psycopg sessions at once, each of which must see only what is its own."""

import sys
from concurrent.futures import ThreadPoolExecutor

import psycopg

URL = sys.argv[1]


def session(number):
    with psycopg.connect(URL, autocommit=True, application_name=f"app{number}", prepare_threshold=1) as db:
        db.prepared_max = 2
        db.execute("SELECT set_config('app.number', %s, false)", [str(number)])
        for turn in range(10):
            (id,) = db.execute("INSERT INTO notes (who) VALUES (%s) RETURNING id", [number]).fetchone()
            assert db.execute("SELECT lastval()").fetchone() == (id,)
            mine = f"SELECT current_setting('app.number'), current_setting('application_name'), {turn % 3}"
            assert db.execute(mine).fetchone() == (str(number), f"app{number}", turn % 3)
            with db.pipeline():
                db.cursor().executemany("INSERT INTO notes (who) VALUES (%s)", [[number]] * 3)
            with db.transaction(), db.cursor().copy("COPY notes (who) FROM STDIN") as copy:
                copy.write_row([number])
        assert db.execute("SELECT count(*) FROM notes WHERE who = %s", [number]).fetchone() == (50,)
        assert db.info.parameter_status("application_name") == f"app{number}"


psycopg.connect(URL, autocommit=True).execute("CREATE TABLE notes (id serial, who int)")
with ThreadPoolExecutor(16) as threads:
    list(threads.map(session, range(16)))

# A session knows its own notifications by the process id that it was told, or by the one that it asked for.
with psycopg.connect(URL, autocommit=True) as db:
    db.execute("LISTEN news; NOTIFY news")
    assert [note.pid for note in db.notifies(stop_after=1)] == [db.info.backend_pid]
    (pid,) = db.execute("SELECT pg_backend_pid(); NOTIFY news").fetchone()
    assert [note.pid for note in db.notifies(stop_after=1)] == [pid]
