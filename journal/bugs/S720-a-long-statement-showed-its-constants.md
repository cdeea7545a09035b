# S720: a long statement showed its constants on the dashboard and in the log (mended)

**Who found it.** Independent testing of the clients.

**How it showed.** With 1,000 strings in an `IN` list, the dashboard and the log had the statement as it was written, with a password. With ten they did not.

**Cause.** The text was cut at 16 or 8 kB, mostly inside a string. It could then not be scanned, and `without_constants` gave back what it could not scan.

**Fix.** That function now makes the cut itself, and builds its answer from tokens alone, so no path returns the text. If the cut has opened a string, name or comment, the scanner's error quotes it, and what comes before is scanned. Any other text that fails is `(not shown)`.

Two more places had the mistake. A syntax error's message quotes the text from the fault on, which for an open quote is all the rest: the log now has that without constants. And the row store logged a statement that the node had given up (B777): its sessions now log only what is fatal, with no statement or context.
The first fix set `log_min_error_statement` there. Independent testing got round it by a role's stored value, and by a function's dynamic SQL in the context.

**Considered.** Scanning the whole text, and cutting afterwards. That runs when a statement ends, also one that has just run out of memory, and a text may have a gigabyte.

**What is left.** Other errors quote a bad value, as in `invalid input syntax for type integer: "x"`, and the log has those as PostgreSQL's does.

**Cost.** A second scan of at most 16 kB, for a statement that is cut inside a string.

**Tests.** `security/long_statement_shows_its_constants.sh`, `security/timed_out_query_is_logged_raw.sh`, and `no_cut_shows_a_constant` in the parser.
