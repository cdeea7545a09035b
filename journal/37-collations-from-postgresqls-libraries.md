# Collations from PostgreSQL's own libraries

## The problem

Only `C.UTF-8` could be sorted, so in a database created with `en_US` or ICU every `ORDER BY name` was refused. Worse,
that database's default was not known to literals or to `jsonb`, whose strings were sorted by their bytes: a wrong answer.

## The choice

A Rust implementation of the Unicode algorithm would follow its own release of the rules. So the crate `locale` calls
the C library and ICU, and a collation is used only in the version that `pg_collation` or `pg_database` records.

DataFusion sorts by bytes, so text needs a key. For ICU that is `ucol_getSortKey`.

## A wrong guess: `strxfrm`

The first version used `strxfrm` for the C library. PostgreSQL stopped trusting it in 2016, and we guessed that glibc's
rewrite of its tables in 2.28 had mended that. On glibc 2.36 with `en_US.UTF-8`, of 150,000 random pairs of up to five
characters, half of them shuffles of each other:

| Alphabet | Pairs that `strxfrm` and `strcoll` order differently |
|---|---|
| ASCII letters, digits and punctuation | 480, such as `0,Z.` and `0,.Z` |
| With accented letters | 142 |
| With other scripts and combining marks | 888 |

No test had noticed, because the machine had no such locale installed. The examples that we read all tie on the first
level, which has the letters and digits.

| Option | Verdict |
|---|---|
| Refuse these locales | They are the commonest default outside containers |
| Imitate `strcoll`'s treatment of runs of punctuation | Right only for the releases that we test |
| **The first level of `strxfrm`, and then a path in a search tree ordered by `strcoll`** | Right wherever the first level is |

Each statement keeps such a tree for each first-level key. A plain `<` calls `strcoll` and needs none.

## The cost

A statement that sorts under such a locale remembers every different text, under one lock, up to 256 MB; then it is
refused. Its keys mean nothing to another statement or node. A test now builds `en_US` with `localedef`, and compares
sorts of 20,000 such texts on both endpoints.
