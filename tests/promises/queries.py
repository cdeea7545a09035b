"""Draws queries whose answers have only one right order. A relation has the whole numbers a, b and c, and a key: rows that agree in it are equal."""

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
