# B55 and C39: an updated table falls ever further behind, and reads of its past get no reply

B55 is open. [C39](bug-C39-a-read-of-the-past-has-no-time-limit.md) has since been mended.

**How they showed.** The promise check on c7821d9, with `--seed 290603 --slow-store --small-disk --bulk 1000000 --only bulk_update --minutes 6`, at a load of 110 to 134 on 32 cores.

- B55 (P7): after each of the first six updates of a million rows, `latest` gave the table within 1.3 s. After the next four it took 20, 3, 38 and 59 s. 124 s after the eleventh it still failed with 57P03,
  "it is still taking in a large change". The run ends there, so it is not known when it would have recovered. The sixth and seventh updates were rolled back.
- C39 (P86): two reads of that table's past, one by position and one by time, had no reply after 120 s, and the check closed their connections. Others were answered, rightly, after up to 119.7 s.
  Reads of the past of other tables took up to 69 s. The bystander's commits and `latest` were served throughout (P42), and no answer was wrong.

**Traced so far,** from the history, the logs and the code.

- It is not what B39 showed: no read got 53200, and the query node never logged that its room was used up. The pageservers logged no wait for the bucket. No process crashed.
- The node was slow and not stuck: reads of the table's past that were sent 47 and 99 s after the eleventh update were answered, in 84 and 31 s.
- `Positions::load` puts a deadline on `latest` and `available` only. A read of the past waits for the laggard's leap and then makes a leap of its own (`View::load_laggard`), with no limit.
  That would explain C39, though no stack was taken. A deadline there would turn it into an error, and would not mend B55.
- A guess at B55: each past position makes its own leap over up to a million changed rows, and these compete with the laggard's for pages that a disk of 64 MB must fetch from the slow store.
- **The fixes of B38 and B39 are not ruled out as its cause.** Before them, b7f1eee got through twelve updates in 3.2 minutes on this seed, at a load of 68 to 99. With them, b83a3fc got through nine, and so did this run.
  The builds were not compared at one load.

**Script.** `promises/updated_table_falls_ever_further_behind` is a shorter likeness of that run. **It does not show either bug yet**: in its one run, on c7821d9 at a load of about 90, it passed. Its 40 s allowed five updates, and the trouble had begun with the seventh.
A script in `open` has 180 s in all. The command above is the only case that has shown them.
