"""Runs a script's cases, and judges how they ended."""

import functools
import os
import re
import shutil
import subprocess
import tempfile
import time
from dataclasses import dataclass
from enum import Enum
from pathlib import Path

from heads import FOLDER, Script

LIMIT_SECONDS = 900
UNTIMED_SECONDS = 60
LAST_LINES = 12
# Nothing that a script starts or mounts outlives these namespaces.
NAMESPACES = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
# A script's exit trap calls the program again, which may hang too.
ISOLATED = [*NAMESPACES, "bash", "-c", 'ip link set lo up; timeout --kill-after 5 "$@"; exit $?', "-"]


class Verdict(Enum):
    PASSES = "passes"
    FAILS_AS_EXPECTED = "fails, as expected"
    RACE_MISSED = "missed its race"
    LEFT_OUT = "LEFT OUT"
    FAILS = "FAILS"
    TIMED_OUT = "TIMED OUT"
    NOT_SET_UP = "COULD NOT BE SET UP"
    PASSES_UNEXPECTEDLY = "PASSES UNEXPECTEDLY"

    def is_expected(self) -> bool:
        return self in (Verdict.PASSES, Verdict.FAILS_AS_EXPECTED, Verdict.RACE_MISSED)


BY_EXIT_CODE = {0: Verdict.PASSES, 1: Verdict.FAILS}


@dataclass(frozen=True)
class Test:
    """One case of a mended bug's script, or all cases of an open one's, since only one of those need fail."""

    script: Script
    cases: list[str]

    @property
    def name(self) -> str:
        return self.script.name if self.script.is_open else f"{self.script.name} {self.cases[0]}".strip()

    def expected_seconds(self) -> float:
        return recorded_seconds().get(self.name, UNTIMED_SECONDS)


@dataclass(frozen=True)
class Outcome:
    verdict: Verdict
    seconds: float
    explanation: str


@functools.cache
def recorded_seconds() -> dict[str, float]:
    rows = (line.split("\t") for line in (FOLDER.parent / "times.tsv").read_text().splitlines())
    return {name: float(seconds) for _, name, seconds, *_ in rows}


def tests_of(scripts: list[Script]) -> list[Test]:
    return [Test(it, cases) for it in scripts for cases in ([it.cases] if it.is_open else [[c] for c in it.cases])]


def install_clients() -> None:
    """A script's namespace has no network to install them from."""
    subprocess.run([FOLDER / "install-engines"], check=True)


def earlier_program(script: Script) -> Path | None:
    if old := os.environ.get("OLD"):
        return Path(old).resolve()
    if script.release and (releases := os.environ.get("RELEASES")):
        return next(Path(releases).resolve().glob(f"{script.release}*/tidemark"), None)
    return None


@functools.cache
def lack_of_root() -> str | None:
    may_isolate = os.geteuid() == 0 and subprocess.call([*NAMESPACES, "true"], stderr=subprocess.DEVNULL) == 0
    return None if may_isolate else "root, with the right to make namespaces"


def lack(script: Script) -> str | None:
    """What the script needs and this run does not have."""
    if needed := lack_of_root():
        return needed
    if script.release and not earlier_program(script):
        return f"an earlier release, as $RELEASES/{script.release}/tidemark"
    if script.needs_spark and not os.environ.get("SPARK"):
        return "Spark, and SPARK=1"
    if script.needs_17 and not os.environ.get("SOURCE_BIN"):
        return "the programs of PostgreSQL 17, as SOURCE_BIN"
    return None


def run_case(script: Script, case: str, program: Path, log: Path) -> Verdict:
    seconds, started = int(os.environ.get("SCRIPT_SECONDS") or LIMIT_SECONDS), time.monotonic()
    # The cluster goes here, so that a script which is cut off leaves nothing.
    scratch = tempfile.mkdtemp(prefix="")
    os.chmod(scratch, 0o1777)
    variables = [f"TMPDIR={scratch}", f"BIN={program}", *case.split()]
    variables += [f"OLD={earlier_program(script)}"] if script.release else []
    command = [*ISOLATED, str(seconds), "env", *variables, f"./{script.name}.sh", str(program)]
    try:
        with log.open("w") as output:
            code = subprocess.call(command, cwd=FOLDER, stdin=subprocess.DEVNULL, stdout=output, stderr=output)
        is_late = time.monotonic() - started >= seconds
    finally:
        if not os.environ.get("KEEP"):
            shutil.rmtree(scratch, ignore_errors=True)
    return Verdict.TIMED_OUT if is_late else BY_EXIT_CODE.get(code, Verdict.NOT_SET_UP)


def verdict_on_open(script: Script, verdicts: list[Verdict]) -> Verdict:
    for error in Verdict.TIMED_OUT, Verdict.NOT_SET_UP:
        if error in verdicts:
            return error
    if Verdict.FAILS in verdicts:
        return Verdict.FAILS_AS_EXPECTED
    return Verdict.RACE_MISSED if script.is_race else Verdict.PASSES_UNEXPECTEDLY


def last_lines(log: Path) -> str:
    lines = log.read_text(errors="replace").splitlines()[-LAST_LINES:]
    return "".join([f"\n  {log} ends:", *(f"\n    {line[:300]}" for line in lines)])


def run(test: Test, program: Path, logs: Path) -> Outcome:
    script, started = test.script, time.monotonic()
    if needed := lack(script):
        return Outcome(Verdict.LEFT_OUT, 0, f"It needs {needed}.")
    logs.mkdir(parents=True, exist_ok=True)
    files = [logs / (re.sub(r"\W", "_", f"{script.name} {case}".strip()) + ".log") for case in test.cases]
    verdicts = [run_case(script, case, program, log) for case, log in zip(test.cases, files, strict=True)]
    verdict = verdict_on_open(script, verdicts) if script.is_open else verdicts[0]
    advice = " If its bug is mended, write `# State: mended`." if verdict == Verdict.PASSES_UNEXPECTEDLY else ""
    return Outcome(verdict, time.monotonic() - started, f"{verdict.value}.{advice}" + "".join(map(last_lines, files)))
