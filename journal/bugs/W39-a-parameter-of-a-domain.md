# W39: a parameter got past its domain

**How it showed.** `lag(price, 1, $1)` with 1.005 gave 1.005, where PostgreSQL gives the domain's 1.01. A value that fails the domain's check was taken too.

**Cause.** [W26](W26-answers-in-place-of-errors.md)'s fix checks a constant that becomes a domain's value, and let a parameter by. Once that has its value, it has the base type.

**Fix.** Such a parameter is refused with 0A000, if the domain has a modifier or constraints. One that is an array of a domain keeps its type, so its elements are rounded and checked.

**Test.** `analytic/statements`: `a_parameter_does_not_get_past_a_domain`.

**Cost.** That refusal, also for `array_position(array_agg(email), $1)`. Comparisons with a parameter are not affected.

**Checked independently.** Of 20 prepared statements with parameters beside a domain, an enum and arrays of them, each had PostgreSQL's answer, failed the domain's check as there, or was refused.
`array_position`, `array_remove` and `lag` are refused for a valid value too.
