# B131: `import --follow` barely gains on scattered writes

**Open. Found by** the measurement in [238](../238-moving-ten-gigabytes.md), which has the numbers and what to try.

**How it showed.** With 8.6 GB under 5,000 writes a second, the copy was over 3 GB of WAL behind at first, and over 2 GB after 430 s.

**Likely cause.** One session applies the changes, and waits in turn for each page that the primary's cache lacks. No fix was built.

**No expected failure.** It is a rate, and took ten minutes on an idle machine to show. At 641 MB with a cache of 300 MB the copy caught up in 20 s.
A short script would have to compare two rates, which beside other tests measures the machine. `scripts/bench-move BIN 670` is the run that showed it.
