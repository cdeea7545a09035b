-- Returns no row in any consistent snapshot.
SELECT id FROM account
WHERE balance <> (SELECT coalesce(sum(amount), 0) FROM entry WHERE account_id = account.id);
