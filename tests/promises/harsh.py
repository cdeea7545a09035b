"""The faults of `--harsh`: on the bucket, on disks and on commands. Each has an episode of its own, and does what the runbook says afterwards."""
import contextlib, os, shutil, subprocess, time
from pathlib import Path
from signal import SIGINT, SIGKILL
from clients import HANG
from cluster import now
from faults import FAULTS, cold_start, pick, stopped

HARSH = {}  # How long each lasts, and the faults that may come beside it: none that destroys a copy, or leaves a node down.
GENTLE = ["kill", "pause", "isolate", "resets", "handover", "compact"]


def harsh(seconds=0, beside=()):
    def register(f):
        FAULTS[f.__name__], HARSH[f.__name__] = (f, 0), (seconds, beside)
        return f
    return register


def bucket(run):
    return Path(run.plan["store"]["dir"])


def trouble(run, patience=HANG):
    """Waits until `checkpoint` and `verify` pass and the status is clean. Returns nothing then, or else all that they say."""
    deadline = now() + patience
    while True:
        run.history.add("cut asked for")
        said = [f"{command}: {(out + message)[-500:] or code}" for command in ("checkpoint", "verify") for code, out, message in [run.cluster.run(command, timeout=90)] if code]
        said += [f"{node['name']}: {node['problem']}" for node in run.cluster.status()["nodes"] if node["problem"]]
        if not said or now() > deadline:
            return said
        if any("tidemark checkpoint --compact" in line for line in said):  # As it advises.
            run.cluster.run("checkpoint", "--compact")
        time.sleep(2)


def rely_on_the_bucket(run, rng):
    """Once all is well, the runbook lets every other copy go."""
    for _ in cold_start(run, rng):
        pass


def lose(run, rng, pattern, ways=("deleted", "deleted", "cut short", "changed"), also=None):
    """One of the newest or largest objects is deleted or damaged. If nobody writes it again, its last version is put back. `also` may find more to say."""
    run.history.add("cut asked for")
    run.cluster.run("checkpoint", timeout=60)
    found, key = [], rng.choice(["st_mtime", "st_mtime", "st_size"])
    for path in bucket(run).glob(pattern):
        with contextlib.suppress(OSError):
            found.append((getattr(path.stat(), key), path))
    path, how = rng.choice(sorted(found)[-rng.choice([1, 1, 5]):])[1], rng.choice(ways)
    name, t0, version = str(path.relative_to(bucket(run))), now(), path.read_bytes()
    # The runbook has a manifest, a head and a cut written again, and whatever else a pageserver has on its disk.
    mendable = path.suffix == ".cut" or path.name in ("manifest", "head") or any((run.cluster.dir / "nodes").glob(f"pageserver-*/layers/**/{path.name}"))
    if how == "deleted":
        path.unlink()
    else:
        at = rng.randrange(len(version))
        (run.folder / "object").write_bytes(version[:at] + (bytes([version[at] ^ 4]) + version[at + 1:]) * (how == "changed"))
        (run.folder / "object").replace(path)
    yield f"{name}, {how}"
    said = trouble(run)
    run.history.add("loss", t0=t0, object=name, how=how, mendable=mendable, said=said)
    if also and also(name) or said:
        (run.folder / "object").write_bytes(version)
        (run.folder / "object").replace(path)
        said = trouble(run)
        run.history.probe(68, f"after {name} was put back", said, [])
    said or rely_on_the_bucket(run, rng)


@harsh(8, GENTLE)
def lost_manifest(run, rng):
    yield from lose(run, rng, "pages/*/manifest")


@harsh(8, GENTLE)
def lost_layer(run, rng):
    yield from lose(run, rng, "pages/*/*/*")


@harsh(8, GENTLE)
def lost_cut(run, rng):
    yield from lose(run, rng, "lake/cuts/**/*.cut")


@harsh(8, GENTLE)
def lost_head(run, rng):
    yield from lose(run, rng, "lake/head")


@harsh(8, GENTLE)
def lost_data_file(run, rng):
    """Never a changed bit, which other engines do not look for."""
    yield from lose(run, rng, "lake/**/*.parquet", ["deleted", "cut short"])


@harsh(20)
def empty_store(run, rng):
    """The store starts once without its volume."""
    volume = run.folder / "volume"
    for _ in stopped(run, ["store-1"]):
        bucket(run).rename(volume)
        bucket(run).mkdir()
    yield "store-1"
    for _ in stopped(run, ["store-1"]):
        shutil.rmtree(bucket(run))
        volume.rename(bucket(run))
    run.history.probe(69, "once the store has its volume again", said := trouble(run), [])
    said or rely_on_the_bucket(run, rng)


@harsh()
def moved_store(run, rng):
    """The same bytes, in other files."""
    for label in stopped(run, ["store-1"]):
        subprocess.run(["cp", "-a", bucket(run), run.folder / "volume"], check=True)
        shutil.rmtree(bucket(run))
        (run.folder / "volume").rename(bucket(run))
        yield label
    run.history.probe(69, "after the store was moved", trouble(run), [])


def interrupt(run, rng, *args):
    """Starts a command, and returns it after a time between 5 ms and 2.5 s."""
    command = subprocess.Popen([run.cluster.binary, *args, "--dir", run.cluster.dir], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    run.servers.append(command)
    time.sleep(0.005 * 2 ** rng.uniform(0, 9))
    return command


@harsh()
def crash_in_replacement(run, rng):
    """Every process dies while a safekeeper is replaced, whose disk may be gone. The others make a majority, so `up` must do."""
    cluster, name = run.cluster, pick(run, rng, ["safekeeper"])
    if max(map(cluster.number, cluster.nodes)) >= 45:
        return
    run.struck.update(cluster.nodes)
    if gone := rng.random() < 0.7:
        cluster.kill(name, wipe=True)
    command = interrupt(run, rng, "safekeepers", "replace", name)
    command.kill()
    cluster.kill(*[path.stem for path in (cluster.dir / "config").glob("*.toml")])
    command.wait()
    yield name + ", whose disk is gone" * gone
    run.command(78, "up", "--detach")
    cluster.marked.clear()
    run.replacing = name


@harsh()
def interrupted_command(run, rng):
    """The runbook calls it always safe to interrupt a command and run it again."""
    cluster = run.cluster
    for args in rng.sample([["checkpoint"], ["checkpoint", "--compact"], ["verify"], ["handover"], ["restart"], ["down"], ["up", "--detach"]], 3):
        if args[0] in ("restart", "down", "up"):
            run.struck.update(cluster.nodes)
            cluster.marked.clear()
        if args[0] == "up":
            cluster.kill(*cluster.nodes)
        command = interrupt(run, rng, *args)
        command.send_signal(rng.choice([SIGINT, SIGKILL]))
        with contextlib.suppress(subprocess.TimeoutExpired):
            command.wait(60)
        run.history.probe(92, f"{args[0]} has ended at a signal", command.poll() is not None, True)
        command.kill()
        yield " ".join(args)
        if args[0] == "down":  # If the first had ended nodes and left no note, the second must fail, and its advice must work.
            code, _, message = cluster.run("down")
            is_noted = (cluster.dir / "stopped").exists()
            run.history.probe(92, f"down again: {message}", [code, '"tidemark up" and then' in message], [0, False] if is_noted else [1, True])
            if not is_noted:
                run.command(92, "up", "--detach")
        run.command(92, *args)
        if args[0] in ("down", "handover"):  # Returns once both endpoints answer, which the next command may need.
            run.command(92, "up", "--detach")


def on_a_disk_of_its_own(run, rng, strike):
    """Moves a node's directory to a loop mount, which `strike` is given, and afterwards back."""
    cluster, role = run.cluster, rng.choice(["leader", "leader", "safekeeper", "pageserver", "pageserver", "query"])
    name, image, disk = pick(run, rng, [role]), run.folder / "disk.img", run.folder / "disk"
    folder = cluster.dir / "nodes" / name
    for _ in stopped(run, [name]):
        subprocess.run(f"truncate -s 8G {image} && mkfs.ext4 -qF -m 0 -E lazy_journal_init=1 {image} && mkdir -p {disk} && mount -o loop {image} {disk} && rm {image} && "
                       f"cp -a {folder} {disk}/node && mount --bind {disk}/node {folder}", shell=True, check=True)
    run.recover()
    for _ in range(5):
        if role == "leader" and cluster.status() and cluster.leader() != name:
            cluster.run("handover", timeout=30)
            run.recover()
    run.struck.add(name)
    with strike(disk):
        yield name
    cluster.start(name)
    run.recover()  # On the disk as the fault has left it.
    for _ in stopped(run, [name]):
        subprocess.run(f"umount -l {folder} && rm -r {folder} && cp -a {disk}/node {folder} && umount -l {disk}", shell=True, check=True)


@contextlib.contextmanager
def frozen_disk(disk):
    subprocess.run(["fsfreeze", "-f", disk], check=True)
    yield
    subprocess.run(["fsfreeze", "-u", disk], check=True)


@contextlib.contextmanager
def filled(disk):
    with open(disk / "filler", "wb") as filler:
        for size in (1 << bits for bits in range(33, 11, -1)):
            with contextlib.suppress(OSError):
                os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, size)
    yield
    (disk / "filler").unlink()


@harsh(30)
def hung_disk(run, rng):
    yield from on_a_disk_of_its_own(run, rng, frozen_disk)


@harsh(30)
def full_disk(run, rng):
    yield from on_a_disk_of_its_own(run, rng, filled)
