"""refusals.py OLTP OLAP SQL: judges a session of which the analytic endpoint refuses some statements with 0A000.

Each of the others must end as on PostgreSQL, in a session where just those statements have failed.
"""

import re
import subprocess
import sys

from pglast import split

REFUSAL = "ERROR:  0A000\n"
FAILURE = "DO 'BEGIN RAISE feature_not_supported; END';"
END = "-- end of a statement --"


def statements_of(sql: str) -> list[str]:
    parts = re.split(r"(?m)^\s*(\\.*)$", sql)
    return [it for part in parts for it in ([part] if part.startswith("\\") else (f"{it};" for it in split(part, with_parser=False)))]


def failure_of(statement: str) -> str:
    """A commit that fails ends its transaction."""
    return f"{FAILURE} ROLLBACK;" if statement.upper().startswith("COMMIT") else FAILURE


def answers(url: str, statements: list[str]) -> list[str]:
    psql = ["psql", "-XqA", "-P", "footer=off", "-P", "null=NULL", "-v", "VERBOSITY=sqlstate", url]
    script = "".join(f"{it}\n\\echo {END}\n" for it in statements)
    said = subprocess.run(psql, input=script, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, check=False).stdout
    return said.replace("NOTICE:  00000\n", "").split(f"{END}\n")[:-1]


oltp, olap, sql = sys.argv[1:]
statements = statements_of(sql)
got = answers(olap, statements)
right = answers(oltp, [failure_of(it) if answer == REFUSAL else it for it, answer in zip(statements, got, strict=True)])
wrong = [f"    {it} gives {ours!r}, and not {due!r}" for it, ours, due in zip(statements, got, right, strict=True) if ours != due]
sys.exit("\n".join(wrong) or None)
