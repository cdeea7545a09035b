# B39: large updates in a row used up a query node's memory for changed rows (open)

**How it showed.** In the run that showed [B38](bug-B38-a-bystander-beside-updates-in-a-row.md), two reads of the updated table waited 27 and 30 s, and failed with 53200. No answer was wrong.
The same script does not show it yet.

**Cause.** Not traced, and no fix was attempted.
