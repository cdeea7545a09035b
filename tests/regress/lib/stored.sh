# shellcheck shell=bash
# Sourced after lib.sh. `stored FUNCTION` unpacks SCRIPT.tar.xz: the stopped cluster that an earlier release left after that function, with its files in $DIR/c/noted.
# With MADE_BY=path/to/tidemark it first makes that file anew. The cluster's secrets are for it alone.
# shellcheck disable=SC2034
stored() { local archive; archive=$(realpath "${0%.sh}.tar.xz")
    if [ -n "${MADE_BY:-}" ]; then (
        BIN=$MADE_BY; up --retention 100years; mkdir "$DIR/c/noted"; "$1" && tm down && cd "$DIR/c" || exit
        sed -i -e '/^\[tls\]/,/END PRIVATE KEY/d' -e '/^"""$/d' -e "s|$DIR/c|DIR|" cluster.toml
        tar -c --sort=name bucket cluster.toml nodes/{pageserver,safekeeper}-* noted | xz -9 >"$archive" && rm -r "${DIR:?}/c"
    ) || exit 2; fi
    mkdir "$DIR/c" && tar -C "$DIR/c" --no-same-owner -xJf "$archive" && sed -i "s|DIR|$DIR/c|" "$DIR/c/cluster.toml" || exit 2; }
