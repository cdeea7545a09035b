"""What runs on each machine: its nodes, its part of the store, and an account of its cores, disk and network."""

import json
import os
import resource
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from pathlib import Path

import delay
import expiry
from kit import BUCKET, DELAYED_PORT, FILER_PORT, MASTER_PORT, S3_PORT, VOLUME_PORT, Plan

SAMPLE_SECONDS = 5
VOLUME_MB = 1024


def commands(kit: Path, plan: Plan, host: str) -> dict[str, list[str]]:
    home, master = plan.home(host), f"{plan.store}:{MASTER_PORT}.{MASTER_PORT + 1}"

    def weed(part: str, port: int, *options: str) -> list[str]:
        (home / part).mkdir(exist_ok=True)
        return [f"{kit}/weed", f"-logdir={home}", part, f"-ip.bind={host}", f"-port={port}", f"-port.grpc={port + 1}", *options]

    found = {}
    if host == plan.store:
        found["master"] = weed("master", MASTER_PORT, f"-ip={host}", f"-mdir={home}/master", "-peers=none", "-telemetry=false",
                               f"-volumeSizeLimitMB={VOLUME_MB}")
        found["filer"] = weed("filer", FILER_PORT, f"-ip={host}", f"-master={master}", f"-defaultStoreDir={home}/filer",
                              f"-localSocket={home}/filer.sock", "-maxMB=8")
    if host in plan.volumes:
        found["volume"] = weed("volume", VOLUME_PORT, f"-ip={host}", f"-master={master}", f"-dir={home}/volume", "-max=0")
    if host in plan.s3_hosts(host):
        found["s3"] = weed("s3", S3_PORT, f"-filer={plan.store}:{FILER_PORT}.{FILER_PORT + 1}", "-port.iceberg=0", "-iam=false",
                           f"-localSocket={home}/s3.sock", f"-config={kit}/s3.json")
    for name in plan.nodes().get(host, []):
        config = kit / ("after" if host in plan.children else "before") / "machines" / host / f"{name}.toml"
        Path(plan.data, name).mkdir(exist_ok=True)
        found[name] = [f"{kit}/tidemark", name.split("-")[0], "--config", str(config)]
    return found


def serve(kit: Path, plan: Plan, host: str, out: Path) -> None:
    """Starts again whatever ends, as systemd would, until it is terminated itself."""
    home = plan.home(host)
    home.mkdir(parents=True, exist_ok=True)
    set_latency(plan, host, 0, 0)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    relay = ((host, DELAYED_PORT), [(it, S3_PORT) for it in plan.s3_hosts(host)], home / "latency")
    threading.Thread(target=delay.serve, args=relay, daemon=True).start()
    threading.Thread(target=keep_account, args=(home, out / f"{host}.usage"), daemon=True).start()
    if host == plan.store:
        bucket = (f"http://{host}:{FILER_PORT}", f"/buckets/{BUCKET}/main")
        threading.Thread(target=expiry.keep_expiring, args=bucket, daemon=True).start()
    # Writes go to all the volumes that have room, so there must be some on every machine.
    environment = plan.environment(host) | {"WEED_MASTER_VOLUME_GROWTH_COPY_1": str(2 * len(plan.volumes))}
    wanted = commands(kit, plan, host)
    running: dict[str, subprocess.Popen[bytes]] = {}
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    try:
        while True:
            for name, command in wanted.items():
                if name not in running or running[name].poll() is not None:
                    with (out / f"{host}.{name}.log").open("a") as log:
                        running[name] = subprocess.Popen(command, env=environment, cwd=home, stdout=log, stderr=log)
                    (home / f"{name}.pid").write_text(str(running[name].pid))
            time.sleep(1)
    finally:
        for process in running.values():
            process.kill()


def set_latency(plan: Plan, host: str, least: float, most: float) -> None:
    new = plan.home(host) / "latency.new"
    new.write_text(f"{least} {most}")
    new.replace(new.with_suffix(""))


def kill(plan: Plan, host: str, name: str) -> None:
    os.kill(int((plan.home(host) / f"{name}.pid").read_text()), signal.SIGKILL)
    print(f"{time.time():.1f} killed {name}")


def processes() -> dict[int, tuple[str, int, int]]:
    """Each one's name, ticks and resident pages."""
    found = {}
    for folder in Path("/proc").glob("[0-9]*"):
        try:
            head, tail = (folder / "stat").read_text().rsplit(") ", 1)
            words = (folder / "cmdline").read_text().split("\0")
        except OSError:
            continue
        name, fields = head.split("(", 1)[1], tail.split()
        is_ours = name in ("tidemark", "exe") and len(words) > 1
        found[int(folder.name)] = (words[1] if is_ours else name, int(fields[11]) + int(fields[12]), int(fields[21]))
    return found


def counters() -> dict[str, float]:
    """In seconds of a core, and in MB."""
    ticks = [int(it) / 100 for it in Path("/proc/stat").read_text().split()[1:9]]
    links = [it.split() for it in Path("/proc/net/dev").read_text().splitlines()[2:] if "lo:" not in it]
    received, sent = (max((int(it[at]) for it in links), default=0) / 1e6 for at in (1, 9))
    return {"busy": sum(ticks[:3] + ticks[5:7]), "iowait": ticks[4], "steal": ticks[7], "in": received, "out": sent}


def keep_account(home: Path, file: Path) -> None:
    before = (time.time(), counters(), processes())
    while True:
        time.sleep(SAMPLE_SECONDS)
        now = (time.time(), counters(), processes())
        seconds = now[0] - before[0]
        ticks, pages = Counter[str](), Counter[str]()
        for pid, (name, used, resident) in now[2].items():
            ticks[name] += used - before[2].get(pid, ("", 0, 0))[1]
            pages[name] = max(pages[name], resident)
        line = {
            "at": round(now[0], 1),
            **{name: round((value - before[1][name]) / seconds, 2) for name, value in now[1].items()},
            "free_gb": round(shutil.disk_usage(home).free / 1e9, 1),
            "cores": {name: round(used / 100 / seconds, 3) for name, used in ticks.most_common(5) if used},
            "mb": {name: resident >> 8 for name, resident in pages.most_common(2)},
        }
        with file.open("a") as lines:
            print(json.dumps(line, separators=(",", ":")), file=lines)
        before = now
