-- Kestrel's writes in their shares, made within the server, so that a small machine can write the WAL of the peak.
-- For scripts/bench-stream: pgbench -n -c 8 -t 1 with "CALL write_at(5000, 20)" makes 40,000 a second for 20 s.
CREATE OR REPLACE PROCEDURE write_at(rate integer, seconds integer) LANGUAGE plpgsql AS $$
DECLARE
    began timestamptz := clock_timestamp();
    chosen integer; kind smallint; size integer; draw float8;
BEGIN
    FOR n IN 1..rate * seconds LOOP
        chosen := floor(20 * 2501 ^ random()) - 19; kind := 1 + n % 4; size := 1 + floor(random() * 4); draw := random();
        IF draw < 0.5 THEN
            WITH space AS (UPDATE sailing SET booked_teu = booked_teu + size WHERE id = chosen RETURNING id)
            INSERT INTO booking (sailing_id, customer_id, equipment, teu, amount)
            SELECT space.id, 1 + floor(random() * 100000), equipment, size, amount * size
            FROM space JOIN price ON sailing_id = space.id AND equipment = kind;
        ELSIF draw < 0.9 THEN
            UPDATE price SET amount = 500 + draw * 4500, revision = revision + 1, updated_at = now()
            WHERE sailing_id = chosen AND equipment = kind;
        ELSE
            chosen := 1 + floor(random() * 200000);
            WITH changed AS (
                UPDATE booking
                SET status = CASE status WHEN 'booked' THEN 'cancelled' ELSE 'booked' END,
                    cancelled_at = CASE status WHEN 'booked' THEN now() END
                WHERE id = chosen RETURNING sailing_id, CASE status WHEN 'booked' THEN teu ELSE -teu END AS teu
            )
            UPDATE sailing SET booked_teu = booked_teu + changed.teu FROM changed WHERE id = changed.sailing_id;
        END IF;
        COMMIT;
        IF n % 20 = 0 THEN
            PERFORM pg_sleep(n::float8 / rate - extract(epoch FROM clock_timestamp() - began));
        END IF;
    END LOOP;
END $$;
