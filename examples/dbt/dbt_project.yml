name: freight
profile: freight
config-version: 2

flags:
  send_anonymous_usage_stats: false

models:
  freight:
    # The one line for Tidemark: a query node computes each table, and the primary stores it.
    +pre-hook: SET tidemark.offload = on
    +materialized: table
