# K19: nothing slowed the guessing of passwords

**Found by** reading the page on security.

**How it showed.** Wrong passwords were checked as fast as they came, at every port.

**Cause.** The shim checks passwords itself, so `auth_delay` does nothing, and the analytic endpoint had no such thing.

**Fix.** A wrong password costs its role and address 0.1 s, after a credit of 3 s. Their next logins wait that out before they begin, for 17 s at most. The gateway and the query nodes share the code, and the shim has the rule for direct connections.

| Option | Why not |
|---|---|
| Delay the refusal, as `auth_delay` does | A guesser takes silence for a no |
| Wait in the backend, for the gateway's clients too | Guessers would fill its 256 places for logins, and the backend does not know their addresses |
| Count by role alone, or without a bound | Any stranger could keep a role out |

**Cost.** A role's clients that share an address with a guesser wait too. Many connections still get a guess each in 17 s.

**Test.** `tests/bugs/gateway/passwords_are_guessed_at_full_speed.sh`, which fails on 1669b5b.

**Open: `pg_hba.conf` is fixed.** `tests/bugs/security/rule_in_pg_hba_keeps_nobody_out.sh` is expected to fail. A stock server rejects a role by the rules that `hba_file` names, and the cluster refuses that setting.
