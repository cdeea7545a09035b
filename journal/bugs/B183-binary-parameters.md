# B183: some binary parameters are refused

**Found by** independent testing of the drivers, at 2422e60.

**How it showed.** asyncpg gets 0A000 for a parameter of a range, address, `money` or composite type.

**Cause, by reading.** Bind fails to decode it, before anything can fall back.

**Fix.** A parameter that the engine cannot read is kept as it came, and the row store answers. That covers every type, where a reader for each would have left some out.

**Cost.** Such statements run on one core.

**Test.** `tests/bugs/drivers/binary_ranges_and_addresses_are_refused_as_parameters.sh`, which fails at d792f16.
