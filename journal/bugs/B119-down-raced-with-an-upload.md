# B119: `down` said that the log could not be put in the bucket, which had it

Found by installing the package and stopping a cluster just after `bench`. A pageserver finished an upload while `down` archived the same log, and the safekeepers trimmed it.
Nothing was lost, but the stop did not count as clean. `down` now asks the bucket how far it reaches, and goes on from there.
