"""Passes HTTP on to the store, and holds each request back for as long as a file says."""

import fcntl
import itertools
import os
import random
import socket
import threading
import time
from contextlib import suppress
from pathlib import Path

PIPE_BYTES = 1 << 20


def serve(own: tuple[str, int], stores: list[tuple[str, int]], latency: Path) -> None:
    """Connections go to the stores in turn. `latency` has the least and the most seconds."""
    listener = socket.create_server(own, backlog=1024)
    for store in itertools.cycle(stores):
        threading.Thread(target=relay, args=(listener.accept()[0], store, latency), daemon=True).start()


def relay(client: socket.socket, store: tuple[str, int], latency: Path) -> None:
    is_answered = threading.Event()
    is_answered.set()

    def pour(source: socket.socket, sink: socket.socket) -> None:
        source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        out, into = os.pipe()
        with suppress(OSError):
            fcntl.fcntl(into, fcntl.F_SETPIPE_SZ, PIPE_BYTES)
            while left := os.splice(source.fileno(), into, PIPE_BYTES):
                if source is not client:
                    is_answered.set()
                elif is_answered.is_set():
                    is_answered.clear()
                    time.sleep(random.uniform(*map(float, latency.read_text().split())))
                while left:
                    left -= os.splice(out, sink.fileno(), left)
        os.close(out)
        os.close(into)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    with suppress(OSError), client, socket.create_connection(store) as server:
        answers = threading.Thread(target=pour, args=(server, client), daemon=True)
        answers.start()
        pour(client, server)
        answers.join()
