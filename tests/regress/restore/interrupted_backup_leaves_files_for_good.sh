#!/bin/bash
# Bug: B157
# State: mended
# CI: no
# docs/restore.md: the next backup "deletes what has expired". The runbook: interrupting any command is safe.
# A backup that gets SIGTERM or SIGINT leaves its temporary files, up to 256 whole objects, in the destination.
# No index names them, so no later backup deletes them, and their rows stay there for good.
. "$(dirname "$0")/../lib.sh"
up; tm backup "$DIR/backup" >/dev/null 2>&1 || exit 2
strays() { python3 - "$DIR/backup" <<'END'
import json, os, sys
os.chdir(sys.argv[1]); index = json.load(open("backup.json")); named = {"backup.json", *index["sizes"], *index["records"]}
for path in (os.path.join(at, it)[2:] for at, _, all in os.walk(".") for it in all):
    if path not in named: print(path, os.path.getsize(path))
END
}
for i in 1 2 3; do q "$OLTP" -c "CREATE TABLE t$i AS SELECT md5(g::text) FROM generate_series(1, 200000) g" && tm checkpoint >/dev/null 2>&1 || exit 2
    [ $i != 1 ] || { tm backup "$DIR/backup" >/dev/null 2>&1 && [ -z "$(strays)" ] || exit 2; }; done
python3 - "$BIN" "$DIR" <<'END'
import os, subprocess, sys
bin, dir = sys.argv[1:]; files = lambda: {os.path.join(at, it) for at, _, all in os.walk(dir + "/backup/") for it in all if at != dir + "/backup/"}
before, backup = files(), subprocess.Popen([bin, "backup", dir + "/backup", "--dir", dir + "/c"], stderr=subprocess.DEVNULL)
while backup.poll() is None and not any("/log/" in it or "/pages/" in it for it in files() - before): pass
backup.terminate(); backup.wait()
END
for _ in 1 2; do tm backup "$DIR/backup" >/dev/null 2>&1 || exit 2; done
# shellcheck disable=SC2046
[ -z "$(strays)" ] || bad "two complete backups later, the destination still has:" $(strays)
exit $FAILED
