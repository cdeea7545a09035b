"""The verdicts on what the clients of crowd.py have recorded."""

from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from itertools import accumulate


class Seat:
    """Its acknowledged commits, in their order, and the sum of its first n transactions at the end."""

    def __init__(self):
        self.places, self.times, self.positions, self.totals = [0], [], [], [0]

    def had(self, n, total):
        return n < len(self.totals) and self.totals[n] == total

    def acknowledged(self, time):
        return self.places[bisect_left(self.times, time)]

    def may_be_at(self, n, position):
        """A commit ends after the position that it returned, and its predecessor's no later."""
        begun = bisect_right(self.positions, position)
        return self.places[begun] - 1 <= n and all(n < later for later in self.places[begun + 1 : begun + 2])


def judge_crowd(of, check):
    final = next((e["rows"] for e in of["final trips"] if "rows" in e), None)
    if final is None:
        if of["crowd"] and of["final"]:
            check(1, False, "the crowd's trips could not be read at the end")
        return
    seats, trips, sent = defaultdict(Seat), defaultdict(list), defaultdict(set)
    for seat, last, txs in final:
        check(2, last == len(txs), f"seat {seat} has gaps or repeated places at the end")
        trips[seat], seats[seat].totals = txs, list(accumulate(txs, initial=0))
    for seat, tx, *answer in (write for e in of["crowd"] for write in e["writes"]):
        sent[seat].add(tx)
        if answer:
            (n, position, t0, t1), it = answer, seats[seat]
            write = {"seat": seat, "tx": tx, "n": n, "t0": t0, "t1": t1}
            check(1, trips[seat][n - 1 : n] == [tx], "acknowledged, and not there at the end", write)
            check(3, n > it.places[-1], "two commits got one place", write)
            it.places.append(n)
            it.times.append(t1)
            it.positions.append(position)
    for seat, txs in trips.items():
        check(14, len(sent[seat] & set(txs)) == len(txs), f"seat {seat} has a trip twice, or one that was not sent")
    for seat, n, total, t0, t1 in (look for e in of["crowd"] for look in e["looks"]):
        look = {"seat": seat, "n": n, "total": total, "t0": t0, "t1": t1}
        check(15, seats[seat].had(n, total), "no state of the final history", look)
        check(21, n >= seats[seat].acknowledged(t0), "it lacks an acknowledged commit", look)
    for e in (e for e in of["survey"] if "rows" in e):
        rows, analytic = {(table, seat): state for table, seat, *state in e["rows"]}, "at" in e
        check(5 if analytic else 2, len(rows) == len(e["rows"]), "a seat comes twice", e)
        for seat in range(*e["seats"]):
            state, it = rows.get((1, seat), [0, 0]), seats[seat]
            where = f"seat {seat} at place {state[0]}"
            check(29 if analytic else 2, rows.get((0, seat)) == state, f"{where} differs between its tables", e)
            check(5 if analytic else 15, it.had(*state), f"{where} is no state of the final history", e)
            if e["mode"] != "at":
                check(6 if analytic else 21, state[0] >= it.acknowledged(e["t0"]), f"{where} is stale", e)
            if analytic:
                check(4, it.may_be_at(state[0], e["at"]), f"{where} is not that of the position", e)
    for e in of["restored trips"]:
        check(71, e.get("rows") == final, "the restored trips are not the final ones", e)


def crowd_totals(of):
    seconds = Counter(int(write[-1]) for e in of["crowd"] for write in e["writes"] if len(write) > 2)
    rates = [seconds[second] for second in range(min(seconds, default=0), max(seconds, default=0) + 1)]
    best = max(sum(rates[i : i + 10]) for i in range(len(rates))) // 10
    return (
        f"{sum(rates)} commits: {sum(rates) // len(rates)} a second, and {best} in the best ten seconds. "
        f"{sum(len(e['looks']) for e in of['crowd'])} lookups, {sum('rows' in e for e in of['survey'])} surveys."
    )


def crowd_faults():
    """For the self-test: a promise, events that are right, and the change that makes the last one break it."""
    writes = [[0, 1, 1, 100, 1, 2], [0, 2], [0, 3, 2, 200, 5, 6], [0, 4, 3, 300, 7, 8]]
    crowd = {"kind": "crowd", "writes": writes, "looks": [[0, 1, 1, 3, 4]]}
    final = {"kind": "final trips", "rows": [[0, 3, [1, 3, 4]]]}
    survey = {
        "kind": "survey",
        "mode": "latest",
        "seats": [0, 1],
        "at": 150,
        "t0": 3,
        "rows": [[0, 0, 1, 1], [1, 0, 1, 1]],
    }
    return [
        (1, [crowd, final], {"rows": [[0, 2, [1, 3]]]}),
        (2, [crowd, final], {"rows": [[0, 4, [1, 3, 4]]]}),
        (3, [final, crowd], {"writes": [*writes, [0, 5, 3, 400, 9, 10]]}),
        (4, [crowd, final, survey], {"at": 300}),
        (4, [crowd, final, survey], {"at": 99}),
        (5, [crowd, final, survey], {"rows": [[0, 0, 1, 2], [1, 0, 1, 2]]}),
        (6, [crowd, final, survey], {"t0": 6.5}),
        (14, [crowd, final], {"rows": [[0, 4, [1, 3, 4, 4]]]}),
        (15, [final, crowd], {"looks": [[0, 2, 3, 3, 4]]}),
        (21, [final, crowd], {"looks": [[0, 1, 1, 6.5, 7]]}),
        (29, [crowd, final, survey], {"rows": [[0, 0, 2, 4], [1, 0, 1, 1]]}),
        (71, [crowd, final, {**final, "kind": "restored trips"}], {"rows": [[0, 2, [1, 3]]]}),
    ]
