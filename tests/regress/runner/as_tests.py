#!/usr/bin/env python3
"""Answers nextest as a test program does, for the scripts that TIDEMARK_SCRIPTS chooses. See scripts/test.

The choice `promises` is the check of tests/promises. With --left-out it names those that cannot run here, and why.
The scripts of the releases that TIDEMARK_EARLIER names are left to `make test-earlier`.
"""

import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from heads import REPOSITORY, Script, all_scripts, chosen
from running import Test, lack, lack_of_root, run, tests_of

RESULTS = REPOSITORY / "target/test-results"
PROGRAM = Path(os.environ.get("TIDEMARK_PROGRAM") or REPOSITORY / "target/release/tidemark")
CHECK = REPOSITORY / "tests/promises/check"
# The check finds its nodes by reading all of /proc. Beside other clusters that would take its whole minute.
OWN_PROCESSES = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc", "bash", "-c", '"$@"; exit $?', "-"]
A_MINUTE = ["--seed", "470001", "--minutes", "1", "--rate", "300", "--snapshots", "--only", "kill", "pause", "isolate", "handover"]
PROMISES = {
    "promises/judge_catches_each_corruption": ["--self-test"],
    "promises/a_minute_of_faults": [str(PROGRAM), "--out", "target/promises", *A_MINUTE],
}


def main(arguments: list[str]) -> int:
    os.chdir(REPOSITORY)
    choices = os.environ["TIDEMARK_SCRIPTS"].split()
    earlier = os.environ.get("TIDEMARK_EARLIER", "").split()

    def own(scripts: list[Script]) -> dict[str, Test]:
        return {it.name: it for it in tests_of(scripts) if not any(map(it.script.needs_release, earlier))}

    tests = own(chosen([choice for choice in choices if choice != "promises"]))
    lacks = {name: lack(test.script) for name, test in tests.items()}
    lacks |= dict.fromkeys(PROMISES if "promises" in choices else [], lack_of_root())
    if "--left-out" in arguments:
        if "ci" in choices:
            lacks |= {name: "time (`# CI: no`)" for name in own(all_scripts()) if name not in tests}
        sys.stdout.writelines(f"{name}\t{needed}\n" for name, needed in lacks.items() if needed)
        return 0
    if "--list" in arguments:
        sys.stdout.writelines(f"{name}: test\n" for name, needed in lacks.items() if needed or "--ignored" not in arguments)
        return 0
    (name,) = (it for it in arguments if not it.startswith("--"))
    if name in PROMISES:
        os.execvp("unshare", [*OWN_PROCESSES, CHECK, *PROMISES[name]])
    outcome = run(tests[name], PROGRAM, RESULTS / "scripts")
    with (RESULTS / "verdicts.tsv").open("a") as verdicts:
        verdicts.write(f"{name}\t{outcome.verdict.value}\n")
    print(outcome.explanation)
    return 0 if outcome.verdict.is_expected() else 1


sys.exit(main(sys.argv[1:]))
