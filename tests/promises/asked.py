"""What a run's options ask for. A run that left some of it unexercised has not passed."""

import argparse

from judge import Judge, by_kind
from shortcuts_judge import not_taken

OF_THE_LOAD = {1, 2, 3, 4, 5, 6, 7, 14, 15, 21, 22, 23, 27, 29, 31, 32, 33, 35, 36, 41, 54, 58, 59, 60, 62, 66, 71, 86, 91, 93, 94, 178}
OF_THE_PLAIN_FAULTS = {8, 42, 72, 85, 89, 95}
OF_MORE_LOAD = {"old_disks": {77}, "wide": {34}, "further": {34}, "shares": {106, 108, 112, 119}, "stream": {230, 231, 232}, "replicas": {260, 261},
                "shortcuts": {250}, "snapshots": {270, 271}}
OF_MORE_FAULTS = {
    "harsh": {68, 69, 78, 81, 92}, "harsher": {61, 68, 74, 79, 81, 82, 97}, "further": {24, 48, 55, 73, 78, 80, 82, 92}, "reboots": {99, 100, 101},
    "growth": {98, 102, 103, 104, 105}, "shares": {107, 109, 114}, "follow": {121, 122, 124, 125}, "lasting": {240, 241, 242, 243, 244},
    "replicas": {262, 263, 264}, "bounds": {30, 34, 88}, "branches": {280, 281},
}


def report(args: argparse.Namespace, events: list[dict]) -> int:
    def of_options(table: dict[str, set[int]]) -> set[int]:
        return {number for option, numbers in table.items() if getattr(args, option) for number in numbers}

    # Whoever picks faults by name asks for those, and not for the promises of all the others.
    promises = OF_THE_LOAD | of_options(OF_MORE_LOAD) | (set() if args.only or args.without else OF_THE_PLAIN_FAULTS | of_options(OF_MORE_FAULTS))
    checks, struck = Judge(events).checks, {name for episode in by_kind(events)["episode"] for name in episode["names"]}
    missing = [f"P{number}" for number in sorted(promises) if not checks[number]] + sorted(set(args.only or ()) - struck)
    missing += not_taken(by_kind(events)) if args.shortcuts else []
    if missing:
        print(f"INCOMPLETE: asked for, but not exercised: {' '.join(missing)}. More --minutes may help.")
    return 2 * bool(missing)
