# B75: a refusal waits for the past

A promise check found it. No answer was wrong, and nothing was lost.

**How it showed.** Seed 330201 with `--harsh --wide --old-disks 1 --retention 10 --minutes 7`, on 21f1ecf, broke P30 in one of 72 checks. A read at a past position was refused with 57P03 after 17.9 s, where `max_wait` is 5 s.
Both pageservers were away, and a primary was cut off and then killed. Six other reads of that position waited until the pageservers were back, and were answered.

**Cause.** `reading` in `crates/olap/query/src/session/queries.rs` does two things at once. It opens the position, for which the past has a minute. For an ordinary role it also asks for the latest position, to know its rights, and that has `max_wait`.
`join!` waits for both. So a statement whose rights could not be confirmed goes on waiting for a position that it will not read.

**Script.** `promises/refusal_waits_for_the_past` pauses the safekeepers, and the pageservers for 15 s, with a `max_wait` of 1 s. The refusal came after 15 s, on a6a0212 too.
With `CONTROL=1`, which leaves the pageservers running, it came after 1.0 s. Each was run once.

**Fix.** It ends at the first error. The position is asked first, so its error is the one that is given if both fail together.
