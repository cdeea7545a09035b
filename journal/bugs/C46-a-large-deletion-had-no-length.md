# C46: a large deletion had no length

**Found** by the independent check of the promises, whose last `checkpoint --compact` never ended (seed 910002), and then with no fault, by dropping 250 tables.

**Cause.** [Timing out on silence](../90-one-client-for-a-store-that-is-not-ours.md) sends a body of over 64 kB as a stream, and relied on the request's own `Content-Length`. Uploads have one.
A deletion of many keys has none, so the store answered 411, and each sweep found the same garbage again. No release had it.

**Fix.** The transport sets the header wherever it hides the length. `storage/many_objects_are_never_deleted` failed before that.
