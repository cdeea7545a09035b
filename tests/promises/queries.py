"""Draws queries whose answers have only one right order. A relation has the whole numbers a, b and c, and a key: rows that agree in it are equal."""
import re

TABLES = [("SELECT id AS a, v AS b, g AS c FROM churn", "a"), ("SELECT g AS a, id AS b, v AS c FROM churn WHERE id % 50 = 7", "b"), ("SELECT id AS a, g AS b, v AS c FROM few", "a"),
          ("SELECT g AS a, v AS b, id AS c FROM few", "c"), ("SELECT 1 AS a, id AS b, NULL::int AS c FROM few", "b")]


def order(rng, key, names="abc"):
    """Sorts by enough to tell rows apart, and often by no more. Sorts that resemble each other are what tempts a planner."""
    columns = rng.choice([list(names), sorted(names, key=lambda name: name not in key), rng.sample(names, len(names))])
    while columns[-1] not in key and rng.random() < 0.7:
        columns.pop()
    ways = rng.choice([[""], ["", " DESC", " NULLS FIRST", " DESC NULLS LAST"]])
    return " ORDER BY " + ", ".join(column + rng.choice(ways) for column in columns)


def page(rng):
    return rng.choice([f" LIMIT {rng.choice([1, 3, 20, 200])}", f" LIMIT {rng.choice([2, 5, 50])} OFFSET {rng.choice([1, 5, 25])}"])


def relation(rng, depth):
    if not depth:
        return rng.choice(TABLES)
    (text, key), (x, y, z) = relation(rng, depth - 1), rng.sample("abc", 3)

    def select(three, rest, key=None):
        named = dict(zip(rng.sample(three, 3), "abc"))
        return f"SELECT {', '.join(f'{it} AS {name}' for it, name in named.items())} FROM ({text}) s{rest}", named.get(key, "abc")
    match rng.randrange(8):
        case 0: return f"SELECT * FROM (SELECT * FROM ({text}) s{order(rng, key)}{page(rng)}) s", key
        case 1: return f"SELECT * FROM ({text}) s WHERE {x} {rng.choice(['% 3 = 1', '< 20', '> 5', 'IS NULL', '= 2'])}", key
        case 2:
            three = [f"s.{x}", rng.choice(["count(*)", f"count(DISTINCT {y})"]), rng.choice(["sum", "min", "max"]) + f"({z})"]
            if rng.random() < 0.7:
                return select(three, f" GROUP BY s.{x}", f"s.{x}")
            text += " OFFSET 0"  # Or PostgreSQL 15 takes a column that a filter below has fixed for constant, and does not sort the total's NULL.
            return select(three, f" GROUP BY ROLLUP (s.{x})")
        case 3 | 4:
            frame = rng.choice(["", " ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING", " ROWS BETWEEN CURRENT ROW AND 2 FOLLOWING"])
            function = rng.choice([f"sum({z})", f"max({z})", f"min({y})", "rank()", "row_number()", f"lag({z})", f"count({z})"])
            return select([x, y, f"{function} OVER ({rng.choice(['', '', f'PARTITION BY {y}'])}{order(rng, key)}{frame})"], "", key)
        case 5: return f"SELECT * FROM ({text}) s {rng.choice(['UNION ALL', 'UNION ALL', 'UNION', 'EXCEPT'])} ({relation(rng, rng.randrange(depth))[0]})", "abc"
        case 6: return select([x, y, "few.v"], f" {rng.choice(['', 'LEFT ', 'FULL '])}JOIN few ON few.id = {z}")
        case 7: return select([x, y, f"{z} % 2"], "")[0].replace("SELECT", "SELECT DISTINCT", 1), "abc"


def query(rng):
    text, key = relation(rng, rng.randint(1, 3))
    if rng.random() < 0.3:
        names = rng.sample("abc", rng.randint(1, 2))
        text = f"SELECT {', '.join(names)} FROM ({text}) s{order(rng, names, names)}"
    else:
        text += order(rng, key)
    return text + page(rng) * (rng.random() < 0.7)


# For each column of `odd`, what gives its type. A capital in braces is an operand of that column's type. Nothing here skips an operand that would fail.
FORMS = {
    "i": "{I} + {I}; {I} * {I}; {I} / {I}; {I} % {I}; abs({I}); {N}::int; {F}::int; {T}::int; length({T}); strpos({T}, {T}); ascii({T}); scale({N}); {I} >> {I}; gcd({I}, {I});"
         "({N} < {F})::int; ({T} < {T})::int; ({T} LIKE {T})::int; ({T} ILIKE {T})::int; ({V} = {V})::int; ({Z} >= {Z})::int; ({J} < {J})::int; ({J} @> {J})::int; {Z}::date - {Z}::date",
    "n": "{N} + {N}; {N} - {I}; {N} * {N}; {N} / {N}; {N} % {N}; round({N}, {I} % 9); trunc({N}); ceil({N}); {F}::numeric; {T}::numeric; {N}::numeric(7, 2); sqrt({N}); div({N}, {N});"
         "extract(epoch FROM {Z}); extract(week FROM {Z}); extract(isoyear FROM {Z}); extract(second FROM {V}); extract(epoch FROM {V}); greatest({N}, {N}); trim_scale({N})",
    "f": "{F} + {F}; {F} * {N}; {F} / {F}; round({F}); {N}::float8; {T}::float8; {F}::float4::float8; sqrt({F}); sign({F}); least({F}, {F}); date_part('doy', {Z}); date_part('epoch', {V})",
    "t": "{T} || {T}; upper({T}); lower({T}); initcap({T}); left({T}, {I}); right({T}, {I}); substr({T}, {I}, {I}); lpad({T}, {I} % 50, {T}); btrim({T}, {T}); split_part({T}, ',', {I});"
         "translate({T}, {T}, {T}); reverse({T}); quote_literal({T}); quote_ident({T}); {T}::char(3)::text; {N}::text; {F}::text; {Z}::text; {V}::text; {J}::text; {J} ->> {T}; {J} ->> {I};"
         "concat({T}, {N}, {F}); to_char({Z}, 'IYYY-IW Dy HH12:MI:SS.US BC'); to_char({N}, 'FM9990.09'); to_char({F}, '999G999D99'); string_to_array({T}, {T})::text; ARRAY[{T}, {T}]::text",
    "z": "{Z} + {V}; {Z} - {V}; date_trunc('week', {Z}); date_trunc('century', {Z}); date_trunc('day', {Z}, 'America/New_York'); to_timestamp({F}); ({Z}::date + {I})::timestamptz;"
         "({Z} AT TIME ZONE 'Europe/Oslo')::timestamptz; {Z}::timestamptz(0); date_bin({V}, {Z}, {Z})",
    "v": "{V} + {V}; -{V}; {V} * {F}; {V} / {F}; {Z} - {Z}; age({Z}, {Z}); justify_interval({V}); justify_hours({V}); {T}::interval; date_trunc('hour', {V}); {Z}::time - {Z}::time",
    "j": "{J} || {J}; {J} -> {I}; {J} - {T}; to_jsonb({N}); to_jsonb({F}); to_jsonb({Z}); to_jsonb({V}); jsonb_build_object({T}, {J}); jsonb_build_array({T}, {F}); jsonb_strip_nulls({J}); {T}::jsonb",
}


def expression(rng):
    def draw(kind, depth):
        if not depth:
            return f"{rng.choice('ab')}.{kind}"
        return "(" + re.sub(r"\{(\w)\}", lambda operand: draw(operand[1].lower(), rng.randrange(depth)), rng.choice(FORMS[kind].split(";")).strip()) + ")"
    return f"SELECT {draw(rng.choice(list(FORMS)), rng.randint(1, 3))}::text FROM odd a, odd b WHERE a.id = {rng.randint(1, 5000)} AND b.id = {rng.randint(1, 5000)}"
