"""The verdicts on what shares.py and following.py have recorded, beyond those on every read."""

from collections import Counter


def judge_shares(of, check):
    for e in of["unhelped"]:  # 57P03 is the session's own node's wait for `latest`.
        outcomes = e["outcomes"]
        check(107, "answered" in outcomes[1:] and {*outcomes} <= {"answered", "57P03"}, "a query failed or hung", e)
    for e in of["guarded"]:
        allowed = [row for row in e["rows"] if row[1] % 2 == e["side"] and row[1] != e["hidden"]]
        promise = 108 if e["scatter"] == "always" else 112
        check(promise, sorted(e["seen"]) == sorted(allowed), "not the rows that its policies allow", e)
    for e in (e for e in of["policed"] if "seen" in e):
        check(114, e["seen"] == [e["last"], e["last"]], "not the rows that today's policy allows", e)


def judge_following(of, check):
    reads, seen, floors = [e for e in of["followed"] if "state" in e], Counter(), {}
    for _, has_ended, i in sorted((e[time], time == "t1", i) for i, e in enumerate(reads) for time in ("t0", "t1")):
        database, (n, *items) = reads[i]["database"], reads[i]["state"]
        if not has_ended:
            floors[i] = seen[database]
            continue
        check(121, items == [3 * n, 3 * n * (n + 1) // 2], "no state that the source has had", reads[i])
        check(121, n >= floors[i], f"an earlier read had {floors[i]} transactions", reads[i])
        seen[database] = max(seen[database], n)


def shares_faults(read):
    """For the self-test, as `crowd_faults`. `read` is a right one, of `lane` on a query node."""
    twice = [[part, lane, n, 2 * count, *rest] for part, lane, n, count, *rest in read["rows"]]
    unhelped = {"kind": "unhelped", "outcomes": ["answered"] * 3}
    rows = [["lane", lane, 7] for lane in range(4)]
    guarded = {"kind": "guarded", "side": 0, "hidden": 2, "scatter": "off", "rows": rows, "seen": rows[:1]}
    followed = {"kind": "followed", "database": "shop", "state": [2, 6, 9], "t0": -2, "t1": -1}
    return [
        *((number, [{**read, "promise": number}], {"rows": twice}) for number in (106, 107, 119)),
        (106, [{"kind": "probe", "promise": 106, "got": True, "want": True}], {"got": False}),
        (107, [unhelped], {"outcomes": ["answered"]}),
        (107, [unhelped], {"outcomes": ["08006", "answered", "answered"]}),
        (108, [{**guarded, "scatter": "always"}], {"seen": rows[::2]}),
        (109, [{"kind": "probe", "promise": 109, "got": 3, "want": 3}], {"got": 2}),
        (112, [guarded], {"seen": rows[:2]}),
        (112, [guarded], {"seen": []}),
        (114, [{"kind": "policed", "last": 9, "seen": [9, 9]}], {"seen": [5000, 5000]}),
        (121, [followed], {"state": [2, 9, 15]}),
        (121, [followed], {"state": [2, 3, 3]}),
        (121, [followed, {**followed, "t0": 1, "t1": 2}], {"state": [1, 3, 3]}),
        (122, [{"kind": "probe", "promise": 122, "got": "25006", "want": "25006"}], {"got": "answered"}),
        (124, [{"kind": "probe", "promise": 124, "got": [[2, 6, 9]], "want": [[2, 6, 9]]}], {"got": [[1, 3, 3]]}),
        (125, [{"kind": "probe", "promise": 125, "got": 0, "want": 0}], {"got": 1}),
    ]
