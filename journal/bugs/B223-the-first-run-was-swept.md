# B223: a sweep deleted the beginning of the first segment

**Found by** the test of stock recovery, on a very busy machine.

**How it showed.** The archive lacked its first segment, though nothing had expired.

**Cause.** If the first upload comes before the first election, the genesis's log is a run of its own. That ends at the oldest position, so a sweep deleted it after two minutes.
An election now waits for a reading of the bucket (L62), which probably made that order more common. d792f16 has the bug too.

**Fix.** A run from a segment's start to exactly the oldest position stays until that position moves.

**Test.** `tests/bugs/again/sweep_takes_the_first_segments_beginning.sh`, which fails on d792f16.
