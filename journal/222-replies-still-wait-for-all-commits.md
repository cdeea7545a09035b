# Replies still wait for all earlier commits

## The problem

A reply is held until the commits before it are on a majority, whether or not it could have seen them. A stepwise booking so waits four times.
A throw-away prototype let a reply wait only for the commits that it could have seen, and halved the writers' p99.

## The choice

It is left out, and was not built beyond that prototype.

- **Its failure is a wrong answer.** Today's rule needs no knowledge of what a statement did. The other must know every way in which stock PostgreSQL lets a commit show: rows, but also a missing row, a unique violation, a lock that was granted, and the catalogs.
  One that is overlooked shows a client a commit that a failover then takes back, and only a fault at that moment would reveal it.
- It therefore needs a written argument, a place in the simulation, planted bugs and independent testing. There was no time for those.
- **It would probably not have met the limit.** The calm seconds' p99 is 12 to 17 ms, within the 25. Runs are lost in stalls and their backlogs, and it saves no CPU ([journal 170](170-seventeen-cores-for-transactions.md)).

## The cost

With 16 connections we stay slower than replicated PostgreSQL ([journal 182](182-the-peak-through-faults.md) says why), and across zones each step of a transaction pays a round trip and a sync. Those two are the reasons to build it.
