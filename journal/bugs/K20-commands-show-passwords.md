# K20: commands showed passwords

**Found by** reading the page on security.

**How it showed.** `status`, whose output goes into logs and tickets, had the superuser's password and the dashboard's token. `ps` showed the password in the URL of `import` or `bench` for as long as they ran, and `sslpassword` in their children's.

**Fix.** Plain `status` prints neither, and `--secrets` does. The command overwrites each argument that may have a password as soon as it has parsed them. `sslpassword` reaches libpq by a service file without a name, unless the URL uses a service itself.

**Test.** `tests/bugs/import/commands_show_passwords.sh`, which fails on 1669b5b.

**Left.** The arguments show for the instant before the program runs. `status --json` has the secrets, since programs take their URLs from it. Any node's file gives everything, and the certificates never expire:
`tests/bugs/security/any_nodes_file_gives_everything.sh`, expected to fail. Those two would take keys for each role and a way to renew certificates, and were not tried.
