# S32: default privileges open a followed copy's bookkeeping

**Found by** independent testing of `import --follow`, at d792f16. It was seen once, and not tried again since.

**How it shows.** An ordinary role read `tidemark_import.origin`. By reading, that has unsalted digests of user mappings' definitions, passwords included.

**Cause.** The source's default privileges apply to `tidemark_import` too.

**Open.** No fix was tried, and it has no script.
