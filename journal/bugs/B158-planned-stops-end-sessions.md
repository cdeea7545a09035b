# B158: `restart` and `handover` ended sessions that they promise to keep

**Found by** independent testing of the gateway, in four ways. Each script is in `tests/bugs/clients`.

| Script | Cause | Fix |
|---|---|---|
| `restart_drops_idle_sessions_with_many_statements` | The old process stopped after 3 s, while sessions were still leaving | It goes on while they leave, for up to 30 s. The new one frees each session's message once it is read |
| `restart_cuts_sessions_that_wait_for_a_turn` | The old process tried to work its queue off | A request that waits goes to the new process with its session |
| `handover_ends_sessions_that_have_queued_long` | The wait for a turn counted as one for a primary | The 8 s count from the leader's last word that it is well |
| `idle_session_after_a_failed_copy_is_cut` | See [B186](B186-idle-after-a-pipeline.md) | The same |

At first they counted from any word of the leader's. One without a majority goes on claiming to lead for 5 s, so the error came after 13 s, which `without_a_majority_those_who_queue_for_a_turn_get_their_error_in_time_too` caught.

Sending each definition only once would shorten the first. It was not built, since it changes what the two processes say, and so would end all sessions at the upgrade.

**Cost.** Logins wait for as long as sessions move. A request that waits has one more timer.
