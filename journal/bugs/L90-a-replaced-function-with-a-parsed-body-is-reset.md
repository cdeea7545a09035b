# L90: `import` gives an extension's function its first body again, if it was replaced with a `RETURN` body and the copy gets another version

**Found by** independent testing of the import's fixes.

**What happens.** `earth()` of `earthdistance` 1.1 was replaced for miles, as its manual suggests. From 15 into 18 the import says that the database equals its source, and a distance of 69 is 111320. A body in quotes is named. 18 can install 1.1, so this is not what is left of L83, and `LIMITS.md` says that the body must be in the scripts.

**Cause.** For a parsed body, `may_be_scripted` (`members.rs:193`) only seeks a statement with the function's name and `RETURN`, in the scripts of any version. The update to 1.2 has one, as has citext's to 1.7 for each of its SQL functions.

**Fix.** The source's version is installed in [a twin](../260-the-import-compares-with-a-twin.md), and the bodies are compared as the server prints them.

**Test.** `tests/bugs/import/replaced_function_with_a_parsed_body_is_reset.sh`, which fails on cba823a5. 2422e60 shows it too.
