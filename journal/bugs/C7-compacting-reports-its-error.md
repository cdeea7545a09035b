# C7: `checkpoint --compact` dropped an error and waited for ever

**How it showed.** With a TOAST relation's skeleton lost, the command neither ended nor failed.

**Cause.** After one replica's failure the client waited for the other, which refuses for ever what only the uploader can do. It knew of one such question, and there are six.

**Fix.** `Question::is_for_the_uploader` says it of each, with no default for a new one.

**Test.** `pageservers/losses`: `compacting_fails_with_the_name_of_a_lost_toast_skeleton`.

**Cost.** None.

**Checked independently.** With every skeleton of a table and its TOAST relation lost, and the table changed since, the command failed at once with a skeleton's name.
So it did, after 3 s, when one replica had just been killed.
