SET TimeZone = 'UTC';
SELECT * FROM kinds ORDER BY id;
SELECT id, md5(by_pglz), md5(by_lz4), md5(plain) FROM long ORDER BY id;
SELECT * FROM ledger ORDER BY id;
SELECT * FROM ledger WHERE id = 1500;
SELECT * FROM parts ORDER BY id;
SELECT * FROM replaced ORDER BY id;
SELECT * FROM emptied ORDER BY id;
SELECT * FROM totals ORDER BY owner;
