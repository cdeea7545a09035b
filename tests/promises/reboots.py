"""The faults of `--reboots`: safekeepers that come back without their machine's memory, or on an old or empty disk, and backups."""

import re
import shutil
import subprocess
import time
from pathlib import Path
from signal import SIGINT, SIGKILL

from clients import position
from cluster import Cluster, History, now
from faults import both_ways, compare_at, stopped
from harsh import GENTLE, harsh, interrupt

REBOOTS = []


def reboots(seconds=0, beside=()):
    def register(f):
        REBOOTS.append(f.__name__)
        return harsh(seconds, beside)(f)

    return register


def forget(run, names):
    """A reboot takes a stopped safekeeper's imprint, which names its directory. The check has a `/dev/shm` of its own."""
    for name in names:
        (imprint,) = [
            path
            for path in Path("/dev/shm").glob("tidemark-imprint-*")
            if bytes(run.cluster.dir / "nodes" / name) + b"\x10" in path.read_bytes()
        ]  # Its token's length follows.
        imprint.unlink()


@reboots(2)
def reboot(run, rng):
    """Any safekeepers' machines reboot, perhaps again before they have caught up, and perhaps the leader's too."""
    cluster = run.cluster
    for _ in range(3):
        names = rng.sample(cluster.named("safekeeper"), rng.randint(1, run.args.safekeepers))
        for label in stopped(run, names + [cluster.leader()] * (rng.random() < 0.5)):
            forget(run, names)
            yield label
        time.sleep(rng.choice([0.3, 1, 3]))


def go_back(run, rng, empty, rebooted):
    """A bare majority acknowledges commits. One of them loses those, the rest stay away, and no other node remembers. Nothing may be served until they return."""
    cluster, old = run.cluster, run.folder / "old-safekeeper"
    name, *others = rng.sample(cluster.named("safekeeper"), run.args.safekeepers)
    lagging, witnesses, folder = others[: len(others) // 2], others[len(others) // 2 :], cluster.dir / "nodes" / name
    heal = cluster.impair("cut", both_ways([*lagging, "store-1"], cluster.nodes))
    for _ in stopped(run, [name]):
        subprocess.run(["cp", "-a", "--sparse=always", folder, old], check=True)
    time.sleep(rng.uniform(2, 4))
    forgetful = cluster.named("primary", "pageserver", "query", "gateway", "read_replica")
    run.struck.update(cluster.nodes)
    cluster.kill(name, *others, *forgetful)
    cluster.kill(name, *forgetful, wipe=True)
    shutil.rmtree(old) if empty else old.rename(folder)
    rebooted and forget(run, [name] + [other for other in others if rng.random() < 0.3])
    heal()
    t0 = now()
    for thread in [run.background(cluster.start, other) for other in (name, *lagging, *forgetful)]:
        thread.join()
    yield " ".join([name, *forgetful])
    run.history.add("awaited", t0=t0, who=" ".join(witnesses))
    cluster.start(*witnesses)


@reboots(6)
def old_safekeeper(run, rng):
    yield from go_back(run, rng, empty=False, rebooted=False)


@reboots(6)
def old_safekeeper_rebooted(run, rng):
    yield from go_back(run, rng, empty=False, rebooted=True)


@reboots(6)
def empty_safekeeper(run, rng):
    yield from go_back(run, rng, empty=True, rebooted=False)


@reboots(6)
def empty_safekeeper_rebooted(run, rng):
    yield from go_back(run, rng, empty=True, rebooted=True)


@reboots(4, GENTLE)
def backup(run, rng):
    """One destination is brought up to date, beside faults. The next backup is interrupted, and then a cluster is made from what is there."""
    cluster, place = run.cluster, run.folder / "backup"
    copy = Cluster(cluster.binary, run.folder / "copy", cluster.port + 100, History(run.folder, "copy"))
    for _ in range(3):  # A fault may make it fail.
        t0 = now()
        run.history.add("cut asked for")
        code, out, said = cluster.run("backup", place)
        yield ""
        if not code:
            break
    run.history.add("command", promise=99, what="backup", code=code, message=said)
    if code:
        return
    at, command = position(out.strip()), interrupt(run, rng, "backup", place)
    command.send_signal(rng.choice([SIGINT, SIGKILL]))
    command.wait()
    with run.copying:
        code, _, said = copy.run("restore", "--from", place, "--port", copy.port)
        if not code:
            reached = position(re.findall(r"Restored to (\w+/\w+)", said)[-1])
            run.history.add("backup", t0=t0, at=at, reached=reached)
            code, url, said = copy.run("up", "--detach")
            code or compare_at(run, "restored-backup", url.strip(), reached)
        run.history.add("command", promise=100, what="restore --from, and up", code=code, message=said)
        copy.run("down", "--now")
        shutil.rmtree(copy.dir, ignore_errors=True)
