# Spilled bytes are checked

**The bug.** A bit that flipped in a query node's spilled tail was served to analysts: wrong sums, a row twice,
a changed text, and once a panic inside Arrow. It showed every time that the fault harness wrote to the node's
open files. What DataFusion spills for sorts and aggregates had the same hole.

**Its cause.** Spilled tails were unnamed files, mapped into memory, with no checksum. The reasoning was that
a file with no name cannot change. That is true of other programs, and false of a disk: the kernel drops a clean
page and reads it again. Earlier tests damaged files by name, and these had none.

**Options.**

| | |
|---|---|
| Check the mapping when it is made | Any later page fault reads unchecked bytes |
| Check the mapping before each query | The page can still be dropped between the check and the use |
| Compress DataFusion's spills, for the codec's checksum | Arrow's writer asks for none, and tails stay unchecked |
| **Read into memory, and check what was read** | A copy and a CRC for each use |

**The choice.** One kind of file serves both (`spill.rs`): a series of pieces, whose checksums stay in memory.
DataFusion takes it as its store of temporary files. A tail has a piece for each column, so a query reads
only its own, and statistics in memory let it skip a part without reading any.

A query that meets damage fails with 58030. The first such failure of a tail's file makes the node drop all its
tails and fetch them again from its cut, so the next query is right. Only the first counts, or one open
transaction that kept reading a damaged file would keep the node from ever catching up.

**The cost.** A spilled column is copied and checked by each query that reads it. Rows' addresses now stay in
memory, 8 bytes each, since every step searches them. The crate's one mapping is gone.

`analytic/load.rs` damages both kinds of file.
