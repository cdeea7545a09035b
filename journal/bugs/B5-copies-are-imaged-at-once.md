# B5: databases that were copied and dropped stopped all deletion

**How it showed.** A template of 50 tables was copied every 3 s, and each copy dropped 30 s later. The oldest position never moved again.

**Cause.** The oldest position passes a copy only when all its stripes have images. Its tables waited for images as rows, six to a cut, and were dropped first.

**Fix.** A copied stripe with no image is imaged as pages at once, table or not. If it lives on, it is imaged as rows in its turn.

**Test.** `pageservers/bounds`: `copies_that_come_and_go_do_not_stop_retention`.

**Cost**, not measured. The tables of a copy that lasts are written twice, and the bucket has both for one retention.

**Checked independently**, the test alone. It gives up after its 120 s on a6a0212, and passed four times in 42 to 69 s, setup included, under a load of over 100. It waits for conditions only.
Each round of 10 s is a new chance to expire, and a copy is imaged for a position at which it lived even if it has been dropped since, so no race with the drop decides it.
