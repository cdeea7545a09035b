#!/bin/bash
# Bug: B293
# State: open
# Race: it shows only if autovacuum comes between two runs of a driver's statement.
# As kept_literal_is_read_anew.sh, with the default settings throughout.
AUTOVACUUM=on exec "$(dirname "$0")/kept_literal_is_read_anew.sh" "$@"
