-- A prepared transaction is left open from each round to the next, so failovers inherit one.
CREATE TABLE reservations (round int, seat int, PRIMARY KEY (round, seat));
CREATE TABLE promised (round int PRIMARY KEY);

-- ROUND
SELECT format('%s PREPARED %L', CASE WHEN round IS NULL THEN 'ROLLBACK' ELSE 'COMMIT' END, gid)
    FROM pg_prepared_xacts LEFT JOIN promised ON gid = 'reserve ' || round
    WHERE gid LIKE 'reserve %' \gexec
SELECT coalesce(max(round), 0) + 1 AS next, 'reserve ' || coalesce(max(round), 0) + 1 AS gid FROM promised \gset
BEGIN;
INSERT INTO reservations SELECT :next, generate_series(1, 10);
SAVEPOINT more;
INSERT INTO reservations SELECT :next, generate_series(11, 20);
SELECT FROM accounts FOR KEY SHARE;
PREPARE TRANSACTION :'gid';
INSERT INTO promised SELECT :next WHERE :round % 4 > 0;
SELECT pg_sleep(0.2);

-- CHECK
SELECT expect(
    (SELECT count(*) FROM reservations r WHERE r.round = promised.round) = CASE WHEN gid IS NULL THEN 20 ELSE 0 END,
    'a promise is either kept or still prepared'
) FROM promised LEFT JOIN pg_prepared_xacts ON gid = 'reserve ' || round;
SELECT expect(count(*) = 0, 'nothing else is reserved') FROM reservations WHERE round NOT IN (TABLE promised);
