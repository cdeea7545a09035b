-- Values too big for a page: compressed, not compressed, and large objects.
CREATE TABLE documents (id int PRIMARY KEY, plain text, packed text COMPRESSION lz4, object oid, digest text);
ALTER TABLE documents ALTER plain SET STORAGE external;

-- ROUND
BEGIN;
SELECT lo_unlink(object) FROM documents WHERE id = :round % 8;
INSERT INTO documents
    SELECT :round % 8, body, repeat(body, 3), lo_from_bytea(0, body::bytea), md5(body)
    FROM noise(10000 + up_to(90000)) body
    ON CONFLICT (id) DO UPDATE SET (plain, packed, object, digest) =
        (excluded.plain, excluded.packed, excluded.object, excluded.digest);
COMMIT;
VACUUM documents, pg_largeobject;
SELECT pg_sleep(0.1);

-- CHECK
SELECT expect(md5(plain) = digest AND packed = repeat(plain, 3) AND md5(lo_get(object)) = digest, 'documents are whole')
    FROM documents;
