#!/bin/bash
# Bug: W185
# State: mended
# W185. As new_label_rereads_a_prepared_literal.sh, for a query that the engine leaves to the row store.
ROWS=1 exec "$(dirname "$0")/new_label_rereads_a_prepared_literal.sh" "$@"
