# B313: a load rested while it held a table's extension lock

**How it showed.** By reading, and then in 80 of 183 sightings of a resting load, with six sessions on one table. Every other writer that needed a new page there waited too, for up to 400 ms.

**Cause.** A bulk writer rests where PostgreSQL processes interrupts, since it holds no lightweight lock there. But that lock is a heavy one, and 15 processes interrupts under it when it adds pages for those who wait.
Pacing by lag met that place by chance. A load that [interrupts itself](../352-bulk-work-gives-way.md) as it extends meets it first.

**Fix.** A process that holds or waits for such a lock does not rest. It does at its next interrupt.

**Test.** `primary/bulk_writer_rests_under_the_extension_lock.sh`, seen to fail before.
