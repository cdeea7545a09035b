# B753: a spare with a full disk kept a sound one out

**Found by** independent testing of the log.

**How it showed.** The first of two spares had 5 MB left. `status` called it ready, it was chosen, and it stayed at 0/0 for ever.

**Cause.** Only silence counted as being away, and no other spare is taken while one is joining.

**Fix.** A spare with no room is not chosen, and `status` calls it `full`. A joiner whose log is behind and does not grow counts as away, whatever the reason, so the next spare replaces it. `status` shows a voting spare's own problems.

**Cost.** A safekeeper that an operator adds, and that stands still for `replace_after`, is replaced by a spare too, as a silent one was.

**Tests.** `tests/regress/log/stuck_spare_keeps_the_next_out.sh`, and the quorum's scenario `spare_that_answers_and_gets_no_log_gives_way_to_the_next`.
