#!/bin/bash
# Bug: S9
# State: mended
# The case of cut_off_node_takes_a_withdrawn_password.sh, with `query.roles_age_max` at its default: within it, the password still reads.
AGE=1m exec "$(dirname "$0")/cut_off_node_takes_a_withdrawn_password.sh" "$@"
