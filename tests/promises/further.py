"""The faults of `--further`: on the set of safekeepers, wall clocks and clean stops, and with state that must outlive a primary."""
import contextlib, shutil, struct, subprocess, time
from signal import SIGINT, SIGKILL
import psycopg
from clients import HANG, lsn, position
from cluster import Cluster, History, now
from faults import compare_at, pick, stopped
from harsh import GENTLE, harsh, interrupt, trouble
from harsher import connect, insist, outcome, with_clocks

FURTHER = []


def further(seconds=0, beside=()):
    def register(f):
        FURTHER.append(f.__name__)
        return harsh(seconds, beside)(f)
    return register


@further()
def crash_in_resize(run, rng):
    """Every process dies while safekeepers are added, and again while some are removed. `up` and the same command must do."""
    cluster = run.cluster
    if max(map(cluster.number, cluster.nodes)) >= 43:
        return
    for count in run.args.safekeepers + 2, run.args.safekeepers:
        command = interrupt(run, rng, "safekeepers", "resize", str(count))
        command.kill()
        cluster.kill(*[path.stem for path in (cluster.dir / "config").glob("*.toml")])
        command.wait()
        yield f"to {count}"
        run.command(78, "up", "--detach")
        run.command(78, "safekeepers", "resize", count, timeout=HANG)
        run.history.probe(78, "safekeepers after a resize", cluster.status() and len(cluster.named("safekeeper")), count)
        run.struck.update(cluster.nodes)
        cluster.marked.clear()
        run.recover()


@further(3)
def one_returns(run, rng):
    """A majority of the safekeepers crashes, and perhaps the leader. One of them comes back."""
    cluster = run.cluster
    names = rng.sample(cluster.named("safekeeper"), run.args.safekeepers // 2 + 1)
    leader = [cluster.leader()] * (rng.random() < 0.5)
    for label in stopped(run, names + leader):
        yield label
        cluster.start(names[0], *leader)
        t0 = now()
        with contextlib.suppress(psycopg.OperationalError):
            insist(run, "INSERT INTO held VALUES (0)")
            insist(run, "SELECT count(*) FROM held", run.plan["queries"][0])
        run.history.add("served", t0=t0)


@further(10, GENTLE[1:])
def jumping_clock(run, rng):
    """A wall clock is set, and set right again. Not a primary's, which decides what a read by time means."""
    names = [pick(run, rng, [role]) for role in rng.sample(["safekeeper", "pageserver", "pageserver", "query", "gateway", "store"], 3)]
    missed, seconds = with_clocks(run, list(set(names)), "-DWALL_CLOCK_ALONE"), rng.choice([-1, 1]) * rng.choice([5, 600, 7200, 400 * 86400])
    for lag in seconds, 0:
        with open(missed, "r+b") as file:
            file.write(struct.pack("q", lag * 10**9))
        yield f"{' '.join(names)}, off by {-lag} s"
    run.history.probe(82, "once the wall clocks are right again", trouble(run), [])


@further()
def clean_stop(run, rng):
    """After `down` under load, every node's directory goes. `up` restores from the bucket, and nothing is lost."""
    cluster = run.cluster
    run.struck.update(cluster.nodes)
    if run.command(73, "down") is not False:
        shutil.rmtree(cluster.dir / "nodes")
    yield " ".join(cluster.nodes)
    run.command(73, "up", "--detach")
    cluster.marked.clear()


@further()
def interrupted_copy(run, rng):
    """`restore --to` and `reset-password` are interrupted, and run again."""
    cluster = run.cluster
    copy = Cluster(cluster.binary, run.folder / "copy", cluster.port + 100, History(run.folder, "copy"))
    with run.copying:
        at = position(insist(run, "SELECT pg_current_wal_lsn()::text")[0][0])
        run.history.add("cut asked for")
        run.command(94, "checkpoint")
        for args in ["restore", "--to", lsn(at), "--into", str(copy.dir), "--port", str(copy.port)], ["reset-password"]:
            command = interrupt(run, rng, *args)
            command.send_signal(rng.choice([SIGINT, SIGKILL]))
            with contextlib.suppress(subprocess.TimeoutExpired):
                command.wait(60)
            run.history.probe(92, f"{args[0]} has ended at a signal", command.poll() is not None, True)
            command.kill()
            yield args[0]
            command.wait() == 0 or run.command(92, *args)
            if args[0] == "restore":
                code, url, message = copy.run("up", "--detach")
                run.history.add("command", promise=72, what="up, after restore --to", code=code, message=message)
                code or compare_at(run, "restored-past", url.strip(), at)
                copy.run("down", "--now")
                shutil.rmtree(copy.dir, ignore_errors=True)


@further()
def state_and_failover(run, rng):
    """The leader loses its disk right after `ALTER SYSTEM` and `CREATE ROLE`, while pooled sessions are between transactions."""
    number = int(now())
    with contextlib.ExitStack() as stack:
        sessions = [stack.enter_context(connect(run, "gateway", "app:app")) for _ in range(4 * (run.args.own_backends == 0))]
        for i, db in enumerate(sessions):
            db.execute(f"SET search_path = t{i}; PREPARE mine AS SELECT v, current_setting('search_path') FROM rate")
        insist(run, f"DROP ROLE IF EXISTS heir_{number}; CREATE ROLE heir_{number} LOGIN PASSWORD 'heir'; ALTER ROLE heir_{number} SET lock_timeout = {number}")
        insist(run, f"ALTER SYSTEM SET log_min_duration_statement = {number + 10**9}")
        yield from stopped(run, [run.cluster.status() and run.cluster.leader()], wipe=True)
        run.recover()

        def ask(session, text):
            try:
                return list(session().execute(text).fetchone())
            except psycopg.Error as error:
                return str(error)
        run.history.probe(24, "ALTER SYSTEM, after a failover", insist(run, "SELECT setting::int FROM pg_settings WHERE name = 'log_min_duration_statement'"), [[number + 10**9]])
        run.history.probe(24, "a new role, after a failover", ask(lambda: stack.enter_context(connect(run, "gateway", f"heir_{number}:heir")),
                                                                 "SELECT setting::int FROM pg_settings WHERE name = 'lock_timeout'"), [number])
        for i, db in enumerate(sessions):
            run.history.probe(55, "a pooled session, after a failover", ask(lambda: db, "EXECUTE mine"), [i, f"t{i}"])


MIGRATIONS = [
    "ALTER TABLE moved.goods ADD extra_{n} int DEFAULT {n}", "ALTER TABLE moved.goods ALTER price TYPE numeric(9, {digit})", "ALTER TABLE moved.goods ALTER price SET DEFAULT {digit}",
    "ALTER TABLE moved.goods RENAME TO old_{n}; CREATE TABLE moved.goods (LIKE moved.old_{n} INCLUDING DEFAULTS); INSERT INTO moved.goods (id, price) VALUES (1, {digit})",
    "CREATE OR REPLACE FUNCTION moved.fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT {n}'",
    "DROP FUNCTION moved.fee; CREATE FUNCTION moved.fee(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN -{n}; END'",
    "CREATE OR REPLACE VIEW moved.offer AS SELECT {n} AS n", "ALTER TYPE moved.grade ADD VALUE 'g{n}' BEFORE 'first'",
    "ALTER DOMAIN moved.small ADD CHECK (VALUE <> {digit})", "ALTER TYPE moved.pair ADD ATTRIBUTE a{n} int",
    "ALTER TABLE moved.goods ENABLE ROW LEVEL SECURITY", "ALTER TABLE moved.goods DISABLE ROW LEVEL SECURITY",
]
STATEMENTS = ["SELECT * FROM goods", "SELECT price FROM goods", "SELECT price::text FROM goods", "SELECT fee(1)", "SELECT n FROM offer", "SELECT enum_range(NULL::grade)::text",
              "SELECT 3::small", "SELECT to_json(jsonb_populate_record(NULL::pair, '{}'))::text", "SELECT total()", "UPDATE goods SET price = DEFAULT RETURNING price::text"]


@further()
def migrations(run, rng):
    """Pooled sessions and one with a backend of its own prepare the same statements. After each migration all must have the same answer or error."""
    insist(run, """DROP SCHEMA IF EXISTS moved CASCADE; CREATE SCHEMA moved; GRANT USAGE ON SCHEMA moved TO app; ALTER DEFAULT PRIVILEGES IN SCHEMA moved GRANT ALL ON TABLES TO app;
        SET search_path = moved; CREATE TABLE goods AS SELECT 1 AS id, 1.25::numeric(9, 2) AS price; CREATE FUNCTION fee(int) RETURNS int LANGUAGE sql AS 'SELECT 0';
        CREATE VIEW offer AS SELECT 0 AS n; CREATE TYPE grade AS ENUM ('first'); CREATE DOMAIN small int; CREATE TYPE pair AS (a int);
        CREATE FUNCTION total() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT sum(price) + fee(2) FROM goods); END'""")

    def answer(db, i):
        result = db.pgconn.exec_prepared(b"s%d" % i, [])
        return (result.error_field(ord("C")) or b"").decode() or [[repr(result.get_value(row, column)) for column in range(result.nfields)] for row in range(result.ntuples)]
    with contextlib.ExitStack() as stack:
        own, *pooled = sessions = [stack.enter_context(connect(run, via, "app:app")) for via in [run.cluster.status() and run.cluster.leader(), *["gateway"] * 4]]
        for n in range(40):
            if n % 10 == 0:
                for db in sessions:
                    db.execute("SET search_path = moved; DEALLOCATE ALL")
                    for i, text in enumerate(STATEMENTS):
                        db.pgconn.prepare(b"s%d" % i, text.encode())
            insist(run, migration := rng.choice(MIGRATIONS).format(n=n, digit=rng.randrange(5)))
            for i in rng.sample(range(len(STATEMENTS)), 5):
                want = answer(own, i)
                for db in pooled:
                    run.history.probe(54, f"{STATEMENTS[i]}, after {migration}", answer(db, i), want)
    insist(run, "DROP SCHEMA IF EXISTS moved CASCADE")
    yield ""


@further()
def long_statements(run, rng):
    """Statements that would take hours, on the analytic endpoint, time out or are cancelled."""
    for text in rng.sample(["SELECT count(*) FROM entry a, entry b, entry c WHERE a.tx + b.tx <> c.tx", "SELECT sum(i::numeric) FROM generate_series(1, 100000000000) i",
                            "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n % 9 + 1 FROM r) SELECT count(*) FROM r",
                            "SELECT max(md5(a.note || b.note || c.note || d.note)) FROM slot a, slot b, slot c, slot d"], 3):
        with connect(run, rng.choice(run.plan["queries"])) as db:
            if cancels := rng.random() < 0.5:
                run.background(lambda: time.sleep(1) or db.cancel_safe(timeout=20))
            db.execute(f"SET tidemark.read_at = 'available'; SET statement_timeout = '{60 if cancels else 1}s'")
            t0 = now()
            run.history.add("stopped", text=text, cancelled=cancels, t0=t0, outcome=outcome(db, text), then=outcome(db, "SELECT 1"))
    yield ""
