"""What a lifecycle rule would do. Each delete marker makes a whole listing of SeaweedFS slower."""

import base64
import json
import time
from collections.abc import Iterator
from contextlib import suppress
from urllib.request import Request, urlopen

PAUSE_SECONDS = 20
IS_DELETED = "Seaweed-X-Amz-Latest-Version-Is-Delete-Marker"
IS_DIRECTORY = 1 << 31


def deleted(filer: str, directory: str) -> Iterator[str]:
    with urlopen(Request(f"{filer}{directory}/?limit=100000", headers={"Accept": "application/json"})) as answer:
        entries = json.load(answer)["Entries"] or []
    for entry in entries:
        path = entry["FullPath"]
        if not path.endswith(".versions"):
            yield from deleted(filer, path) if entry["Mode"] & IS_DIRECTORY else ()
        # Only that name is written again after it was deleted.
        elif "/conditions" not in path and base64.b64decode((entry.get("Extended") or {}).get(IS_DELETED, "")) == b"true":
            yield path


def keep_expiring(filer: str, directory: str) -> None:
    while True:
        time.sleep(PAUSE_SECONDS)
        with suppress(OSError):
            for path in deleted(filer, directory):
                urlopen(Request(f"{filer}{path}?recursive=true", method="DELETE")).close()
