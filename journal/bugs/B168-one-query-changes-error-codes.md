# B168: one query changed everyone's error codes

**Found by** independent testing of analysts' sessions.

**How it showed.** After notices with 10,000 codes, a division by zero in the row store came as P0001.

**Cause.** A code was a string that lasts for ever, so the node kept a bounded set of them.

**Fix.** A code is five bytes. Only the labels of the metric of errors are bounded now.

**Test.** `tests/bugs/analysts/one_query_changes_everyones_error_codes.sh`, which fails at d792f16.
