# An independent audit of logins, pooling and deletion

The code that admits users and the code that deletes objects were read by someone who had written neither, and each
suspicion was tried on a running cluster where that was possible.

## A pooled session got another's constants (a wrong answer)

PL/pgSQL keeps its plans in the backend, with their constants already read. Two sessions of one role called a function
that returns `'2020-01-01'::timestamptz`, one in UTC and one in Tokyo. Directly they got 1577836800 and 1577804400.
Through the pool both got the first. Worse, a function that reads `current_setting('app.tenant')` and is marked
`IMMUTABLE` gave tenant b the name of tenant a. That marking is untrue, but it is common, and it works in PostgreSQL
for as long as a session has one tenant.

The shim had guarded prepared statements' plans one by one, and the tests had no function with such a constant. Now a
backend invalidates all its plans when the next session has another time zone, date order or custom setting. Doing so
for any change of settings would be simpler, but sessions that differ only in `application_name` would pay for it. The
cost, not measured, is that sessions which do differ plan again whenever they follow each other.

## A sweep did not wait for the fence

A new uploader begins to sweep and to claim the lake's head at the same time. Until the claim lands, a frozen
predecessor can still publish its draft, and that may have an image which no manifest names any more. This was found by
reading and not seen on a cluster: it needs the claim to be held up while other requests succeed. A sweep now fails
unless the head that it reads has its own generation or a later one.

## Found by reading, and mended without being reproduced

- A new uploader could sweep the lake before it had fenced the old publisher, which could then publish a cut that named a
  deleted image. The sweep now waits for the fence.
- Passwords are asked for by a hook. A library that was preloaded after the shim, and did not pass the hook on, would have let
  everyone in. The shim is now loaded last.
- The note of a clean stop was withdrawn by `up` and `node start`, but not by a safekeeper that was started by hand. After a loss
  of most disks, `up` would then have restored without its commits, and said nothing. The safekeeper now withdraws it itself.

## A wrong guess: the founder that comes late

A founder that starts after the first election rejoins, and leaves its ticket in the bucket. We let one do so, had it
acknowledge a commit with one peer, wiped it, and started it beside the other peer alone. It did take the ticket and
format itself. But the commit was not lost: to rejoin, it had made a majority save its new incarnation, so that peer
found it rolled back, and nothing was elected. Spending the ticket before rejoining would have made a wiped member wait
for the bucket, and gained nothing.
