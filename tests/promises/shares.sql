-- What `--shares` adds. The roles `side_0` and `side_1` see every second lane, but for the one that their session hides.
CREATE ROLE side_0 LOGIN PASSWORD 'side';
CREATE ROLE side_1 LOGIN PASSWORD 'side';
DO $$ DECLARE t text; lane text; BEGIN FOREACH t IN ARRAY '{lane, entry, slot, queue}'::text[] LOOP
  lane := CASE t WHEN 'lane' THEN 'id' ELSE 'lane' END;
  EXECUTE format($f$ALTER TABLE %1$s ENABLE ROW LEVEL SECURITY; GRANT SELECT ON %1$s TO side_0, side_1;
    CREATE POLICY side ON %1$s USING ('side_' || %2$s %% 2 = current_user);
    CREATE POLICY hidden ON %1$s AS RESTRICTIVE USING (%2$s <> current_setting('app.hidden')::int)$f$, t, lane);
END LOOP; END $$;

-- Its rows never change, and its policy does.
CREATE TABLE secret AS SELECT generate_series(1, 5000) AS id;
ALTER TABLE secret ENABLE ROW LEVEL SECURITY;
CREATE POLICY today ON secret USING (true);
GRANT SELECT ON secret TO side_0;

-- Only the row store can call it.
CREATE FUNCTION positive(n bigint) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN n > 0; END';
