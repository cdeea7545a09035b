# B183: some binary parameters are refused

**Found by** independent testing of the drivers, at 2422e60.

**How it showed.** asyncpg gets 0A000 for a parameter of a range, address, `money` or composite type.

**Cause, by reading.** Bind fails to decode it, before anything can fall back.

**Open.** No fix has been tried. One to try: decode them, or hand the bytes to the row store.

**Test.** `tests/bugs/drivers/binary_ranges_and_addresses_are_refused_as_parameters.sh`, expected to fail.
