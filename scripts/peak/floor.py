"""What the idle machine needs for a sync and for a round trip. No write can take less."""

import os
import socket
import time
from collections.abc import Callable
from pathlib import Path

TRIES = 1000
BLOCK = bytes(8192)


def timed(step: Callable[[int], None]) -> str:
    times = []
    for number in range(TRIES):
        began = time.perf_counter()
        step(number)
        times.append((time.perf_counter() - began) * 1e6)
    times.sort()
    return f"{times[TRIES // 2]:.0f}/{times[TRIES * 99 // 100]:.0f}"


def sync(folder: Path) -> str:
    """Overwrites, so that the file system's journal has no part in it."""
    with (folder / "floor").open("wb", buffering=0) as file:

        def step(number: int) -> None:
            os.pwrite(file.fileno(), BLOCK, number * len(BLOCK))
            os.fdatasync(file.fileno())

        timed(step)
        return timed(step)


def round_trip() -> str:
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as near:
        far = server.accept()[0]
        if (child := os.fork()) == 0:
            near.close()
            while message := far.recv(1):
                far.send(message)
            os._exit(0)
        far.close()

        def step(_: int) -> None:
            near.send(b".")
            near.recv(1)

        times = timed(step)
    os.waitpid(child, 0)
    return times


def measure(folder: Path) -> str:
    return f"idle us p50/p99: sync {sync(folder)} trip {round_trip()}\n"
