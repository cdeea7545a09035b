# B38: a bystander's `latest` was refused beside large updates in a row (open)

**How it showed.** The promise check on b7f1eee, seed 290603, with a slow store, small disks and updates of a million rows, at a load of about 100. One read of another table was refused
after 5 s. The same shape had held on 22a2756 and af4d9c3, on other seeds. `promises/updates_in_a_row_outrun_a_slow_store` passed both of its tries, so it does not show the bug yet.

**Cause.** Not traced. It looks like what is left of [B1](bug-B1-a-bystander-on-a-small-disk.md), and may have come with a later fix. No fix was attempted.

**Perhaps the same.** The defect script `bulk_update_stalls_latest` allows a bystander 1,000 ms. At a load of about 100 it failed on b7f1eee, with 1,043 ms. It was then run three times on each of two
builds side by side, at a load of 50 to 125. The slowest reads took 590, 555 and 1,704 ms on a6a0212, and 3,086, 1,170 and 552 ms on b7f1eee. That does not tell the machine from a regression.
