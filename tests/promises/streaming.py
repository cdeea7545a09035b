"""What `--stream` adds: stock consumers of the change stream, which follow through every fault."""

import sys
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).parent.parent / "regress" / "lib"))
from streams import Streams


class Streaming:
    def __init__(self, run: Any) -> None:
        self.history, url = run.history, run.plan["urls"]["gateway"]
        self.streams = Streams(url, run.folder / "streams", run.cluster.port - 2, run.args.debezium or None)

    def judge(self) -> None:
        count, faults = self.streams.finish()
        print(f"{count} events were streamed: {faults}", file=sys.stderr)
        for consumer, found in faults.items():
            self.history.probe(230, f"what {consumer} got of {count} events", found, {})
        self.history.probe(231, "what a slot has that was never read", self.streams.unread_faults(), {})

    def judge_after_restore(self) -> None:
        states = self.streams.ask(self.streams.url, "SELECT DISTINCT wal_status FROM pg_replication_slots")
        self.history.probe(232, "the slots after a restore", [state for (state,) in states], ["lost"])
