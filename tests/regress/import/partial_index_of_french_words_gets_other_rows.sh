#!/bin/bash
# Bug: W186
# State: mended
# W186. Only French makes the predicate true.
WRITER=french SOUGHT=cheval WRITTEN=chevaux exec "$(dirname "$0")/partial_index_of_words_gets_other_rows.sh" "$@"
