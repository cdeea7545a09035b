# B5: databases that were copied and dropped stopped all deletion

**How it showed.** A template of 50 tables was copied every 3 s, and each copy dropped 30 s later. The oldest position never moved again.

**Cause.** The oldest position passes a copy only when all its stripes have images. Its tables waited for images as rows, six to a cut, and were dropped first.

**Fix.** A copied stripe with no image is imaged as pages at once, table or not. If it lives on, it is imaged as rows in its turn.

**Test.** `pageservers/bounds`: `copies_that_come_and_go_do_not_stop_retention`.

**Cost**, not measured. The tables of a copy that lasts are written twice, and the bucket has both for one retention.
