#!/bin/bash
# Bug: L803
# State: mended
# Cases: SPARE=dropped, SPARE=moved
# Promised (docs/restore.md): restore "refuses while enough safekeepers or spares are silent to come back and acknowledge commits".
# What happens: while the store fails, a spare replaces a lost safekeeper. Another is destroyed, and the rest fall silent. The layout for new
# machines has no spare, or one of the same name. Restore is rightly told of the two disks, and exits 0 though the bucket lists the spare.
# The old machines come back, still without the store, and acknowledge a commit that the restored cluster lacks.
# The control: the new layout has the spare where it was, and restore refuses.
. "$(dirname "$0")/../lib.sh"
s3
BIN=$BIN DIR=$DIR SPARE=${SPARE:-dropped} PYTHONPATH=$HERE/lib "$PY" - <<'PYTHON'
from deployment import *
import re
ROLES = ["gateway-1 primary-1 pageserver-1 safekeeper-1", "safekeeper-2", "safekeeper-3"]
OLD, NEW, OPTIONS = dict(zip((2, 3, 4), ROLES)), dict(zip((12, 13, 14), ROLES)), ["--store", "s3://b/main"]
found(OLD, {8: "safekeeper-4"}, options=OPTIONS); url = status()["oltp_url"]
sql(url, "CREATE TABLE t (n int)"); tm("checkpoint")
(DIR / "s3/refuses").write_text("InternalError"); lose(4)
expect("the spare votes", 120, lambda: state("safekeeper-4") == "up" and state("safekeeper-3") is None)
time.sleep(2); lose(3); sql(url, "INSERT INTO t VALUES (1)")
old = [pid for it in list(running) for pid in family(running[it].pid)]
def send(number):
    for pid in old:
        try: os.kill(pid, number)
        except ProcessLookupError: pass
off.update((2, 8)); send(signal.SIGSTOP); (DIR / "s3/refuses").unlink()

def restore(spares):
    install(NEW, spares, options=OPTIONS); disable("gateway-1@12", "primary-1@12", "pageserver-1@12"); time.sleep(2)
    done = tm("restore", "--config", DIR / "m12/gateway-1.toml", "--destroyed", "safekeeper-2,safekeeper-3", must=False)
    say(done.stderr); return done
"may come back" in restore({8: "safekeeper-4"}).stderr or end(2, "the control is not refused")
spares = {18: "safekeeper-4"} if os.environ["SPARE"] == "moved" else {}
done = restore(spares)
done.returncode == 0 or end(0 if "safekeeper-4" in done.stderr else 2, "it is refused")
with lock:
    stop(*[it for it in running if int(it.split("@")[1]) > 8])
    install(NEW, spares, options=OPTIONS, top=re.search(r"epoch = \d+", done.stderr)[0] + "\nshards = 1")
restored = status()["oltp_url"]
expect("the restored cluster serves", 120, lambda: ask(restored, "INSERT INTO t VALUES (2)") == [])

(DIR / "s3/refuses").write_text("InternalError"); send(signal.SIGCONT); boot(2, 8)
wait(40, lambda: ask(url, "INSERT INTO t VALUES (3)") == []) or end(1, "BAD: restore went on beside a silent majority, though that has not committed")
end(1, f"BAD: the old cluster has acknowledged 3, and has {ask(url, 'TABLE t')}; the restored one has {ask(restored, 'TABLE t')}")
PYTHON
