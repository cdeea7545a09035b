#!/bin/bash
# Bug: W183
# State: mended
# W183 rest. As cursor_in_the_row_store_keeps_its_application_name.sh, where only a function names the setting.
READ="program()" exec "$(dirname "$0")/cursor_in_the_row_store_keeps_its_application_name.sh" "$@"
