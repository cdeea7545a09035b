# B77, B79 and B80: three errors with an outside bucket

Found by independent review. `bucket/outside`'s `a_cluster_is_made_only_where_it_would_be_safe` covers all three.

| | What happened | Fix |
|---|---|---|
| B77 | `object_store` stores the prefix `données` as `donn%C3%A9es`, and Iceberg's metadata had it as given. Other engines found no file | A new cluster refuses any prefix that would be stored in another spelling, since engines disagree on whether to decode a path. One that exists now writes the stored spelling, so a table's metadata is right once all of it has been written again |
| B79 | S3 answers 409 while another request has the key. `object_store` calls that "already exists", so a cluster was made with no manifest | The transport makes it a failure that is repeated, for every writer |
| B80 | The catalog and the status gave only what the configuration has, and an outside store's address is in the environment | Both ask `bucket::Address`, which reads the same settings as the client |
