# C56: a mistyped address or a used name was taken, and a removed safekeeper was revived

**Found by** independent testing of changes to the layout.

| How it showed | Cause | Fix |
|---|---|---|
| `replace` took a wrong address, and most nodes never reached the newcomer | The check went to the address in the file | It goes to the one that was typed |
| A used name at a new address left `replace` waiting | Running nodes keep a name's address | `deploy prepare` remembers the safekeepers that have left the layout, and refuses |
| `remove` of that newcomer was refused | It would have left two | It keeps the member that was to be replaced. This has no test |
| `node start` revived a deleted safekeeper | It read the members before it had the lock | It reads them again |

**Wrong guess.** That the marks tell a used name. By reading, a new safekeeper gets one as soon as it runs, before it is added.

**Tests.** In `tests/bugs/layout`: `mistyped_safekeeper_is_taken.sh`, `used_name_of_a_safekeeper_is_taken.sh` and `node_start_revives_a_removed_safekeeper.sh`.

**Names that `deploy prepare` does not remember.** The harm is a running node whose file has the name at another address. So the command now asks each node for its file's members, on a new route, and refuses if the newcomer does not answer at such an address.
A node of an earlier release cannot be asked, but its restart gives it the new file. `name_used_under_an_earlier_release_is_taken.sh` fails at 1669b5b.
