# C41: on a slow link the bucket never catches up

Found by independent review.

**How it showed.** At 10 Mbit/s, `checkpoint` of a table of 48 MB had not ended after 300 s. Each upload had 30 s in all, several shared the link, and each began again at its first byte.

**Fix.** A request fails after 30 s in which nothing has moved. The script of the review now ends in 91 s, with the cluster's start, where the bytes alone need 75.

| Option | Why not |
|---|---|
| A limit by size | It must assume a speed, and 64 uploads may share the link |
| `reqwest`'s `read_timeout` | It runs while the request is being sent |
| Watch the pieces being dropped, with `object_store`'s own client | By reading, that keeps every piece until the end. So the transport has its own client, and passes on the `AWS_` settings for proxies, certificates and time |
| Silence alone | Sockets and proxies take megabytes at once, and nothing is seen while those drain |
| Silence, plus the time for those at some least speed | A large upload that hangs would wait for minutes on any link |

So a large upload gets twice the longest lull that one has had in the last ten minutes, from 30 s to 8 minutes. A timeout is such a lull, and doubles it.

**Tests.** In `node`'s `transport`: a request that moves for four times the limit succeeds, and three kinds of silence end one.
