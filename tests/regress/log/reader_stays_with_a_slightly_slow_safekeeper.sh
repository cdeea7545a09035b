#!/bin/bash
# Bug: B161
# State: mended
# CI: no
# B161. docs/runbook.md: "One slow safekeeper or one slow replica delays nobody." A pageserver reaches the safekeepers through proxies.
# The one that it reads from then answers 4 ms late, which is sooner than the others are asked. Right: it soon reads from another, each time.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
up --query-nodes 0 --replicas 1; q "$OLTP" -c "CREATE TABLE t (note text)" || exit 2
read -ra ports < <(st "*[x['address'].split(':')[1] for x in n.values() if x['role'] == 'safekeeper']")
crash pageserver-1; for port in "${ports[@]}"; do sed -i "s/:$port\"/:$((port + 60))\"/" "$DIR/c/config/pageserver-1.toml"; done; launch pageserver-1
pgbench -n -T 100 -f - "$OLTP" <<<"INSERT INTO t VALUES ('in the log')" >/dev/null 2>&1 & WRITER=$!
also_stop() { kill $WRITER; }
python3 - "${ports[@]}" <<'PYTHON'
import asyncio, collections, contextlib, functools, os, sys
reads: collections.deque[int] = collections.deque(maxlen=40)
slow = 0
async def pump(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, port: int) -> None:
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 20):
            if b"in the log" in data: reads.append(port)
            if port == slow: await asyncio.sleep(0.004)
            writer.write(data)
    writer.close()
async def serve(port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    theirs = await asyncio.open_connection("127.0.0.1", port)
    await asyncio.gather(pump(reader, theirs[1], -1), pump(theirs[0], writer, port))
async def other_source(seconds: int) -> int:
    reads.clear()
    for _ in range(20 * seconds):
        await asyncio.sleep(0.05)
        for port, count in collections.Counter(reads).items():
            if port != slow and count >= 20: return port
    return 0
async def main() -> None:
    global slow
    for port in map(int, sys.argv[1:]): await asyncio.start_server(functools.partial(serve, port), "127.0.0.1", port + 60)
    if not (slow := await other_source(40)): os._exit(2)
    for _ in range(6):
        if not (slow := await other_source(8)): print("BAD: it stays with the slow one", flush=True); os._exit(1)
    os._exit(0)
asyncio.run(main())
PYTHON
FAILED=$?
exit $FAILED
