#!/usr/bin/env bash
# Bug: B155
# State: mended
# CI: no
# docs/restore.md: "An interruption leaves the last complete backup as it was", and a backup can take the bucket's place (P138).
# A backup replaces its index, and only then its plain manifests. It is killed between the two, and put in the bucket's place.
# If the backup before it is older than the retention, `restore` refuses, though the dry run passes. A retention of 2 s stands for
# backups that are over a day apart. The control is killed a little earlier.
. "$(dirname "$0")/../lib.sh"
up ${UP---retention 2s --lake-grace 1s}
rows() { timeout 30 psql -XAt "$1" -c "SELECT count(*) FROM t" 2>&1; }
q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 1000) id" && tm backup "$DIR/killed" >/dev/null 2>&1 || exit 2
cp -a "$DIR/killed" "$DIR/first"; cp -a "$DIR/killed" "$DIR/control"
for _ in 1 2 3; do q "$OLTP" -c "INSERT INTO t SELECT generate_series(1, 1000)" && tm checkpoint >/dev/null 2>&1 || exit 2; done
sleep 16; for _ in 1 2; do tm checkpoint --compact >/dev/null 2>&1; done
q "$OLTP" -c "INSERT INTO t SELECT generate_series(1, 1000)" || exit 2
interrupt() { for _ in {1..10}; do rm -r "${DIR:?}/$1"; cp -a "$DIR/first" "$DIR/$1"
    python3 - "$BIN" "$DIR" "$@" <<'END' && return; done; exit 2; }
import glob, json, subprocess, sys
bin, dir, name, field = sys.argv[1:]; index = lambda: json.load(open(f"{dir}/{name}/backup.json"))
manifests = lambda: {open(it, "rb").read() for it in glob.glob(f"{dir}/{name}/pages/*/manifest")}
before, old = index(), manifests()
backup = subprocess.Popen([bin, "backup", f"{dir}/{name}", "--dir", dir + "/c"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
while backup.poll() is None and index()[field] == before[field]: pass
backup.kill(); backup.wait()
sys.exit(not old & manifests() or (index()["position"] != before["position"]) != (field == "position"))
END
interrupt control loose; interrupt killed position
cp "$DIR/c/cluster.toml" "$DIR/cluster.toml"
put_back() { tm down --now >/dev/null 2>&1; rm -rf "$DIR"/c/{bucket,nodes}; cp "$DIR/cluster.toml" "$DIR/c/"; cp -a "$DIR/$1" "$DIR/c/bucket"
    tm restore --from "$DIR/$1" --into "$DIR/unused" --dry-run >"$DIR/said" 2>&1; echo "$1: the dry run exits $?: $(tail -n 1 "$DIR/said")"
    { timeout 60 "$BIN" restore --dir "$DIR/c" && timeout 60 "$BIN" up --detach --dir "$DIR/c" >/dev/null; } >"$DIR/said" 2>&1 &&
        GOT="$(rows "$OLTP") $(rows "$OLAP")" || GOT=$(tail -n 1 "$DIR/said"); echo "$1: $GOT"; }
put_back control; [[ $GOT =~ ^(1000 1000|5000 5000)$ ]] || exit 2
put_back killed; [[ $GOT =~ ^(1000 1000|5000 5000)$ ]] || bad "expected the 1000 rows of the first backup or the 5000 of the second, and got: $GOT"
exit $FAILED
