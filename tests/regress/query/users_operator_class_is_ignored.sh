#!/bin/bash
# Bug: W194
# State: mended
# Analysts get PostgreSQL's answer or a clear error (P34). PostgreSQL sorts, groups and compares a type by its default operator class. The engine ignores one
# that a user has made for a composite, an enum, an array or varchar. Control: the same queries before the class is made.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/same.sh"
up
q "$OLTP" <<'SQL' || exit 2
CREATE EXTENSION btree_gin; CREATE EXTENSION btree_gist; CREATE EXTENSION citext; CREATE EXTENSION hstore; CREATE EXTENSION pg_trgm;
CREATE TABLE crate AS SELECT * FROM (VALUES (1), (2)) it (width);
CREATE TYPE weight AS (amount numeric, unit text);
CREATE TYPE size AS ENUM ('large', 'small', 'medium');
CREATE TABLE parcel (id int, weight weight, size size, tags int[], code varchar);
INSERT INTO parcel VALUES (1, '(2,kg)', 'large', '{1,2}', 'ab'), (2, '(500,g)', 'small', '{2,1}', 'AB'), (3, '(2000,g)', 'medium', '{3}', 'c');
CREATE TABLE cargo AS SELECT ARRAY[weight] AS weights FROM parcel;
SQL
# class TYPE KEY: values of that type compare as the KEY of "it" does.
class() { local name=${1%[]} number=0 operator members=""
    q "$OLTP" -c "CREATE FUNCTION key(it $1) RETURNS numeric IMMUTABLE LANGUAGE sql RETURN $2;
        CREATE FUNCTION compare(a $1, b $1) RETURNS int IMMUTABLE LANGUAGE sql RETURN sign(key(a) - key(b))" || exit 2
    for operator in '<' '<=' '=' '>=' '>'; do number=$((number + 1)); members+="OPERATOR $number public.$operator, "
        q "$OLTP" -c "CREATE FUNCTION holds$number(a $1, b $1) RETURNS bool IMMUTABLE LANGUAGE sql RETURN key(a) $operator key(b);
            CREATE OPERATOR $operator (LEFTARG = $1, RIGHTARG = $1, FUNCTION = holds$number)" || exit 2
    done
    q "$OLTP" -c "CREATE OPERATOR CLASS ${name}_by_key DEFAULT FOR TYPE $1 USING btree AS $members FUNCTION 1 compare($1, $1)" || exit 2; }
LIGHTEST="SELECT id FROM parcel ORDER BY weight, id"; KINDS="SELECT count(DISTINCT weight) FROM parcel"; SIZES="SELECT size FROM parcel ORDER BY size"
ORDINARY="SET tidemark.fallback = off; $LIGHTEST; $KINDS; $SIZES; SELECT count(DISTINCT tags), count(DISTINCT code), count(DISTINCT code::citext) FROM parcel"
same control "$ORDINARY"
class weight "(it).amount * CASE (it).unit WHEN 'kg' THEN 1000 ELSE 1 END"
class size "array_position('{small,medium,large}'::text[], it::text)"
class 'int[]' "cardinality(it)"
class crate "-(it).width"
class varchar "ascii(lower(it))"
same "order of a composite" "$LIGHTEST"
same "distinct composites" "$KINDS"
same "groups of composites" "SELECT count(*) FROM parcel GROUP BY weight ORDER BY 1"
same "order of an enum" "$SIZES"
same "distinct arrays" "SELECT count(DISTINCT tags) FROM parcel"
same "distinct varchars" "SELECT count(DISTINCT code) FROM parcel"
same "a union" "SELECT count(*) FROM (TABLE cargo UNION TABLE cargo) it"
same "a join of arrays" "SELECT count(*) FROM cargo a JOIN cargo b USING (weights)"
same "order of a table's rows" "SELECT width FROM crate ORDER BY crate"
same control "SET tidemark.fallback = off; SELECT id FROM parcel ORDER BY id"
q "$OLTP" -c "DROP OPERATOR FAMILY weight_by_key USING btree; DROP OPERATOR FAMILY size_by_key USING btree; DROP OPERATOR FAMILY int_by_key USING btree;
    DROP OPERATOR FAMILY crate_by_key USING btree; DROP OPERATOR FAMILY varchar_by_key USING btree" || exit 2
same control "$ORDINARY"
exit $FAILED
