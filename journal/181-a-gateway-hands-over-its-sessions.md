# A gateway hands its sessions to its new process

## The problem

After [journal 161](161-a-planned-stop-drains.md), `restart` still gave every session one error, when the gateway's turn came, and refused connections while no process had the port.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| The old process gives up its port and serves its sessions to their end, as nginx does | A pool's sessions never end. The old build would go on pooling, with turns and backends of its own |
| The process executes the new program in place | It keeps its pid, which suits a service manager. But the state of TLS is lost, and libpq encrypts by default, even on loopback |
| The keys go to the kernel's TLS | The kernel at hand has none, and a key update from the client ends the connection |
| The keys go to a record layer of our own | Cryptography that no library keeps up |
| **Sockets and luggage go to a new process, and the old one stays only to encrypt** | |

A pooled session between two transactions was already only a socket and some bytes, so it leaves as the report that the shim would have made of it, and no new format describes its state.
An encrypted one reaches the new process as one end of a socket pair. At the next restart that end moves on like any socket, so there is never more than one extra hop.

The new process serves each session as it comes, so one long transaction holds up no other session. It accepts nobody until the last has come, so that no new session can draw an id that is on its way.
A new build that cannot start now leaves the old one serving.

Two races were found by reading. A `pg_terminate_backend` could be queued for a session as it left, and report success. The session now closes its queue and looks into it last, and a gateway that has an heir
says "no such session" when in doubt. And a process that stays for TLS would have kept a transaction that outlasts the 3 s, with its locks, so those are cut explicitly.

## What is left

- Only `tidemark restart` does this. Under systemd it would take `ExecReload` and a new `MAINPID`.
- The analytic endpoint's connections still end with their query node.
