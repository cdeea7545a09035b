# W133: a sequence's value that `pageinspect` had shown came again

**Found by** independent testing of what the documents admitted.

**How it showed.** One session drew 1 and had no reply yet. A superuser saw that in the sequence's raw page. After the leader was killed, 1 was drawn again.

**Cause.** A reply waited for all of the log only if its session had used a sequence through the functions made for that.

**Fix.** It also waits if a superuser has run any extension's C function. Naming `get_raw_page` alone would miss an alias, and the next extension of that kind.

**Cost.** Such a superuser's reply waits for other sessions' unwritten log. Not measured.

**Remains,** by reading. An extension that shows raw pages to other roles is not covered. `pageinspect` refuses them.

**Test.** `tests/bugs/answers/sequence_seen_by_pageinspect_goes_back.sh` fails on 2422e60, and passes now.
