# B257: The row store cannot load a library on `ALTER SYSTEM`'s path, or one whose name lacks `.so`

**Found by** independent testing of the primary's fixes.

**Cause.** B236's fix goes by the row store's own `dynamic_library_path`, which lacks what `ALTER SYSTEM` has stored: 58P01, as at 2422e60. And it allows only names with `.so`, not the function's own file (`allow_libraries_in`): 42501.

**Open,** and not tried.

**Test.** `tests/bugs/forks/library_on_the_servers_path_is_out_of_reach.sh`.
