"""The faults of `--harsher`: on the log, the store's disk, clocks and power, and with requests that must meet a fault at the right moment."""
import contextlib, fcntl, os, shutil, struct, subprocess, tempfile, time
from pathlib import Path
from signal import SIGCONT, SIGINT, SIGKILL, SIGSTOP, SIGTERM
import psycopg
from clients import HANG, Client, lsn
from cluster import GID, Cluster, History, now, send
from faults import both_ways, compare_at, impaired, pick, stopped
from harsh import GENTLE, bucket, filled, frozen_disk, harsh, interrupt, lose, rely_on_the_bucket, trouble

HARSHER = []
POSTGRES = Path("/usr/lib/postgresql/15/bin")


def harsher(seconds=0, beside=()):
    def register(f):
        HARSHER.append(f.__name__)
        return harsh(seconds, beside)(f)
    return register


def connect(run, via, login=None, database=None):
    """A session that is not recorded: for requests of which a fault gives its own account."""
    url = run.plan["urls"][via]
    url = f"postgresql://{login}@{url.split('@')[1]}" if login else url
    return psycopg.connect(url, autocommit=True, connect_timeout=30, prepare_threshold=None, **{"dbname": database} if database else {})


def insist(run, text, via="gateway", database=None):
    """Sends a request that is safe to repeat until it is answered."""
    deadline = now() + 2 * HANG
    while True:
        try:
            with connect(run, via, database=database) as db:
                cursor = db.execute(text)
                return [list(row) for row in cursor] if cursor.description else None
        except psycopg.OperationalError:
            if now() > deadline:
                raise
            time.sleep(0.3)


def outcome(db, text):
    """"answered", or the error's code."""
    try:
        db.execute(text)
        return "answered"
    except psycopg.Error as error:
        return error.sqlstate or "lost"


# Objects and disks.

@harsher(8, GENTLE)
def lost_deletion_vector(run, rng):
    yield from lose(run, rng, "lake/**/*.puffin", ["deleted", "cut short"])


@harsher(8, GENTLE)
def lost_log(run, rng):
    """Log that the safekeepers have trimmed cannot be written again. So a restore to within it gives the right rows, or names it."""
    def restore_within(name):
        first, end = (int(part, 16) for part in Path(name).name.split("-")[:2])
        at, copy = (first + end) // 2, Cluster(run.cluster.binary, run.folder / "copy", run.cluster.port + 100, History(run.folder, "copy"))
        with run.copying:
            code, _, said = run.cluster.run("restore", "--to", lsn(at), "--into", copy.dir, "--port", copy.port)
            if not code:
                code, url, said = copy.run("up", "--detach")
                code or compare_at(run, "restored-past", url.strip(), at)
            copy.run("down", "--now")
            shutil.rmtree(copy.dir, ignore_errors=True)
        run.history.add("restore over a loss", object=name, said=said if code else None)
        return [said] if code else []
    yield from lose(run, rng, "log/*.zst", also=restore_within)


@harsher(8, GENTLE)
def damaged_safekeeper(run, rng):
    """While the bucket lags, one safekeeper's files are damaged, and readers of the log begin again. If it ends, its directory is emptied."""
    cluster, name = run.cluster, pick(run, rng, ["safekeeper"])
    folder, running = cluster.dir / "nodes" / name, rng.random() < 0.5
    cluster.run("store-faults", "--stall", timeout=20)
    time.sleep(3)
    run.struck.add(name)
    running or cluster.kill(name)
    files = sorted((folder / "wal").iterdir(), key=lambda path: path.stat().st_mtime)[-2:]
    files += [folder / other for other in ("progress", "control", "start") if rng.random() < 0.2]
    how = rng.choice(["flipped", "flipped", "zeroed"])
    for path in files:
        with contextlib.suppress(OSError), open(path, "r+b", buffering=0) as file:
            written = file.read(16 << 20).partition(b"unused WAL")[0].rstrip(b"\0")
            for at in {len(written) - 1 - rng.randrange(min(len(written), rng.choice([10**3, 10**5, 10**7]))) for _ in range(5 * bool(written))}:
                os.pwrite(file.fileno(), bytes([written[at] ^ 1 << rng.randrange(8)]) if how == "flipped" else bytes(min(512, len(written) - at)), at)
    cluster.start(name)
    run.mend_store()
    for _ in stopped(run, [pick(run, rng, ["pageserver"]), cluster.leader()], wipe=True):
        pass
    yield f"{name}, {'running' if running else 'stopped'}: {' '.join(path.name for path in files)} {how}"
    cluster.start(name)
    time.sleep(2)
    if not cluster.tree(name):
        run.history.add("note", what=f"{name} refuses its disk: {Path(cluster.nodes[name]['log']).read_text(errors='replace')[-300:]}")
        cluster.kill(name, wipe=True)
    run.recover()
    run.history.probe(81, f"after the damage to {name}", trouble(run), [])


@contextlib.contextmanager
def on_a_disk(run, names, folders):
    """Moves those nodes' folders to a loop mount, and afterwards back. Gives its path, and a function that mounts it anew."""
    image, disk = run.folder / "disk.img", run.folder / "disk"

    def shell(*commands):
        subprocess.run(" && ".join(commands), shell=True, check=True)

    def mount_anew():  # Not lazily: the old mount must be gone.
        shell(f"(for _ in $(seq 300); do umount {disk} 2>/dev/null && exit; sleep 0.1; done; exit 1)", f"mount -o loop {image} {disk}")
    for _ in stopped(run, names):  # Links, since the store renames from its own directory into the bucket, which takes one mount.
        shell(f"truncate -s 12G {image}", f"mkfs.ext4 -qF -m 0 -E lazy_journal_init=1 {image}", f"mkdir -p {disk}", f"mount -o loop {image} {disk}",
              *(f"mv {folder} {disk} && ln -s {disk}/{folder.name} {folder}" for folder in folders), f"sync -f {disk}")
    run.recover()
    yield disk, mount_anew
    for _ in stopped(run, names):
        shell(*(f"rm {folder} && mv {disk}/{folder.name} {folder}" for folder in folders), f"umount -l {disk}", f"rm {image}")


def on_the_stores_disk(run, rng, strike):
    with on_a_disk(run, ["store-1"], [bucket(run), run.cluster.dir / "nodes/store-1"]) as (disk, _):
        run.struck.add("store-1")
        with strike(disk):
            yield "store-1"
        run.recover()
        run.history.probe(81, "once the store's disk is well again", said := trouble(run), [])
    said or rely_on_the_bucket(run, rng)


@harsher(30)
def hung_store_disk(run, rng):
    yield from on_the_stores_disk(run, rng, frozen_disk)


@harsher(30)
def full_store_disk(run, rng):
    yield from on_the_stores_disk(run, rng, filled)


@harsher()
def power_loss(run, rng):
    """Every process dies, and all that the nodes and the store had not synced is gone."""
    cluster = run.cluster
    with on_a_disk(run, list(cluster.nodes), [cluster.dir / "nodes", bucket(run)]) as (disk, mount_anew):
        for _ in range(2):
            time.sleep(rng.uniform(1, 4))
            command = interrupt(run, rng, *rng.choice([["checkpoint"], ["checkpoint", "--compact"], ["handover"]]))
            run.history.add("cut asked for")
            for _ in stopped(run, list(cluster.nodes)):
                command.kill()
                root = os.open(disk, os.O_RDONLY)
                fcntl.ioctl(root, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN, with neither the data nor the journal flushed.
                os.close(root)
                mount_anew()
                yield " ".join(cluster.nodes)
            run.recover()
        run.history.probe(74, "after a loss of power", said := trouble(run), [])
    said or rely_on_the_bucket(run, rng)


@harsher(2)
def vanished_machine(run, rng):
    """A node dies, and no other hears that its connections have ended."""
    for role in rng.sample(["leader", "safekeeper", "pageserver", "query", "gateway", "store"], 3):
        name = run.cluster.status() and pick(run, rng, [role])
        heal = run.cluster.impair("doom", both_ways([name], run.cluster.nodes))
        for label in stopped(run, [name]):
            yield label
            heal()
        run.recover()


# Clocks.

def with_clocks(run, names, flags=""):
    """Restarts those nodes with still.c. Returns the file that says by how much their clocks lag."""
    cluster, folder = run.cluster, Path(tempfile.mkdtemp(dir=run.folder))
    (folder / "missed").write_bytes(bytes(8))
    subprocess.run(f"cc -O1 {flags} -shared -fPIC -DWHERE='\"{folder}\"' {Path(__file__).parent}/still.c -o {folder}/still.so && chmod -R a+rX {folder}", shell=True, check=True)
    for _ in stopped(run, names):
        for name in names:
            for _ in range(10):  # The threads of a killed process may still hold its port.
                with open(cluster.nodes[name]["log"], "a") as log, contextlib.suppress(subprocess.TimeoutExpired):
                    cluster.tree(name) or subprocess.Popen(
                        [cluster.binary, name.rpartition("-")[0], "--config", cluster.dir / f"config/{name}.toml", "--own-session"], stdin=subprocess.DEVNULL,
                        stdout=log, stderr=log, env={"LD_PRELOAD": f"{folder}/still.so", "PATH": os.environ["PATH"]}, group=GID + cluster.number(name)).wait(2)
    run.recover()
    return folder / "missed"


def with_clocks_that_can_stand(run, names):
    """Returns a context in which those nodes are paused with their clocks, and so do not know for how long."""
    cluster, missed = run.cluster, with_clocks(run, names)

    @contextlib.contextmanager
    def standing():
        pids = [pid for name in names for pid in cluster.tree(name)]
        assert all("still.so" in Path(f"/proc/{next(iter(cluster.tree(name)))}/maps").read_text() for name in names), "a node lacks the library"
        send(pids, SIGSTOP)
        time.sleep(0.2)  # The clocks must not go back, so they stand for less than the processes do.
        t0 = now()
        yield
        with open(missed, "r+b") as file:
            file.write(struct.pack("q", int((now() - t0) * 1e9)))
        send(pids, SIGCONT)
    return standing()


@harsher(5)
def frozen_clock(run, rng):
    """Reads that are sent late in such a pause must be fresh or fail."""
    cluster, roles = run.cluster, rng.choice([["leader"], ["leader", "gateway"], ["leader", "safekeeper", "query"], ["query"]])
    pause = with_clocks_that_can_stand(run, names := [pick(run, rng, [role]) for role in roles])
    for _ in range(5):
        if "leader" in roles and cluster.status() and cluster.leader() != names[0]:
            cluster.run("handover", timeout=30)
            run.recover()
    readers = [Client(run.plan, run.history, 710 + i, name.replace("gateway-1", "gateway")) for name in names if "safekeeper" not in name for i in range(4)]
    readers = [client for client in readers if client.connected() and "rows" in client.read(["lane"], "latest" if "query" in client.via else "now")]
    writer = Client(run.plan, run.history, 720, next(name for name in run.plan["primaries"] if name not in names) if "leader" in roles else "gateway")
    writer.count = int(now() * 10) % 10**5 * 10
    with pause:
        yield " ".join(names)
        for _ in range(5):
            writer.connected() and writer.write()
        reads = [run.background(lambda client: client.read(["lane"], "latest" if "query" in client.via else "now", frozen=True), client) for client in readers]
        time.sleep(0.5)
    for thread in reads:
        thread.join(HANG)
    for client in *readers, writer:
        client.close()


# Requests that must meet a fault at the right moment.

@harsher()
def seen_ids(run, rng):
    """One session sees the ids of others that have logged nothing, and the leader dies at once. Those transactions never commit."""
    for _ in range(3):
        leader, seen = run.cluster.status() and run.cluster.leader(), []
        via, pids = rng.choice(["gateway", leader]), list(run.cluster.tree(leader))
        sessions = []
        with contextlib.suppress(psycopg.OperationalError):
            sessions += [connect(run, via) for _ in range(6)]
            sessions[0].execute("BEGIN; LOCK lane, bystander, duty IN EXCLUSIVE MODE")  # Or a later id would be in the log at once.
            for db in sessions[1:]:
                db.execute("BEGIN; DO $$ BEGIN PERFORM pg_advisory_xact_lock_shared(30), pg_current_xact_id(); END $$")
            seen = sessions[0].execute("SELECT array_agg(x.transactionid::text) FROM pg_locks x JOIN pg_locks a USING (virtualtransaction) "
                                       "WHERE a.locktype = 'advisory' AND x.locktype = 'transactionid'").fetchone()[0] or []
        run.struck.add(leader)
        send(pids, SIGKILL)
        for db in sessions:
            db.close()
        yield from stopped(run, [leader])
        run.recover()
        insist(run, "DO $$ BEGIN FOR i IN 1..300 LOOP PERFORM pg_current_xact_id(); COMMIT; END LOOP; END $$")
        run.history.add("ids", states={xid: insist(run, f"SELECT pg_xact_status('{xid}')")[0][0] for xid in seen})


@harsher()
def planned_stop(run, rng):
    """An unlogged table gets its first rows about when the leader is asked to stop. Either the stop or the rows must wait."""
    cluster = run.cluster
    for how in rng.sample(["handover", "restart", "down", "node stop", SIGTERM, SIGINT], 3):
        insist(run, "DROP TABLE IF EXISTS scratch; CREATE UNLOGGED TABLE scratch (n int)")
        leader, acknowledged, ended = cluster.status() and cluster.leader(), [], []
        db, process = connect(run, rng.choice(["gateway", leader])), list(cluster.tree(leader))[:1]

        def write(delay):
            time.sleep(delay)
            while not ended and outcome(db, f"INSERT INTO scratch VALUES ({len(acknowledged)})") == "answered":
                acknowledged.append(len(acknowledged))
                time.sleep(0.05)
        writer = run.background(write, 0.005 * 2 ** rng.uniform(0, 8))
        run.struck.update(cluster.nodes)
        time.sleep(0.02)
        if signalled := how in (SIGTERM, SIGINT):
            send(process, how)
            time.sleep(3)
        else:
            run.history.add("note", what=f"{how}: {cluster.run(*how.split(), *[leader] * (how == 'node stop'))[::2]}")
        ended.append(True)
        writer.join(HANG)
        db.close()
        yield (how := how.name if signalled else how)
        how == "down" and run.command(92, "up", "--detach")
        run.history.add("unlogged", how=how, acknowledged=acknowledged, rows=[n for n, in insist(run, "SELECT n FROM scratch")])
        insist(run, "DROP TABLE IF EXISTS scratch")
        if signalled:
            deadline = now() + HANG
            while cluster.tree(leader) and now() < deadline:
                time.sleep(0.2)
            run.history.probe(79, f"a leader that got {how} runs on, with no unlogged table left", bool(cluster.tree(leader)), False)
        if how in ("restart", "down"):
            cluster.marked.clear()
        run.recover()


def withdraw(run, name, cut_from, meanwhile, then=lambda: None):
    """A grant and a password are withdrawn while a query node is cut off. Once that has returned, no node honours them."""
    role, sessions = f"guest_{int(now())}", {}
    insist(run, f"DROP ROLE IF EXISTS {role}; CREATE ROLE {role} LOGIN PASSWORD 'old'; GRANT SELECT ON duty TO {role}")
    for via in run.plan["queries"]:
        insist(run, "SELECT count(*) FROM duty", via)
        sessions[via] = connect(run, via, f"{role}:old")
        sessions[via].execute("SELECT count(*) FROM duty")
        sessions[via].execute("SET tidemark.read_at = 'available'")
    for label in impaired(run, "cut", both_ways([name], cut_from), f"{name} from {' '.join(cut_from)}"):
        with meanwhile:
            insist(run, f"REVOKE SELECT ON duty FROM {role}; ALTER ROLE {role} PASSWORD 'new'")
        then()
        for via, db in sessions.items():
            answers = {"read": outcome(db, "SELECT count(*) FROM duty"), "login": "refused"}
            with contextlib.suppress(psycopg.OperationalError), connect(run, via, f"{role}:old"):
                answers["login"] = "answered"
            run.history.add("withdrawn", node=via, answers=answers)
            db.close()
        yield label


@harsher()
def withdrawn_rights(run, rng):
    """Perhaps the leader dies meanwhile, and perhaps the node is restarted in its outage."""
    cluster, name, fails_over, restarts = run.cluster, pick(run, rng, ["query"]), rng.random() < 0.5, rng.random() < 0.3

    @contextlib.contextmanager
    def meanwhile():
        thread = run.background(lambda delay: time.sleep(delay) or fails_over and list(stopped(run, [cluster.leader()])), rng.uniform(0, 3))
        yield
        thread.join()
    others = rng.choice([cluster.nodes, cluster.named("primary", "pageserver"), cluster.named("safekeeper", "pageserver")])
    yield from withdraw(run, name, others, meanwhile(), lambda: restarts and (list(stopped(run, [name])), time.sleep(3)))


@harsher()
def withdrawn_in_a_pause(run, rng):
    """The node's clocks stand for as long as the withdrawal waits."""
    name = pick(run, rng, ["query"])
    yield from withdraw(run, name, run.cluster.nodes, with_clocks_that_can_stand(run, [name]))


@harsher()
def listed_pids(run, rng):
    """A pooled session's pid is read from pg_stat_activity. It moves on, others of its role take the backends, and then the signal is sent."""
    for _ in range(6):
        function, mark, results = rng.choice(["pg_cancel_backend", "pg_terminate_backend"]), f"job {now()}", {}
        with contextlib.ExitStack() as stack, contextlib.suppress(psycopg.OperationalError):
            operator = stack.enter_context(connect(run, "gateway"))
            job, *strangers = [stack.enter_context(connect(run, "gateway", "app:app")) for _ in range(9)]

            def listed(text):
                for _ in range(100):
                    if row := operator.execute("SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query LIKE %s", [f"%{text}"]).fetchone():
                        return row[0]
                    time.sleep(0.02)

            def sleep(db, who, seconds):
                return run.background(lambda: results.update({who: outcome(db, f"SELECT pg_sleep({seconds}) -- {mark} {who}")}))
            first, pid = sleep(job, "first", 0.3), listed(f"{mark} first")
            first.join()
            threads = [sleep(db, i, 3) for i, db in enumerate(strangers)]
            time.sleep(0.2)
            t0 = now()
            threads.append(sleep(job, "job", 3))
            sent = pid and listed(f"{mark} job") and operator.execute(f"SELECT {function}({pid})").fetchone()[0]
            in_time = now() - t0 < 2
            for thread in threads:
                thread.join(HANG)
            if sent is not None:
                run.history.add("signalled", function=function, sent=sent, in_time=in_time, job=results.get("job"), strangers=[results.get(i) for i in range(len(strangers))])
    yield ""


@contextlib.contextmanager
def stock_postgres(run, *options):
    """Gives the address of a new one."""
    folder, url = Path(tempfile.mkdtemp(dir=run.folder)), f"postgresql://postgres@127.0.0.1:{run.cluster.port - 1}/postgres"
    shutil.chown(folder, "postgres")
    subprocess.run([POSTGRES / "initdb", "-N", "-A", "trust", "-E", "UTF8", "--locale", "C", folder], user="postgres", cwd="/", stdout=subprocess.DEVNULL, check=True)
    source = subprocess.Popen([POSTGRES / "postgres", "-D", folder, "-p", str(run.cluster.port - 1), "-k", "", "-F", *options], user="postgres", cwd="/", stderr=subprocess.DEVNULL)
    run.servers.append(source)
    subprocess.run(f"for _ in $(seq 600); do {POSTGRES}/pg_isready -qd {url} && exit; sleep 0.1; done; exit 1", shell=True, check=True)
    yield url
    source.send_signal(SIGINT)
    source.wait()
    shutil.rmtree(folder)


@harsher()
def interrupted_import(run, rng):
    """The command or the leader dies during an import. The database is whole or absent, and whole once the command is run again."""
    with stock_postgres(run) as url:
        yield from import_twice(run, rng, url)


def import_twice(run, rng, url):
    cluster = run.cluster
    sums = " UNION ALL ".join(f"SELECT {i}, count(*), sum(id * length(note))::bigint FROM part_{i}" for i in range(4)) + " ORDER BY 1"
    with psycopg.connect(url, autocommit=True) as db:
        for i in range(4):
            db.execute(f"CREATE TABLE part_{i} AS SELECT id, repeat('x', id % 50) AS note FROM generate_series(1, {10 ** (i + 2)}) id; ALTER TABLE part_{i} ADD PRIMARY KEY (id)")
        want = [list(row) for row in db.execute(sums)]
    for how in rng.sample(["SIGINT", "SIGKILL", "failover"], 2):
        with psycopg.connect(url, autocommit=True, dbname="template1") as db:
            db.execute(f"CREATE DATABASE {(name := f'imported_{int(now() * 10)}')} TEMPLATE postgres")
        command = interrupt(run, rng, "import", named := url.rpartition("/")[0] + f"/{name}")
        time.sleep(rng.uniform(0, 3))
        list(stopped(run, [cluster.leader()])) if how == "failover" else command.send_signal(SIGINT if how == "SIGINT" else SIGKILL)
        with contextlib.suppress(subprocess.TimeoutExpired):
            command.wait(HANG)
        run.history.probe(97, f"import has ended after a {how}", command.poll() is not None, True)
        command.kill()
        yield how
        run.recover()
        if not (there := bool(insist(run, f"SELECT FROM pg_database WHERE datname = '{name}'"))):
            run.history.probe(97, "an import that left no database has succeeded", command.wait() == 0, False)
            there = run.command(97, "import", named) is not False
        for via in ["gateway", *run.plan["queries"]] if there else ():
            try:
                got = insist(run, sums, via, name)
            except psycopg.Error as error:
                got = str(error)
            run.history.probe(97, f"the imported rows on {via}, after a {how}", got, want)
