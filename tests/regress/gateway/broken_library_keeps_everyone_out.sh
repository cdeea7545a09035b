#!/bin/bash
# Bug: C34
# State: mended
# CI: no
[ -n "${HAS_OWN_MOUNTS:-}" ] || HAS_OWN_MOUNTS=1 exec unshare --mount "$0" "$@"
. "$(dirname "$0")/../lib.sh"
# Every login loads pg_trgm. On PostgreSQL, a library that cannot be loaded fails only the statements that need it.
up --own-backends 0 --query-nodes 0
DIRECT=$(st "[x['url'] for x in n.values() if x['state']=='leading'][0]")
library=$(pg_config --pkglibdir)/pg_trgm.so
echo "not a library" >"$DIR/broken"; chmod 644 "$DIR/broken"
mount --bind "$DIR/broken" "$library" || exit 2
for url in "$DIRECT" "$OLTP"; do
    [ "$(q "$url" -c "SELECT 1")" = 1 ] || bad "nobody can log in"
    q "$url" -c "CREATE EXTENSION pg_trgm" 2>&1 | grep -q 'ERROR: .*could not load' || bad "the library's own use does not say what is wrong"
done
umount "$library"
exit $FAILED
