#!/bin/bash
# Bug: B752
# State: mended
# Promised (docs/promises.md): when a zone is lost, "spares replace its safekeeper and pageservers". (docs/runbook.md) After one has: "move
# its line to [machines], delete the old one's, erase that disk, and add a spare with a new name".
# What happens: that is done, and "status" calls the new spare ready and says that all is well. At the next loss it is never used, since
# the primaries read the spares only when they start.
# The control: the first spare replaces the first safekeeper, and the new one is used once the primaries have been restarted.
. "$(dirname "$0")/../lib.sh"
BIN=$BIN DIR=$DIR PYTHONPATH=$HERE/lib "$PY" - <<'PYTHON'
from deployment import *
REST = {2: "gateway-1 primary-1 store-1 pageserver-1 query-1", 4: "safekeeper-2", 5: "safekeeper-3 primary-2"}
found(REST | {3: "safekeeper-1"}, {6: "safekeeper-4"})
has_replaced = lambda new, old: state(new) == "up" and state(old) is None
lose(3)
expect("safekeeper-4 has replaced safekeeper-1", 90, lambda: has_replaced("safekeeper-4", "safekeeper-1"))
install(REST | {6: "safekeeper-4"}, {7: "safekeeper-5"})
if not wait(30, lambda: is_well() and spares() == {"safekeeper-5": "ready"}):
    show(); end(0 if "restart" in tm("status", must=False).stdout else 2, "status does not call it ready")
show()
lose(4)
if wait(50, lambda: has_replaced("safekeeper-5", "safekeeper-2")): end(0, "the new spare was used")
show()
stop("primary-1@2", "primary-2@5")
expect("it is used once the primaries have been restarted", 120, lambda: has_replaced("safekeeper-5", "safekeeper-2"))
end(1, "BAD: a spare that status called ready was not used in five times replace_after")
PYTHON
