#!/bin/bash
# Bug: K19
# State: mended
# CI: no
# K19. The analytic endpoint refuses a client that insists on channel binding.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
# shellcheck disable=SC2119
up
for options in "sslmode=require&channel_binding=require" "sslmode=require&channel_binding=disable" sslmode=disable; do
    [ "$(q "$OLAP?$options" -c "SELECT 1")" = 1 ] || bad "no login with $options"
done
exit $FAILED
