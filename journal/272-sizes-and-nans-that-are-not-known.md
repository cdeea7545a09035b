# 272: An unknown size is refused, and withholding a NaN waits for `verify`

**Problem.** A list of sizes had null for an unlogged table. And composites, ranges and geometric values are held as their text, in which every NaN is `NaN`. So in binary one loses its sign,
where the row store cannot send it or once it is taken out of the value ([W135](bugs/W135-four-small-wrong-answers.md)).

**Sizes are mended.** No position has the size of an unlogged table, so it is refused in a list too. That removes the code which told a plain list from a sum, and costs a bare `\dt+` in a database with such a table.
`query/sum_of_sizes_lacks_an_unlogged_table` demanded the list with its null. It now demands PostgreSQL's answer or 0A000, and an answer where the table is left out.

**The NaN stayed open,** until [295](295-a-nan-is-packed-in-a-held-text.md).

| Option | Verdict |
|---|---|
| Refuse a NaN as it is sent in binary | Built twice, and undone twice ([B234](bugs/B234-an-ordinary-nan-was-refused.md)). By then an ordinary NaN looks the same, and one that was taken out is a plain float |
| Hold such columns in another form | Not built. A new format of every such column, for one bit |
| Withhold the value as it is decoded, and refuse the query that reads it | Built ([the patch](272-withheld-nans.patch)), and not kept as it is |

With the patch both open scripts pass. Its own script finds the right bits in ten forms, in the tail and in the lake, and ordinary NaNs stay with the engine. But the guess that only that value pays was wrong:

- **`verify` fails for the whole table**, and `import` ends with `verify`. It reads with the fallback off, so that it does not compare rows with rows. On x86, `'Infinity' - 'Infinity'` is enough to make such a NaN.
- By reading: a text result, which is right today, fails with 0A000 if the value comes after rows have been sent.
- By reading: a lake of an earlier release has the text, and so differs from its pages until `checkpoint --compact` has written the table anew.

**What it needs.** The scan must give the value's text to a statement that cannot show the bits, as `verify`'s cannot, and refuse only the others. That takes a flag from the statement to the scan, also in other nodes' shares, and a step in the upgrade.
