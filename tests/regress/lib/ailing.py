"""A cluster under load, and faults that last. A script gives it the program and its directory as BIN and DIR."""

import contextlib
import itertools
import json
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NoReturn

import psycopg

BIN, DIR = os.environ["BIN"], Path(os.environ["DIR"])
now = time.monotonic


def end(code: int, why: str = "") -> NoReturn:
    print(why, flush=True)
    os._exit(code)


def crash(*error: Any) -> None:
    sys.__excepthook__(*error)
    end(2, "the script failed")


sys.excepthook = crash


def sh(*words: object, **more: Any) -> str:
    return subprocess.run([*map(str, words)], check=True, text=True, stdout=subprocess.PIPE, **more).stdout


def tm(*words: object, **more: Any) -> str:
    return sh(BIN, *words, "--dir", DIR / "c", **more)


def status() -> dict[str, Any]:
    return json.loads(tm("status", "--json"))


def nodes() -> dict[str, dict[str, Any]]:
    return {node["name"]: node for node in status()["nodes"]}


def problems() -> str:
    return "\n".join(f"{it['what']} {it['remedy']}" for it in status()["problems"])


def expect(what: str, seconds: float, holds: Callable[[], Any], otherwise: int = 1) -> Any:
    began = now()
    while not (found := holds()):
        if now() > began + seconds:
            end(otherwise, f"BAD: not within {seconds} s: {what}\n{problems()}")
        time.sleep(0.2)
    print(f"after {now() - began:.1f} s: {what}", flush=True)
    return found


def leading() -> str | None:
    return next((name for name, node in nodes().items() if node["state"] == "leading"), None)


def leader() -> str:
    return expect("a primary leads", 60, leading, otherwise=2)


def family(pid: int) -> list[int]:
    pids = [pid]
    for parent in pids:
        for children in Path(f"/proc/{parent}/task").glob("*/children"):
            with contextlib.suppress(OSError):
                pids += map(int, children.read_text().split())
    return pids


def send(pids: list[int], number: signal.Signals) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


@contextlib.contextmanager
def in_turn(begin: Callable[[], Any], undo: Callable[[], Any], seconds_on: float, seconds_off: float) -> Iterator[None]:
    is_over = threading.Event()

    def repeat() -> None:
        while not is_over.is_set():
            begin()
            is_over.wait(seconds_on)
            undo()
            is_over.wait(seconds_off)

    thread = threading.Thread(target=repeat, daemon=True)
    thread.start()
    yield
    is_over.set()
    thread.join()


def starved(*names: str, share: float, period: float = 0.3) -> contextlib.AbstractContextManager[None]:
    """Their processes run for a share of the time, as on a host that steals it."""
    roots, stopped = [nodes()[name]["pids"][0] for name in names], []

    def stop() -> None:
        send(stopped, signal.SIGSTOP)
        stopped[:] = {*stopped, *(pid for root in roots for pid in family(root))}
        send(stopped, signal.SIGSTOP)

    return in_turn(stop, lambda: send(stopped, signal.SIGCONT), period * (1 - share), period * share)


class Load:
    """Each commit adds a row, and counts it in one of a few rows that all share."""

    def __init__(self, url: str, writers: int = 8, pause: float = 0.04) -> None:
        self.url, self.pause, self.ids = url, pause, itertools.count()
        self.acknowledged: list[tuple[int, float, float]] = []
        self.is_over = threading.Event()
        self.ask("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE hot AS SELECT generate_series(0, 3) k, 0 n")
        self.writers = [threading.Thread(target=self.write, daemon=True) for _ in range(writers)]
        for writer in self.writers:
            writer.start()

    def connect(self, url: str | None = None) -> psycopg.Connection[Any]:
        return psycopg.connect(url or self.url, autocommit=True, connect_timeout=5, tcp_user_timeout=3000,
                               keepalives_idle=1, keepalives_interval=1)

    def ask(self, text: str, url: str | None = None) -> list[Any]:
        def answer() -> list[list[Any]]:
            try:
                with self.connect(url) as session:
                    found = session.execute(text.encode())
                    return [found.fetchall() if found.description else []]
            except psycopg.OperationalError:
                return []

        return expect(text, 60, answer)[0]

    def write(self) -> None:
        text = "WITH new AS (INSERT INTO t VALUES (%s) RETURNING id) UPDATE hot SET n = n + 1 FROM new WHERE k = id %% 4"
        while not self.is_over.wait(0.1):
            with contextlib.suppress(psycopg.Error), self.connect() as session:
                while not self.is_over.wait(self.pause):
                    began, number = now(), next(self.ids)
                    session.execute(text, [number])
                    self.acknowledged.append((number, began, now()))

    def goes_on(self, what: str, seconds: float) -> None:
        since = now()
        expect(f"commits go on {what}", seconds, lambda: any(began > since for _, began, _ in self.acknowledged[-50:]))

    def check(self, olap_url: str) -> None:
        self.is_over.set()
        acknowledged = {number for number, _, _ in self.acknowledged}
        for url in self.url, olap_url:
            if lost := acknowledged - {number for (number,) in self.ask("SELECT id FROM t", url)}:
                end(1, f"BAD: {len(lost)} of {len(acknowledged)} commits are missing")
            if self.ask("SELECT (SELECT count(*) FROM t) - (SELECT sum(n) FROM hot)", url) != [(0,)]:
                end(1, "BAD: a commit is there in part")
        end(0, f"all {len(acknowledged)} commits are there")
