# B755: moved and removed nodes carried on

**Found by** independent testing of a deployment over time.

| How it showed | Fix | Test, in `tests/regress` |
|---|---|---|
| A removed primary was elected, and took writes from a role that had been shut out since | It gets no vote, as in C730 | `primary/removed_primary_leads.sh` |
| A moved spare's old process took a shard, and then the uploads | It takes no shard, and no moved or removed pageserver claims the uploads | `pageserver/old_spare_takes_the_uploads.sh` |
| A safekeeper that kept its name on another machine stayed at 0/0 | `deploy prepare` refuses that while the cluster runs, and says to use a new name, as the manual does | `log/moved_safekeeper_never_catches_up.sh` |

**Cause.** Each node believed its own file. See [the numbered layout](../800-one-numbered-layout.md).

**A wrong first thought.** Refusing every move of a safekeeper would break a restore onto new machines, which keeps the names. Following the new address at once could take a majority away with one `install`.

**Cost.** `prepare` asks the safekeepers when one of them moves.
