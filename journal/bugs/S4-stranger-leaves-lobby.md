# S4: any `Authorization` header took a stranger out of the lobby

**How it showed.** A flood of `GET /health` with that header used up the safekeepers' descriptors, and stopped commits.

**Cause.** The HTTP server inferred a proof from the header and a successful answer.

**Fix.** The server admits nobody. The four places that check a token or a signature do: status, the dashboard's state, the
catalog and the store.

**Test.** `operating/strain`: `only_a_token_that_was_checked_takes_a_connection_out_of_the_lobby`.

**Cost.** None.

**Checked independently.** Each port of one node of each role got 120 connections: three methods, eight paths, and empty, doubled and upgrade headers,
and forged S3 signatures of both versions. Every one that stayed open was still counted in the lobby.

**Checked independently, again.** Read only: the store, the catalog and the status ports admit only after their check.

**Checked independently, a third time.** The status port of one node of each role got 50 connections: a token of another purpose, one that is a character short, an empty one, pipelined requests, a path with `..`,
`Expect`, `CONNECT` and HTTP/2's preface. All 40 that stayed open were counted in the lobby.
