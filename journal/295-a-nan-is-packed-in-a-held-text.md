# 295: A NaN with a sign is packed in a held text

**Problem.** Composites, ranges and geometric values are held as their text, where every NaN is `NaN`. Two scripts showed a binary result without its sign ([W135](bugs/W135-four-small-wrong-answers.md)).
On x86, `'Infinity' - 'Infinity'` makes such a NaN.

| Option | Verdict |
|---|---|
| Withhold the value, and refuse whoever reads it ([272](272-sizes-and-nans-that-are-not-known.md)) | It broke `verify`, and text results that were right |
| The same, with a flag from the statement to the scan | Designed, not built. A cursor's format is known only at each fetch, and kept totals and other nodes' shares need the flag too. It does nothing for `ROW(x)::reading`, which the engine makes itself |
| Spell it `-NaN` | No room for a payload, and other engines would silently get a text that PostgreSQL never prints |
| **Pack that one part** | Built |

A held text already had a form for a part that would not read back: a zero byte, and the value in hexadecimal. It missed NaNs only because `Value`'s `==` takes all NaNs for one.
Now such a float is packed, in a composite, a range, a geometric value and a composite that a query builds. Nothing is refused, no scan has changed, and `verify` passes.

**Wrong guess.** Entry 272 took "another form" for a new format of every such column. Only the value that has such a NaN changes.

**The same mistake elsewhere.**

- The lake gave a packed part to other engines as it was, zero byte and all. Such a value now overflows, as an infinite date does, so its column is renamed while the row lives.
- A temporary table went to the row store as text, where even a plain float lost its sign. `-NaN` is now spelled out, and any other such value is refused. A parameter goes in binary.

**An earlier release's files** have the bare text. Tried with two tables of 5,000 rows from e56d42f9: both open, `verify` passes, and the sign is still missing. The next image of such a stripe finds
that it differs from the lake, and has the table written anew, which fails that one `checkpoint --compact`. `VACUUM FULL` mends it at once. The row store is still preferred for such a binary result, for those files' sake.
