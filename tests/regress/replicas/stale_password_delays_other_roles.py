"""Logins that wait out their role's debt hold the lobby's turns, and those of them that are admitted keep the turns few."""

import os
import threading
import time
from collections.abc import Callable

import psycopg
from replicas import primary, status

URL = status()[os.environ.get("URL", "replica_url")]


def log_in(role: str, password: str) -> None:
    try:
        psycopg.connect(URL, user=role, password=password, connect_timeout=60).close()
    except psycopg.OperationalError as error:
        if role == "other":
            print(error)


def keep_trying(role: str, password: str) -> None:
    while True:
        log_in(role, password)
        time.sleep(1)


def start(work: Callable[[str, str], None], password: str) -> None:
    threading.Thread(target=work, args=("app", password), daemon=True).start()


def come_each_second(_: str, password: str) -> None:
    while True:
        start(log_in, password)
        time.sleep(1)


def longest_wait(seconds: int) -> float:
    end, waits = time.monotonic() + seconds, []
    while (began := time.monotonic()) < end:
        log_in("other", "p")
        waits.append(round(time.monotonic() - began, 1))
        time.sleep(1)
    print("another role's logins took", waits, flush=True)
    return max(waits)


primary().execute("CREATE ROLE app LOGIN PASSWORD 'new'; CREATE ROLE other LOGIN PASSWORD 'p'")
for _ in range(300):
    start(keep_trying, "old")
time.sleep(15)
if longest_wait(15) > 6:
    os._exit(2)
start(come_each_second, "new")
os._exit(longest_wait(60) > 6)
