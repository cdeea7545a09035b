# A rush of logins leaves warm backends warm

## The problem

With [the pages held](180-a-successor-holds-the-pages.md), a successor still took three seconds to reach its rate. Pooled sessions that were between transactions go on, so not 2,000 but 300 to 700 log in again.
In a profile of those seconds, planning took 16% of the primary's and the gateway's samples, and running the plans 12%. Two rules of the pool caused that:

- A backend drops all its caches for a session that logged in after they were made ([W11](bugs/W11-functions-compiled-by-older-sessions.md)). Logins end over two seconds, so each backend did so again and again.
- Each login's cold backend went to the head of the line.

## Options

| Option | |
|---|---|
| Check the password in the gateway, and fork nothing | Every login is PostgreSQL's own, and much rests on that |
| Let fewer log in at a time | It spreads the dropping of caches over a longer time |
| **Date a session from the beginning of its login** | A client cannot tell at which instant between its connecting and the answer it was logged in. Those who reconnect have been waiting since before the new primary had any backend |
| **A login's backend goes last, if the one before it is new enough for that session** | Otherwise it stays first, or a client that connects for each request would cool a warm backend each time |

## What it gains

One run each, in turn, of the same build, by the method of [journal 182](182-the-peak-through-faults.md). Both had the second rule, which has little to act on without the first.

| A session dates from | Thousands of writes in each second after the silence | Full rate, s | p99 back, s | Sessions cut | Steal, cores |
|---|---|--:|--:|--:|--:|
| The end of its login | 24, 42, 45, 46, 52, 58, 60, 41 | 3.3 | 14.3 | 482 | 0.5 |
| The beginning | 39, 57, 59, 54, 42 | 2.3 | 7.3 | 310 | 0.1 |

The first run also had more sessions cut and more steal, so not all of the gap is the rule's. Its backlog was gone after 9.3 s, against 6.3.
