# B56: `import` replaced a database called `..` that was not empty

**How it showed.** In the check of [L7](L7-import-drops-anothers-database.md). The copy took its name, and the import then failed and named the database that had its tables. Nothing was dropped.

**Cause.** The name was a URL's path, which drops `.` and `..`. So another database was asked whether it was empty.

**Fix.** The name is a parameter.

**Test.** `operating/importing`: `a_database_whose_name_is_dots_is_not_taken_for_empty`, which failed before.

**Cost.** None.

**Checked independently.** Its test was run again, and the change was read. Later, databases called `.`, `%2e`, `a&dbname=postgres`, `x?y#z/..` and `dbname=postgres` were each rightly refused as not empty.
On 9498a74, 15 more names were each refused while they had a table, and took the copy once they were empty. Among them were `..`, `../postgres`, `host=x`, `%00`, `-d`, a URL, a space, quotes, a line break and 63 bytes.
