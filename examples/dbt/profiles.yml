# The transaction endpoint, as for any PostgreSQL.
freight:
  target: tidemark
  outputs:
    tidemark:
      type: postgres
      host: "{{ env_var('PGHOST') }}"
      port: "{{ env_var('PGPORT') | as_number }}"
      user: "{{ env_var('PGUSER') }}"
      password: "{{ env_var('PGPASSWORD') }}"
      dbname: postgres
      schema: marts
