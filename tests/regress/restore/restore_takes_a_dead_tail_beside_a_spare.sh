#!/bin/bash
# Bug: L704
# State: mended
# Cases: LEFT=pageserver-101
# Promised (crates/tidemark/src/restore/README.md): the end of a surviving safekeeper's log is kept only if no later term has replaced it.
# What happens: L80 again, beside a spare. One safekeeper stops with a commit that no other got. The next primary goes on without it.
# Then the other safekeepers' disks are lost, and the spare is the only pageserver left. `restore` does not ask it for its term. So the
# row that clients have read as absent is there, and the acknowledged one is not.
# The control is LEFT=pageserver-2, where the one that is left is no spare.
. "$(dirname "$0")/../lib.sh"
s3
BIN=$BIN DIR=$DIR LEFT=${LEFT:-pageserver-101} PYTHONPATH=$HERE/lib "$PY" - <<'PYTHON'
from deployment import *
import re
LAYOUT = {2: "gateway-1 query-1", 3: "safekeeper-1", 4: "safekeeper-2", 5: "safekeeper-3", 6: "pageserver-1", 7: "pageserver-2", 9: "primary-1"}, {8: "pageserver-101"}
OPTIONS = ["--store", "s3://b/main"]
LEFT, ROWS = os.environ["LEFT"], "SELECT string_agg(a, ',' ORDER BY a) FROM t"
found(*LAYOUT, options=OPTIONS); url, olap = status()["oltp_url"], status()["olap_url"]
sql(url, "CREATE TABLE t AS SELECT 'before' a")
lose(6); expect("the spare serves", 60, lambda: state("pageserver-101") == "up")
lose(7 if LEFT == "pageserver-101" else 8); tm("checkpoint")
# The store throttles the lake's writes. A cut that the spare published before the restore had ended would hide the bug.
(DIR / "s3/throttle").write_text("25 lake/cuts/")
# The safekeepers note on disk that the log is committed beyond the bucket.
sql(url, "SELECT pg_current_xact_id()"); time.sleep(2)

session = psycopg.connect(url, autocommit=True); session.execute("SELECT FROM t")
def unanswered():
    try: session.execute("INSERT INTO t VALUES ('deposed')")
    except psycopg.Error: pass
lose(3, 4); threading.Thread(target=unanswered, daemon=True).start()
expect("only safekeeper-3 has that commit", 10, lambda: subprocess.run(["grep", "-rqa", "deposed", DIR / "m5/safekeeper-3"]).returncode == 0)
time.sleep(0.5); lose(9, 5); boot(3, 4, 9)
expect("the next term is without it", 60, lambda: ask(url, ROWS) == [("before",)])
sql(url, "INSERT INTO t VALUES ('acknowledged')")
expect("an analyst has read the new row", 20, lambda: ask(olap, ROWS) == [("acknowledged,before",)])
lose(9)
with lock: erase("safekeeper-1@3"); erase("safekeeper-2@4")
boot(5); time.sleep(2)

done = subprocess.run([BIN, "restore", "--config", DIR / "m2/query-1.toml"], text=True, capture_output=True); say(done.stderr)
done.returncode == 0 or end(0 if LEFT in done.stderr else 2, "it is refused")
(DIR / "s3/throttle").unlink(); boot(6, 7, 9); install(*LAYOUT, options=OPTIONS, top=re.search(r"epoch = \d+", done.stderr)[0] + "\nshards = 1"); stop(*list(running))
(rows,), = expect("it serves", 90, lambda: isinstance(got := ask(url, ROWS), list) and got)
end(0, rows) if rows == "acknowledged,before" else end(1, f"BAD: the rows are {rows}")
PYTHON
