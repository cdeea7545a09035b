# W140: a long name in search_path read another schema's table

Found by independent testing of the drivers.

With a schema's name of over 63 bytes in `search_path`, the engine read `public`'s table, and the row store the schema's.
PostgreSQL cuts each name of the list to 63 bytes, as it did in `CREATE SCHEMA`. The query node did not, and now does, at a character's boundary. It costs nothing.
The names of prepared statements are still not cut.

**Test.** `analytic fallback::both_stores_cut_a_long_name_in_the_search_path`, which fails at 2422e60.
