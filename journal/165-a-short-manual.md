# A short manual, with the rare cases beside the code

**The problem.** The manual had 41,700 words. A quarter was a diary of runs under faults, and a fifth listed limits in the code's own words. It had no glossary and no reference.
Each bug's fix had added its remainder, so the few differences that every user meets lay among hundreds that almost none does.

| Option | Why not, or why |
|---|---|
| Shorten every sentence | The worst passages were those that had been shortened most |
| Delete the rare cases | They are true, and whoever meets one needs it. Some are what a test is held to |
| One appendix | No change to a crate would remind its author of it |
| **A `LIMITS.md` in each crate, linked from the page** | It lies where the change that outdates it is made |

The manual came to about 14,000 words, of which 2,000 are generated. **Most of that gain is moving, not cutting**: about 11,000 words went to the crates, nearly unchanged and as hard to read as before,
3,000 to `tests/README.md`, and 15,000 here.

The commands come from their parser, and the settings from the primary's constants and a running cluster. A test fails when a page differs. The analytic endpoint's settings have no descriptions in the code, so those are written out, and only their names are checked.

**Checked independently**, by a model that had not seen the code. It explained each page back and ran four recipes, of which three failed or misled as written:
`pg_dump --table` into the live table doubled its rows, an `up` after a failed `restore` made an empty cluster, and the check of a backup lacked `--into`.
Reading had shown none of these. The corrected text was not read back again, and no test runs the recipes.
