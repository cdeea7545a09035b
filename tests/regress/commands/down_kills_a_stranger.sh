#!/usr/bin/env bash
# Bug: B13
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# Promised: "`down` ends every process, paused ones too, and no others".
# A process counts as a node if its third argument is --config and its fourth lies under DIR/config, whatever its program.
# `down` does not ask whether DIR ever held a cluster. Given an application's directory, it kills that application and its children.
mkdir -p "$DIR/c/config"; echo 'import time; time.sleep(60)' >"$DIR/c/server.py"; touch "$DIR/c/config/production.json"
python3 "$DIR/c/server.py" --config "$DIR/c/config/production.json" & stranger=$!
sleep 1; tm down; sleep 0.5
if kill $stranger 2>/dev/null; then echo "The stranger lives."; else bad "down has killed \"python3 server.py --config DIR/config/production.json\""; fi
exit $FAILED
