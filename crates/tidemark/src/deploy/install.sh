#!/bin/sh
# Installs this machine's nodes, and starts those that are not running. It restarts none.
set -eu
cd "$(dirname "$0")"

if [ ! -x /usr/local/bin/tidemark ] && [ ! -x /usr/bin/tidemark ]; then
    echo "Install the package tidemark, or copy the program to /usr/local/bin, first." >&2
    exit 1
fi
# A system user, or systemd would remove PostgreSQL's shared memory whenever it logs out.
id tidemark >/dev/null 2>&1 || useradd --system --home-dir @DATA@ --shell /usr/sbin/nologin tidemark
install -d -o tidemark -m 700 /etc/tidemark @DATA@
for name in @NAMES@; do
    install -d -o tidemark -m 700 "@DATA@/$name"
    # A running node reads it again, and must not find half of it.
    install -o tidemark -m 600 "$name.toml" "/etc/tidemark/$name.new"
    mv "/etc/tidemark/$name.new" "/etc/tidemark/$name.toml"
    install -D -m 644 -t /etc/systemd/system "tidemark-$name.service"
done

if [ ! -d /run/systemd/system ]; then
    echo "This machine does not run systemd. Have your supervisor keep these running, as the user tidemark:" >&2
    sed -n 's/^ExecStart=//p' tidemark-*.service
    exit 0
fi
systemctl daemon-reload
for name in @NAMES@; do
    systemctl enable --now "tidemark-$name"
done
