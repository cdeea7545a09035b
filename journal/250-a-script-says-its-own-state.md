# A bug's script says its own state

**The problem.** 834 scripts were in 48 folders, named for the review that had found them: `again`, `leads`, `admitted`. A script's state was in four places: a row of one of two
Markdown tables, a star in that row, the file `open`, and the README. The runner searched the Markdown to choose what CI ran, so a new script ran only if someone added a row of the right shape.
Every fix edited the same lists. And 23 of CI's 404 cases needed an earlier release or Spark, were left out, and counted as successes.

| Option | Why not |
|---|---|
| One manifest | Everyone still edits one file, and a script that is not in it is silently never run |
| The state in the folder, `open/` and `mended/` | A fix moves the script, and breaks its neighbours' paths and the journal's |
| Rewriting the scripts as Rust tests | They were written independently of the code. A rewrite would need checking again, one by one |
| **Lines in the head, and ten folders by component** | Chosen. With no head at all, a script runs in CI and must pass |

**How the move was checked.** The old runner's lists and the new one's were compared, with each case's expectation, race, release and need of Spark: 404 cases of 388 scripts, and no difference.
The bodies were compared word by word, and differ only in paths to shared files. The components were chosen by a script's name, so some are arguable.
The tables are now the journal's, at [47bbd8f](bugs-found-at-47bbd8f.md), [a6a0212](bugs-found-at-a6a0212.md) and [2422e60](bugs-found-at-2422e60.md). Older entries give the old folders. The names are the same, but for `first_answers_differ`.

**What it found.**

- `field_added_again_reopens_the_dropped_one`, which CI ran for S31, sourced a file that was not in its folder. The shell went on, each check was an unknown command, and it exited 0. With the right path it checks, and passes.
  Lint now refuses a path that leads nowhere.
- `first_answers_differ`, which CI does not run, failed at e56d42f9. Both endpoints gave the same row, but it compared the notice that the row store had answered too. It now sets `client_min_messages = warning`.
  Rows, errors and warnings are compared as before. The other scripts outside CI were not run, so more may be stale.

**Left out is no pass.** The runner exits 1 for it. CI names and counts those scripts apart, and does not fail for them, since building five earlier releases would take longer than all the rest.
