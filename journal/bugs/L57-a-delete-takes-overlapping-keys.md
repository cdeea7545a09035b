# L57: one followed `DELETE` removed every row whose key overlapped

**How it showed.** Found by independent testing of the import, on 18, with `PRIMARY KEY (range, range WITHOUT OVERLAPS)`. Of three rows the source kept two, and the copy none.

**Cause.** Strategy 3 was taken for equality. In GiST it is overlap. And a change only had to find some row, which is also why W91 was silent.

**Fix.** Such a key is compared by its constraint's own operators, under which no two rows match. Every change must now touch exactly one row, or following stops and names the table.

**Cost.** None known.

**Test.** The finder's `follow_deletes_rows_whose_keys_overlap.sh`.
