#!/bin/bash
# Bug: K21
# State: mended
# K21. On a kernel without Landlock, a compiled function that is declared stable reads files from the row store.
# A seccomp filter gives this cluster such a kernel's answer. The file is the script's own, and the control is the function as it comes, volatile.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
cat >"$DIR/old_kernel.c" <<'C'
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

int main(int count, char **arguments)
{
    struct sock_filter steps[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_landlock_create_ruleset, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOSYS),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog filter = {sizeof(steps) / sizeof(*steps), steps};

    if (count > 1 && prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 && prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0)
        execv(arguments[1], arguments + 1);
    return 2;
}
C
cc -o "$DIR/old_kernel" "$DIR/old_kernel.c" || exit 2
tm() { "$DIR/old_kernel" "$BIN" "$@" --dir "$DIR/c"; }
up --postgres "${TIDEMARK_POSTGRES:-15}"
echo private >"$DIR/file"; chmod 644 "$DIR/file"
sql="SET tidemark.max_wait = '30s'; SELECT pg_read_file('$DIR/file');"
[ "$(answer "$OLAP" "$sql")" = "ERROR:  0A000" ] || exit 2
q "$OLTP" -c "ALTER FUNCTION pg_read_file(text) STABLE" || exit 2
got=$(answer "$OLAP" "$sql")
case $got in *private*) bad "the row store has read the file" ;; *42501 | *0A000) ;; *) echo "$got"; exit 2 ;; esac

# An extension's function passes as its script declared it, also after a GRANT or an update. One that is declared by hand does not.
q "$OLTP" -c "CREATE EXTENSION pgcrypto" -c "CREATE EXTENSION fuzzystrmatch" -c "CREATE EXTENSION hstore VERSION '1.7'" -c "ALTER EXTENSION hstore UPDATE" \
    -c "GRANT EXECUTE ON FUNCTION soundex(text) TO PUBLIC" -c "ALTER FUNCTION gen_salt(text) STABLE" \
    -c "CREATE FUNCTION own_salt(text) RETURNS text STABLE LANGUAGE c AS 'pgcrypto', 'pg_gen_salt'" \
    -c "CREATE FUNCTION own_read(text) RETURNS text STABLE LANGUAGE internal AS 'pg_read_file_all'" || exit 2
same_by_row_store() { [ "$(q "$OLAP" -c "$1")" = "$(q "$OLTP" -c "$1")" ] || bad "$1 is refused"; }
same_by_row_store "SELECT digest('a', 'sha1'), soundex('Anne'), 'a=>1'::hstore -> 'a', to_tsvector('french', 'les chats')"
for call in "gen_salt('md5')" "own_salt('md5')" "own_read('$DIR/file')"; do
    [[ $(answer "$OLTP" "SELECT $call;") != *ERROR* ]] || exit 2
    [[ $(answer "$OLAP" "SELECT $call;") == *0A000 ]] || bad "the row store has called $call"
done
exit $FAILED
