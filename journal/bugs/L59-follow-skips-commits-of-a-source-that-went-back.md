# L59: `--follow` skipped the commits of a source that was put back

**How it showed.** Found by independent testing. The source's disk was put back from a snapshot, slot and all. The copy kept the undone `DELETE`, missed ten new rows, and was "0 B behind".

**Cause.** The stream was started at the copy's position, whether or not the source's WAL still led there.

**Fix.** It stops if the source's WAL ends before that position. Otherwise the stream starts at the slot, and must have a commit that ends exactly there. If another history has one by chance, the cutover's comparison still keeps writers out.

**Cost.** Each reader is sent up to 10 s of changes that it passes over.

**Test.** `a_source_that_was_put_back_stops_it_however_far_it_has_written_since`, and the finder's script.
