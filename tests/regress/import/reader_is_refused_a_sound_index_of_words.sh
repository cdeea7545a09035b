#!/bin/bash
# Bug: B239
# State: open
# B239. What is left: a role that may only read cannot look words up, so a sound index on a wrapper of to_tsvector(text) is refused.
HOW=reader exec "$(dirname "$0")/import_refuses_sound_indexes.sh" "$@"
