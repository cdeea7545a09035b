"""Cancels requests while they wait in the gateway."""
import subprocess
import sys
import time

from wire import Client, query

url, program, folder = sys.argv[1:]

def cancel_queued(trials: list[tuple[Client, bytes]]) -> None:
    """Each is a client and what it sends. A handover queues new transactions while it waits for an old one."""
    old, probe = Client(url, timeout=60), Client(url, timeout=60)
    old.ask(query("BEGIN; SELECT 1")); probe.socket.settimeout(0.5)
    handover = subprocess.Popen([program, "handover", "--dir", folder], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    while "HANGS" not in probe.ask(query("SELECT 1")):
        if handover.poll() is not None: sys.exit(2)
    for client, data in trials: client.send(data)
    time.sleep(0.3)
    for client, _ in trials: client.cancel()
    handover.wait()
