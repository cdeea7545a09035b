"""The clients and faults of `--shares`: queries on several nodes, under row security, and in the row store."""

import time

from clients import BASE, HANG, Client, lsn, position
from cluster import now
from faults import both_ways, frozen, impaired, stopped
from growth import PARTS, metric
from harsh import harsh
from harsher import insist

SHARES = []
GUARDED = ["lane", "entry", "queue", "slot"]


def shares(seconds=0, beside=()):
    def register(f):
        SHARES.append(f.__name__)
        return harsh(seconds, beside)(f)

    return register


class Scatterer(Client):
    promise = 106

    def begin_session(self):
        self.sql("SET tidemark.scatter = always")

    def read(self, *args, **more):
        return super().read(*args, promise=self.promise, **more)


class RowReader(Scatterer):
    """Its reads of `lane` call a function that the engine lacks."""

    promise = 119

    def begin_session(self):
        self.sql("SET tidemark.fallback = on")

    def sql(self, text, *params, **options):
        return super().sql(text.replace("WHERE n > 0", "WHERE positive(n)"), *params, **options)


class Guarded(Client):
    def __init__(self, plan, history, number, via):
        super().__init__(plan, history, number, via)
        self.side, self.superuser = number % 2, Client(plan, history, number, via)
        self.url = f"postgresql://side_{self.side}:side@" + self.url.split("@")[1]

    def look(self):
        """Reads under the policies, and has a superuser read all rows at the same position."""
        hidden, scatter = self.random.randrange(18), self.random.choice(["always", "off"])
        with self.request("other", what="hide a lane") as event:
            self.sql(f"SET app.hidden = {hidden}; SET tidemark.scatter = {scatter}", prepare=False)
        seen = {} if "error" in event else self.read(GUARDED, "latest", kind="guarded read")
        if "named" not in seen or not self.superuser.connected():
            return
        if rows := self.superuser.read(GUARDED, "at", seen["named"][0]).get("rows"):
            self.history.add("guarded", side=self.side, hidden=hidden, scatter=scatter, rows=rows, seen=seen["rows"])


def sharers(plan):
    roles = [(Guarded.look, via, 2, Guarded) for via in plan["queries"] for _ in range(2)]
    roles += [(Client.analyse, via, 8, Scatterer) for via in plan["queries"] * 2]
    roles += [(Client.analyse, plan["queries"][-1], 0.5, RowReader), (Client.note_position, "gateway", 2)]
    return 400, roles


def await_help(run, client, helper):
    """Reads until that node has given a share."""
    name, deadline = 'tidemark_query_shares_total{outcome="given"}', now() + HANG
    before = metric(run, helper, name)
    while not (helped := metric(run, helper, name) > before) and now() < deadline:
        client.connected() and client.read(BASE, "latest")
    run.history.probe(106, f"{helper} takes part in queries", helped, True)


def keep_reading(client, outcomes, over):
    while not over:
        outcomes.append(client.read(PARTS, "latest").get("error", "answered") if client.connected() else "lost")


@shares(1)
def lost_helper(run, rng):
    """A session reads all the while on one node. Another is struck in the middle of its shares, or falls behind."""
    cluster = run.cluster
    for way in rng.sample(["killed", "wiped", "paused", "cut", "doom", "broken", "behind"], 4):
        own, helper = rng.sample(run.plan["queries"], 2)
        client, outcomes, over = Scatterer(run.plan, run.history, 430, own), [], []
        client.promise = 107
        await_help(run, client, helper)
        reader = run.background(keep_reading, client, outcomes, over)
        time.sleep(rng.uniform(0.1, 0.5))
        if way in ("killed", "wiped"):
            fault = stopped(run, [helper], wipe=way == "wiped")
        elif way == "paused":
            fault = frozen(cluster.tree(helper), helper)
        elif way == "behind":
            fault = impaired(run, "cut", both_ways([helper], cluster.named("pageserver")), helper)
        else:
            fault = impaired(run, way, both_ways([helper], [own]), helper)
        for _ in fault:
            t0, before = now(), len(outcomes)
            yield f"{helper}, {way}"
            while len(outcomes) < before + 3 and now() < t0 + HANG / 2:
                time.sleep(0.1)
            run.history.add("unhelped", t0=t0, who=helper, way=way, outcomes=outcomes[before:])
            run.history.add("fault", name="pause" if way == "paused" else f"helper {way}", who=helper, t0=t0)
        over.append(True)
        reader.join()
        client.close()
        run.recover()


@shares(2)
def more_query_nodes(run, rng):
    """A node is added, takes part in the queries that go on, and is removed."""
    cluster, count = run.cluster, run.args.query_nodes
    client = Scatterer(run.plan, run.history, 431, rng.choice(run.plan["queries"]))
    for wanted in count + 1, count:
        run.command(109, "up", "--detach", "--query-nodes", wanted)
        run.history.probe(109, "query nodes", cluster.status() and len(cluster.named("query")), wanted)
        await_help(run, client, [name for name in cluster.named("query") if name != client.via][-1])
        yield f"{wanted} nodes"
    client.close()


@shares(3, ["kill", "pause", "isolate", "handover"])
def changed_policy(run, rng):
    """Once ALTER POLICY has returned, older sessions go by it on every node, also at a position from before it."""
    clients = [Guarded(run.plan, run.history, 432, via) for via in run.plan["queries"]]
    for _ in range(3):
        before, last = position(insist(run, "SELECT pg_current_wal_lsn()::text")[0][0]), rng.randint(1, 5000)
        insist(run, f"ALTER POLICY today ON secret USING (id <= {last})")
        for client in clients:
            for mode, at in ("available", "available"), ("at", lsn(before)), ("latest", "latest"):
                if client.connected():
                    with client.request("policed", mode=mode, last=last) as event:
                        scatter = rng.choice(["always", "off"])
                        client.sql(f"SET tidemark.read_at = '{at}'; SET tidemark.scatter = {scatter}", prepare=False)
                        event["seen"] = client.sql("SELECT count(*), max(id) FROM secret", prepare=True)[0]
        yield ""
    for client in clients:
        client.close()
