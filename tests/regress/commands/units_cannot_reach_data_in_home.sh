#!/bin/bash
# Bug: B780
# State: open
# Promised: `data` is "where a machine keeps its nodes' directories" (docs/deploying.md), and any plain, full path is taken.
# What happens: for /home/tidemark, `deploy prepare` writes units with ProtectHome=yes, under which systemd.exec(5) makes all of /home inaccessible.
# ReadWritePaths= cannot open a path below an inaccessible one. The same goes for /root, and for /var/tmp under PrivateTmp=yes. This reads the units, and runs no systemd.
# The control: /srv/tidemark.
. "$(dirname "$0")/../lib.sh"
for data in /srv/tidemark /home/tidemark /var/tmp/tidemark; do
    rm -rf "$DIR/c"
    printf 'data = "%s"\n[machines]\n"127.0.0.2" = ["gateway-1", "primary-1", "query-1", "store-1", "pageserver-1", "safekeeper-1"]\n' $data >"$DIR/layout.toml"
    if ! bundle=$(tm deploy prepare "$DIR/layout.toml" 2>"$DIR/err"); then
        [ $data != /srv/tidemark ] && grep -q data "$DIR/err" && echo "ok: $data is refused" && continue
        cat "$DIR/err"; exit 2; fi
    unit=$bundle/tidemark-safekeeper-1.service
    case $data in /home/*) hides='ProtectHome=(yes|true|tmpfs)' ;; /var/tmp/*) hides='PrivateTmp=(yes|true)' ;; *) hides='InaccessiblePaths=/srv' ;; esac
    if line=$(grep -E "^$hides" "$unit") && ! grep -q "^BindPaths=$data" "$unit"; then bad "$data is hidden by $line"; else echo "ok: $data"; fi
done
exit $FAILED
