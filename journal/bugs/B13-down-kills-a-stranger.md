# B13: `down` killed a stranger's process

**How it showed.** `python3 server.py --config DIR/config/x` was killed.

**Cause.** A node was known by its third and fourth arguments alone.

**Fix.** Its first argument must be a role too, and either its program's name begins with `tidemark` or it has `--own-session`.

**Test.** `operating/authority`: `down_leaves_a_program_that_only_looks_like_a_node`.

**Cost.** A node that is started by hand from a program of another name is not found.
