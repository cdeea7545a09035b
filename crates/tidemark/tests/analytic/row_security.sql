-- Policies, roles and barrier views, for `Twins::play` as ann. The engine itself must answer.
SELECT count(*) FROM doc
!CREATE POLICY own ON doc USING (tenant = current_setting('app.tenant')::int)
SET app.tenant = 2
SELECT count(*), sum(amount), min(tenant), max(tenant) FROM doc
!CREATE POLICY big ON doc AS RESTRICTIVE FOR SELECT TO staff USING (amount > 50)
!CREATE POLICY audit ON doc TO auditor USING (n % 100 = 0); CREATE POLICY writes ON doc FOR UPDATE USING (true)
!CREATE POLICY checks ON doc WITH CHECK (true)
PREPARE counted AS SELECT tenant, count(*) FROM doc GROUP BY 1
EXECUTE counted; EXECUTE counted; EXECUTE counted
SET app.tenant = 1
EXECUTE counted; EXECUTE counted; EXECUTE counted
-- SET ROLE
SET ROLE auditor
SET ROLE nobody
!GRANT auditor TO gate
SET ROLE auditor
SELECT current_user, session_user, current_role, current_setting('role'), count(*) FROM doc
EXECUTE counted
SELECT note FROM doc
SELECT amount FROM doc WHERE tenant = 1
SELECT sum(amount) FROM doc
RESET ALL; SET app.tenant = 1; SHOW role
BEGIN; SET LOCAL ROLE staff; SAVEPOINT s; SET ROLE NONE; SELECT current_user; ROLLBACK TO s; SELECT current_user; COMMIT
SELECT current_user
SET SESSION AUTHORIZATION DEFAULT; SELECT current_user; SET ROLE staff
BEGIN; SET LOCAL SESSION AUTHORIZATION ann; SELECT current_user; COMMIT; SELECT current_user
SELECT set_config('role', 'staff', false)
SELECT set_config('role', 'postgres', false)
!GRANT root TO ann
SET ROLE root; SHOW is_superuser; SELECT count(*) FROM doc
RESET ROLE; SHOW is_superuser; SELECT count(*) FROM doc
SET ROLE root
!REVOKE root FROM ann
SELECT count(*) FROM doc -- 42501
DISCARD ALL
SET app.tenant = 1; SELECT current_user
-- Who is exempt
SET row_security = off
SELECT count(*) FROM doc
RESET row_security
!GRANT keeper TO ann
SELECT count(*) FROM doc
!ALTER TABLE doc FORCE ROW LEVEL SECURITY
SELECT count(*) FROM doc
!ALTER ROLE ann BYPASSRLS; REVOKE keeper FROM ann
SELECT count(*) FROM doc
-- A view has its owner's policies, unless it is the invoker's. A function has the caller's.
!CREATE FUNCTION docs() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM doc'
!CREATE VIEW lent AS SELECT count(*), docs() FROM doc; ALTER VIEW lent OWNER TO auditor
!CREATE VIEW invoked WITH (security_invoker) AS SELECT count(*) FROM doc; CREATE VIEW around AS TABLE invoked
!GRANT SELECT ON lent, invoked, around TO ann
SELECT * FROM lent, invoked, around
!ALTER ROLE ann NOBYPASSRLS
SELECT * FROM lent, invoked, around
-- Policies that read tables, which have policies too.
!ALTER POLICY own ON doc USING (EXISTS (SELECT FROM member m WHERE m.tenant = doc.tenant))
SELECT tenant, count(*) FROM doc GROUP BY 1
!ALTER TABLE member ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON member USING (name = current_user)
SELECT tenant, count(*) FROM doc GROUP BY 1
!ALTER POLICY own ON member USING (tenant IN (SELECT tenant FROM doc))
SELECT count(*) FROM doc
!DROP POLICY own ON member; REVOKE ALL ON member FROM PUBLIC
SELECT count(*) FROM doc
-- Only the policies of the table that is named count.
!CREATE TABLE whole (n int) PARTITION BY LIST (n); CREATE TABLE part PARTITION OF whole DEFAULT; CREATE TABLE one PARTITION OF whole FOR VALUES IN (1)
!INSERT INTO whole VALUES (1), (2), (3); GRANT SELECT ON whole, part, one TO ann
!ALTER TABLE whole ENABLE ROW LEVEL SECURITY; ALTER TABLE part ENABLE ROW LEVEL SECURITY
!CREATE POLICY p ON whole USING (n = 2); CREATE POLICY p ON part USING (n = 3)
SELECT whole, part, one FROM whole, part, one
