# W77: on 18, some inputs were read as 15 reads them

| Difference | Found by | Now |
|---|---|---|
| A JSON null casts to NULL. We failed | Independent testing | As 18 |
| `'1_000'` and `'0x1F'` are numbers, and `'1e 5'` is none | Independent testing | As 18 |
| `'010'::oid` is 8. We gave 10 | Independent testing | Refused |
| `system_user` was NULL, since the shim checks passwords itself | Independent testing | Set by the shim |
| `right(x, -2147483648)` is all of `x` up to 18.6 | The edge values | By the minor release |
| `width_bucket` of numerics no longer rounds into the next bucket | Reading PostgreSQL's changes | As 18 |
| `COPY` takes a materialized view | Reading PostgreSQL's changes | As 18 |
| A stored `transaction_timeout` would end `verify`'s sessions | Reading | Off for the operator |
| Arrays' bounds have other limits and errors | PostgreSQL's own queries | Refused |
| `[[:punct:]]` under `PG_UNICODE_FAST`, and a window's sum of infinities | PostgreSQL's own queries | Refused, and as 18 |

The edge values call functions, and cast only to make their arguments. So casts and input functions are where a new version's changes hide.
