-- Sessions that share locks on a few rows through foreign keys, which makes multixacts.
CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL);
CREATE TABLE entries (
    id bigserial PRIMARY KEY,
    account int REFERENCES accounts,
    witness int REFERENCES accounts,
    amount bigint NOT NULL
);
CREATE TABLE tallies (account int, slot int, count int, PRIMARY KEY (account, slot));
INSERT INTO accounts SELECT generate_series(0, 4), 0;

CREATE PROCEDURE deposit(times int) LANGUAGE plpgsql AS $$
DECLARE
    owner int;
    amount int;
BEGIN
    FOR time IN 1..times LOOP
        SELECT up_to(5), up_to(100) INTO owner, amount;
        INSERT INTO entries VALUES (DEFAULT, owner, up_to(5), amount);
        BEGIN
            UPDATE accounts SET balance = balance + 1000000 WHERE id = owner;
            RAISE division_by_zero;
        EXCEPTION WHEN division_by_zero THEN
            UPDATE accounts SET balance = balance + amount WHERE id = owner;
        END;
        INSERT INTO tallies VALUES (owner, up_to(500), 1)
            ON CONFLICT (account, slot) DO UPDATE SET count = tallies.count + 1;
        COMMIT;
    END LOOP;
END $$;

-- ROUND
CALL deposit(30);
SELECT pg_sleep(0.1);

-- CHECK
SELECT expect(balance = (SELECT coalesce(sum(amount), 0) FROM entries WHERE account = a.id), 'balances add up')
    FROM accounts a;
SELECT expect(count(*) = 5, 'each account has one version') FROM accounts;
SELECT expect(count(*) = (SELECT coalesce(sum(count), 0) FROM tallies), 'tallies add up') FROM entries;
