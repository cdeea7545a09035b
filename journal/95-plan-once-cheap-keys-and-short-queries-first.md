# 95: Planning once, cheap keys, and short queries first

Smaller changes beside [the kept totals](94-totals-that-are-kept-of-each-file.md), which has the table and its method. With totals off, together they took the mix from 2.6 cores (2.57 to 2.82) to 2.05 (2.02 and 2.07; 2.95 on a starved host).
They were built and measured together, so a change's own gain is known only where one query isolates it.

| Change | Problem | Own gain |
|---|---|---|
| **Resolve, wait, plan** | A statement was bound and planned up to four times: to find lagging tables, after moving, after loading, and to choose its threads. Now a table's rows are attached after its name is resolved, and lowering counts the rows to read. Only a move to another position resolves again | One plan less for a query of over 512,000 rows, 2 to 4 ms by an earlier profile. Below this benchmark's noise |
| **`date_trunc` remembers the day** | It parsed its unit and did calendar arithmetic for each row | `revenue_by_week`, which alone uses it: 802 to 868 ms, and then 528 and 619 |
| **Sparse rows are picked in one step** | A filter or a copy ran once for each batch of 8,192, however few rows were left | With the first change, `demand_now`'s median went from 16 or 17 ms to 13 |
| **Cheap group keys** (`sql/src/totals/groups.rs`) | The hash table is asked for each row. Now integers in a narrow range go by an array, and other keys are asked once in each batch | Not measured by itself |

Cheap keys serve only kept totals so far. DataFusion has no place to put another table of groups, so a first run needs a partial aggregate of our own, which can use `Groups` as it is.

## Short queries first

**The problem.** Shares go by role, and analysts have one role. Beside 40 long joins of a small table, `demand_now` took 5.7 s: each join looked small, and held a small turn for 2 s.
Beside 40 audits, `revenue_by_week` took 9.7 s, at the end of a queue in the order of arrival.

- A role's queue is ordered by arrival plus 250 ns for each row to be read, and at most 30 s. That is shortest first with ageing, and needs no timer.
- A small query is long after 50 ms of *CPU*. By the clock, a burst of 300 would make them all long.
- Its tasks move with it. They used to stay on the small lane's threads. Every task is already wrapped to charge its memory, and a wrapped future can be spawned again elsewhere.
- Having a long query wait for a large turn was rejected: four endless queries would then stop every one of 60 ms. It keeps running. So that a flood cannot all be running at once, only eight for each small turn may leave early. The others keep their turns for 2 s, as before.

The order and the move each have a test. **The two loads above have not been run again.**
