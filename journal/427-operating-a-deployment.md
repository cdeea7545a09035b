# Restarting and watching a deployment

## The problem

A trial of three zones found that every change took a restart of each node by hand, in an order that the manual gave in 70 words. `status` advised `tidemark node start`, which a deployment refuses.
With every gateway and query node stopped, the alerts raised only tickets. After a planned stop of a query node, `DROP COLUMN` took 66 s. The dashboard was 8,300 pixels long, and showed no queries.

## Decisions

| Question | Taken | Not taken, and why |
|---|---|---|
| How a command restarts a node elsewhere | It asks that process to end, and waits until another answers. The order and the waits are those of `restart`, in the same code | SSH: the manual leaves copying to the user's own tools. An `exec` in place: it would keep the old unit and environment, and the old process's children |
| Who may ask | Whoever has the cluster's secret. The same holds for the list of statements | `admin_token`, as first built: Prometheus has it |
| How a lease is returned | The node stops renewing, drops the lease, and names its process to the leader | By its name: a word that came late would end the lease of the node's next process |
| The time of the last backup | A field in `epochs/backups`, written once a backup is complete. The first shard's pageservers export it | The receipt's time: that is written before the copying, so a backup that always fails would look fresh. A node's memory: a restart would forget it |
| No commits | None for two minutes, after an hour with one a second | Any two minutes without: an idle cluster would page |
| PostGIS and pgvector on the packaged 18 | One `micromamba install` into its directory | In the package: every cluster would carry GDAL and PROJ |

A gateway under a service manager cannot give its sessions to an heir, so they end between two transactions, and clients go on to the next gateway.
A leader that is elected while a query node is down still assumes that it has a lease.

`restart` first refused a deployment with a `store-1`, since it looked for that node's directory on the operator's machine.
Once, in a debug build at a load of 100, it refused because `store-1` was down, though nothing had stopped it. By reading, a status had one second to arrive. A deployment's silent nodes are now asked again, for ten.

## What was seen

The trial had 14 nodes on PostgreSQL 18, in three network namespaces, at a load of 120. A loop stood in for systemd, and files were copied in place of `install`.

| | |
|---|---|
| `deploy restart`, beside a client that logs in for each row and names all gateways | 26 s. All 63 rows were acknowledged and there. The longest gap was 2.1 s |
| `DROP COLUMN` and `REVOKE`, a second after a query node's SIGTERM | 1.0 s together, against 66 s |
| Every gateway and query node stopped | Prometheus 2.42 raised both pages within 70 s |
| PostGIS 3.6.3 and pgvector 0.8.1, by the manual's command | Both answered on both endpoints |

The alerts for no commits and an old backup fired only in `promtool`'s tests. The backup's time did reach Prometheus.
