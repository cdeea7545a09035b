#!/bin/bash
# Bug: C5
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# Cases: HOW=lose, HOW=damage
# promises.md: "A lost or damaged object is written again from a replica, or is an error that names it."
# Both replicas have the whole manifest. If the bucket loses it, neither writes it again: the uploader repeats a
# conditional write for ever, nothing more reaches the bucket, and `checkpoint` neither ends nor fails.
# HOW=damage flips bytes instead. CONTROL=1 does neither.
up
M=$(st "s['store']['dir']")/pages/0/manifest
q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 1000) AS id" && tm checkpoint >/dev/null 2>&1 || exit 2
sleep 3
if [ -n "${CONTROL:-}" ]; then :
elif [ "${HOW:-}" = damage ]; then printf XXXX | dd of="$M" bs=1 seek=40 conv=notrunc status=none
else rm "$M"; fi
q "$OLTP" -c "INSERT INTO t VALUES (0)"
cpu() { for p in $(st "' '.join(str(x['pids'][0]) for x in n.values() if x['role'] in ('pageserver', 'store'))"); do awk '{print $14 + $15}' /proc/$p/stat; done | awk '{s += $1} END {print s}'; }
before=$(cpu)
timeout 75 "$BIN" checkpoint --dir "$DIR/c" >/dev/null 2>"$DIR/err"; rc=$?
echo "checkpoint: status $rc, $(tail -1 "$DIR/err"); pageservers and store used $(( ($(cpu) - before) / 100 )) s of CPU"
echo "problems in the status: [$(problems)]"
if [ $rc = 124 ]; then bad "checkpoint has neither ended nor failed in 75 s"
    problems | grep -q manifest || bad "and no node names the manifest"
elif [ $rc != 0 ]; then grep -q manifest "$DIR/err" || bad "the error does not name the manifest"
else [ -s "$M" ] || bad "checkpoint succeeded, and there is no manifest"; fi
exit $FAILED
