"""What the client's machine does: founding, loading, and any other `tidemark` command."""

import http.client
import json
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from kit import BUCKET, S3_PORT, Plan

HEAP_SESSIONS = 4
TURN_BYTES = 256 * 8192
INDEXES = ["booking_pkey", "booking_customer_id_created_at_idx", "booking_sailing_id_idx"]
FUNCTIONS = {
    "write_heap": (", regclass, int, int, int", "void"),
    "write_map": (", regclass", "void"),
    "write_index": (", regclass", "void"),
    "sold_teu": ("", "bigint[]"),
}


def say(text: str) -> None:
    print(f"{time.time():.1f} {text}", flush=True)


class Client:
    def __init__(self, kit: Path, plan: Plan) -> None:
        self.kit, self.plan, self.dir = kit, plan, plan.home(plan.client) / "deployment"

    def tidemark(self, *arguments: str, capture: bool = False) -> str:
        command: list[str | Path] = [self.kit / "tidemark", "--dir", self.dir, *arguments]
        environment, output = self.plan.environment(self.plan.client), subprocess.PIPE if capture else None
        return subprocess.run(command, env=environment, check=not capture, text=True, stdout=output).stdout

    def status(self) -> Any:
        return json.loads(self.tidemark("status", "--json", capture=True))

    def put(self, target: str, body: str) -> None:
        """Until the store takes it."""
        while True:
            with suppress(OSError):
                connection = http.client.HTTPConnection(self.plan.store, S3_PORT)
                connection.request("PUT", f"/{BUCKET}{target}", body)
                if connection.getresponse().status in (200, 409):
                    return
            time.sleep(1)

    def found(self) -> None:
        """The job goes through the first gateway, so the first primary must lead."""
        self.put("", "")
        self.put("?versioning=", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
        self.put("/first", "It needs a volume. " * 1000)
        shutil.copytree(self.kit / "before", self.dir)
        self.tidemark("deploy", "found", capture=True)
        while not any(it["name"] == "primary-1" and it["state"] == "leading" for it in self.status()["nodes"]):
            self.tidemark("handover", capture=True)
            time.sleep(1)
        say("founded")

    def write_pages(self, bookings: int) -> None:
        """Replaces Kestrel's bookings, by `pages.c`. If that is interrupted, the next call goes on."""
        url, begun = self.status()["oltp_url"], self.dir / "history"

        def sql(statement: str) -> str:
            answer = subprocess.check_output(["psql", url, "-XqAt", "-vON_ERROR_STOP=1", "-c", statement], text=True)
            say(statement[:100])
            return answer

        if not begun.exists():
            self.tidemark("bench", "--load-only", "--reload", "--bookings", "1")
            sql("TRUNCATE booking")
            begun.write_text(f"{bookings}, '{datetime.now(UTC)}'")
        history = begun.read_text()
        if not history.startswith(f"{bookings},"):
            raise SystemExit(f"Another count was interrupted: see {begun}")
        for name, (more, result) in FUNCTIONS.items():
            sql(f"CREATE OR REPLACE FUNCTION {name}(bigint, timestamptz{more}) RETURNS {result} AS '{self.kit}/pages.so' LANGUAGE c")
        # Each session may have left a hole.
        turn = max(0, int(sql("SELECT pg_relation_size('booking')")) // TURN_BYTES - 2 * HEAP_SESSIONS)
        statements = [f"SELECT write_heap({history}, 'booking', {n}, {HEAP_SESSIONS}, {turn})" for n in range(HEAP_SESSIONS)]
        statements += [f"SELECT write_index({history}, '{name}')" for name in INDEXES]
        statements.append(f"""UPDATE sailing SET booked_teu = sold.teu FROM unnest(sold_teu({history}))
                              WITH ORDINALITY sold (teu, id) WHERE sold.id = sailing.id""")
        with ThreadPoolExecutor(len(statements)) as sessions:
            list(sessions.map(sql, statements))
        finish = f"ALTER TABLE booking ALTER id RESTART {bookings + 1}"
        sql(f"SELECT write_map({history}, 'booking'); {finish}; DROP FUNCTION {', '.join(FUNCTIONS)}")
        begun.unlink()
        sql("VACUUM (FREEZE, ANALYZE) sailing")
        sql("ANALYZE booking")

    def split(self) -> None:
        """The children must be served by now."""
        shutil.copy(self.kit / "after" / "cluster.toml", self.dir)
        say("the split begins")
        self.tidemark("reshard", str(len(self.plan.pageservers + self.plan.children)))
        say("the split has ended")
