# L44: `down` went by edited addresses

**Found** by independent testing of the operator's commands, with S19 and B104. Each has a script that failed before its fix.

With addresses in `cluster.toml` edited for the next start, `down` could not reach the primary, took it for stopped, and discarded its unlogged rows.
[L29's fix](L29-a-slip-in-the-file-spoils-down.md) had mended two samples: a file that does not parse, and another secret. The first fix went by the
file of the node that was started last. Its independent check broke that by restarting a safekeeper after the edit. Now each primary is asked by its own file.

## Found with it

- **S19.** Leases on roles were kept by a query node's name, which two processes have while it is being moved. One confirmed a `REVOKE` for both. Each address now has
  its own lease. An id for each process would have held up `REVOKE` for a minute after every restart. **Left:** a new term assumes only one lease for each name that its own file has.
  Closing that would take a minute's wait after every failover, or the holders in the log.
- **B104.** A dry run starts the safekeepers that are left, which withdraws the note of a clean stop. It now puts the note back, under the lock.
