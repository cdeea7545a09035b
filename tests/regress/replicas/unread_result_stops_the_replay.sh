#!/bin/bash
# Bug: C732
# State: mended
# Cases: PG=15, PG=18
# Promised: one slow query does not stop a replica's replay.
# What happened: one client has yet to read its result. Then a CREATE DATABASE or DROP DATABASE of any other database stops the replay: every read
# at `latest` fails for 30 to 60 s, and then all sessions end. The controls: no such client, and a DROP TABLE of the table that it reads.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/replicas.sh"
with_replica
