# The first copy goes table by table, and can be resumed

**This is not on main.** [The patch](414-the-first-copy-table-by-table.patch) also has the move in `status` and the alerts, and the check of room to sort. Its own script of kills passes.
Only 26 of the import's other scripts were run on it, `follow_stops_at_a_large_value` failed once for an unknown cause, and it has not been checked independently.

**The problem.** By estimate 12 TB take days. One snapshot had to last for all the rows, any interruption lost everything, and one index's sort needed more disk than the primary has.

| Without one snapshot | Verdict |
|---|---|
| Each range of pages in a snapshot of its own, and a replay that overwrites | An update moves a row between ranges, so it is copied twice or never. An unchanged long value is not in the stream to mend that |
| Each range of keys in its own, while following | The only way to split one huge table, and to let the slot move meanwhile. It needs the key's index from the start, and a rule for a key that changes. **Not built** |
| **Groups of tables, each in its own snapshot. Following passes over the transactions that a table's snapshot shows** | Chosen. It works for tables with no key too |

Tables of different moments break foreign keys. So the draft catches up first, then gets those, and only then its name. The keys of the changes that are passed over are recorded all the same, so a mistake there fails the comparison.

A later command finds the draft by its slot's name, and learns which indexes it has from a dump of it. It starts over if the source's schema has changed.
A plain `import` promises one moment and has no slot, so it keeps its one snapshot.

**What is left.** Kestrel's bookings are one table, and so one snapshot. The slot holds the WAL of the whole first copy, and reading back starts over if it is interrupted.

| A sort that does not fit | Verdict |
|---|---|
| Refuse before the first row | The operator can do little about it |
| **Make that index before the rows, and say so** | Chosen. [350](350-a-loader-that-commits-and-freezes.md) measured about twice the CPU for a load with its indexes in place |

**Binary.** 350 kept text, since binary forms differ between versions. Those of the common types do not, so a table of only such columns is copied and read back in binary. `interval` is left out: its largest value is infinite from 17 on.
Later comparisons stay in text, which is what the stream has: a NaN's sign would differ. The gain was not measured.

## Status

The command may run anywhere, and the alerts come from the nodes. A file would not outlive a failover, and asking each database every few seconds would burden every cluster.
So the command keeps a note in a shared catalog, and calls the leader. That asks once as it starts, when it is called, and every two seconds while there is a note.
The first version touched a file in the data directory instead, and had forgotten that the cluster refuses `COPY` to a file.
