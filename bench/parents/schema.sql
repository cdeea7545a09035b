-- Few parents with many children. Each child's foreign keys share a lock on its parents, from a
-- savepoint, while other transactions update them: the load that makes multixacts.

CREATE TABLE tenant (id integer PRIMARY KEY, name text NOT NULL);

CREATE TABLE account (
    id        integer PRIMARY KEY,
    tenant_id integer NOT NULL REFERENCES tenant,
    balance   bigint NOT NULL DEFAULT 0
);

CREATE TABLE entry (
    id         bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    tenant_id  integer NOT NULL REFERENCES tenant,
    account_id integer NOT NULL REFERENCES account,
    amount     integer NOT NULL
);
CREATE INDEX ON entry (account_id, id);

INSERT INTO tenant SELECT n, 'Tenant ' || n FROM generate_series(0, 3) n;
INSERT INTO account (id, tenant_id) SELECT n, n % 4 FROM generate_series(1, 20) n;
VACUUM ANALYZE tenant, account;
