# W125: a moved database had another time zone, role setting or enum label

Found by independent testing, in three ways.

| How it showed | Cause | Fix |
|---|---|---|
| A view gave 1 January where the source gave 2 January | `initdb` puts the time zone and `DateStyle` in `postgresql.conf`, which was not read | Each convention in which the source's server differs from the cluster is stored for the database, before indexes are built |
| A role that was new at the cutover read another schema's table | Settings `IN DATABASE` were copied only once | [S22](bug-S22-cutover-brings-back-withdrawn-rights.md) |
| Labels were swapped and swapped back, and the copy kept the other value | The stream has the label of its moment | The comparison keeps writers out ([L58](bug-L58-a-cutover-without-a-comparison.md)) |

**Cost.** The copy may have stored settings that its source's database lacks. `import` names each.

**Tests.** `the_conventions_of_the_sources_server_come_along`, and the finders' three scripts.

**Left.** Readers of the copy see a swapped label until the cutover fails. If the URL's role has its own value of a setting, the server's cannot be seen, and is only named. A later change of the source's file is not noticed.
