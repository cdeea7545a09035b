"""Looks 20 times a second at what could hold up a write, so that a stall of a tenth of a second can be named."""

import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from multiprocessing import Process
from pathlib import Path

from peak.sampler import Sampler, callers, group_of, read

STEP = 0.05
PROFILE_HZ = 99
LOOKS_FILE, PROFILE_FILE = "looks.jsonl", "perf.data"
WAITS = rf"""
SELECT coalesce(string_agg(replace(backend_type, 'client backend', '') || ':' || coalesce(wait_event, 'running'), ','), '')
  || ' .' FROM pg_stat_activity
WHERE pid <> pg_backend_pid() AND coalesce(wait_event_type, '') NOT IN ('Client', 'Activity') \watch {STEP}
"""

Look = dict[str, float]


class Tracer:
    """A process of its own, since the sampler's pass over all threads would leave gaps in its looks."""

    def __init__(self, sampler: Sampler, folder: Path) -> None:
        self.sampler, self.folder = sampler, folder
        self.process = Process(target=self.run, daemon=True)
        self.names: dict[str, str] = {}
        self.log_sizes: dict[Path, int] = {}
        self.lines: list[str] = []

    def start(self) -> None:
        self.process.start()

    def stop(self) -> None:
        if self.process.is_alive():
            self.process.terminate()
            self.process.join()

    def run(self) -> None:
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
        psql = subprocess.Popen(
            ["psql", "-XAtq", self.sampler.url], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        children = [psql]
        if shutil.which("perf"):
            cores = ",".join(map(str, self.sampler.cores))
            command = f"perf record --quiet -N -e cpu-clock -F {PROFILE_HZ} -k monotonic -C {cores} -o".split()
            children.append(subprocess.Popen([*command, self.folder / PROFILE_FILE], text=True))
        threading.Thread(target=self.watch_backends, args=[psql], daemon=True).start()
        for kind, look, interval in (
            ("names", self.name_threads, 2),
            ("blocked", self.blocked, STEP),
            ("machine", self.machine, STEP),
            ("gateway", lambda: self.metrics("gateway"), STEP),
            ("primary", lambda: self.metrics("primary"), STEP),
            ("safekeeper", lambda: self.metrics("safekeeper"), 2 * STEP),
            ("committers", self.committers, STEP / 2),
            ("logs", self.new_lines, 2 * STEP),
        ):
            threading.Thread(target=self.repeat, args=[kind, look, interval], daemon=True).start()
        signal.sigwait([signal.SIGTERM])
        psql.kill()
        for child in children:
            child.send_signal(signal.SIGINT)
            child.wait()
        (self.folder / LOOKS_FILE).write_text("".join(self.lines[:]))

    def note(self, kind: str, look: object) -> None:
        self.lines.append(json.dumps([time.monotonic(), kind, look]) + "\n")

    def repeat(self, kind: str, look: Callable[[], object], interval: float) -> None:
        while True:
            self.note(kind, look())
            time.sleep(interval - time.monotonic() % interval)

    def watch_backends(self, psql: subprocess.Popen[str]) -> None:
        print(WAITS, file=psql.stdin, flush=True)
        for line in psql.stdout or []:
            if line.endswith(" .\n"):
                self.note("waits", [it.lstrip(":") for it in line[:-3].split(",") if it])

    def name_threads(self) -> dict[str, str]:
        """Gives the groups of those that are new, by their ids."""
        names = {
            task: group_of(role, process, read(f"{task}/comm").strip()) for task, role, process in self.sampler.threads()
        }
        new = {os.path.basename(task): group for task, group in names.items() if task not in self.names}
        self.names = names
        return new

    def blocked(self) -> list[str]:
        """One `grep` reads all threads, which from here would hold up the other looks."""
        command = ["grep", "-ls", ") D ", "/dev/null", *(f"{it}/stat" for it in self.names)]
        tasks = map(os.path.dirname, subprocess.run(command, capture_output=True, text=True, check=False).stdout.split())
        stacks = ((it, callers(it)) for it in tasks)
        return [f"{self.names.get(it)}:{'<'.join(stack[:3])}" for it, stack in stacks if ") D " in read(f"{it}/stat")]

    def committers(self) -> list[str]:
        """What the threads that every commit waits for are doing, which may be to wait for a lock."""
        tasks = ((task, group) for task, group in self.names.items() if group.endswith(".commit"))
        return [f"{group[:4]}.{read(f'{it}/comm').strip()}:{''.join(callers(it)[:1]) or 'runs'}" for it, group in tasks]

    def machine(self) -> Look:
        ticks = [int(it) / 100 for it in read("/proc/stat").split(maxsplit=10)[1:9]]
        disks = [read(f"{it}/stat").split() for it in Path("/sys/block").iterdir()]
        look = {name: float(count) for name, count in map(str.split, read("/proc/vmstat").splitlines())}
        return {
            "idle": ticks[3] + ticks[4],
            "steal": ticks[7],
            "written": sum(int(it[6]) for it in disks) / 1953,
            "discarded": sum(int(it[13]) for it in disks) / 1953,
            "faults": look["pgfault"],
            "freed": look["pgfree"] / 244,
        }

    def metrics(self, role: str) -> Look:
        look: Look = {}
        for member in self.sampler.members:
            for name, labels, value in self.sampler.metrics(member) if member["role"] == role else []:
                if not labels and re.search("queued_sessions|held_replies|log_bytes|commit_seconds|sync_seconds|backends_opened", name):
                    look[name] = look.get(name, 0) + float(value)
        return look

    def new_lines(self) -> list[str]:
        lines = []
        for path in self.sampler.cluster.glob("logs/*.log"):
            with path.open("rb") as file:
                file.seek(self.log_sizes.get(path, path.stat().st_size))
                lines += [f"{path.stem}: {it}" for it in file.read().decode(errors="replace").splitlines()]
                self.log_sizes[path] = file.tell()
        return lines
