#!/bin/bash
# Bug: B754
# State: mended
# Needs: release 6473b158
# Promised (docs/deploying.md): to upgrade, install the new program everywhere, and run its "deploy restart".
# Here spares serve for a lost machine's safekeeper and pageserver, under load. Its primary and query node have been removed.
# After the upgrade that machine boots with the earlier release, and must neither lead nor answer.
. "$(dirname "$0")/../lib.sh"
[ -x "${OLD:-}" ] || { echo "set OLD"; exit 2; }
BIN=$BIN DIR=$DIR OLD=$OLD PYTHONPATH=$HERE/lib "$PY" - <<'PYTHON'
from deployment import *
OLD, SPARES = os.environ["OLD"], {7: "safekeeper-4 pageserver-101"}
REST = {2: "gateway-1 store-1 query-1", 3: "safekeeper-1 pageserver-1", 4: "safekeeper-2", 5: "primary-1", 6: "primary-2", 8: "safekeeper-3 pageserver-2"}
found(REST | {9: "gateway-2 primary-3 query-2"}, SPARES, program=OLD)
expect("all is well", 60, is_well); url, olap = status()["oltp_url"], status()["olap_url"]
load = Load(url)
lose(8, 9); install(REST, SPARES, program=OLD)
expect("both spares serve", 120, lambda: state("safekeeper-4") == state("pageserver-101") == "up" and state("safekeeper-3") is None)
programs.update({n: BIN for n in programs if n not in off})
began, done = now(), tm("deploy", "restart", must=False, within=400)
say(done.stderr, "gaps in the commits:", load.gaps(began))
done.returncode == 0 or end(1, "BAD: the upgrade has failed")
all(f"Restarted {it}" in done.stderr for it in ("safekeeper-4", "pageserver-101")) or end(1, "BAD: a spare was left out")
load.is_over = True; time.sleep(1)
all(load.missing(it).startswith("0 of") for it in (url, olap)) or end(1, f"BAD: {load.missing(url)}, {load.missing(olap)}")

boot(8); expect("the replaced ones run", 60, lambda: state("pageserver-2") == "up")
programs[8] = BIN; stop("safekeeper-3@8", "pageserver-2@8"); time.sleep(3)
lose(5, 6); boot(9)
at = lambda port: url.replace("127.0.0.2:7400", f"127.0.0.9:{port}")
if wait(30, lambda: any(ask(at(port), "SELECT 1") == [(1,)] for port in (7404, 7402))): end(1, "BAD: the old machine answers")
wait(30, lambda: "earlier release" in str(status()["problems"])) or end(1, "BAD: status does not name it")
show(); boot(5, 6)
expect("writes resume", 120, lambda: ask(url, "INSERT INTO load VALUES (-1) ON CONFLICT DO NOTHING") == [])
end(0)
PYTHON
