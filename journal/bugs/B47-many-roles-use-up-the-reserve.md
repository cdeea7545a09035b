# B47: many roles use up the room for definitions (open)

**How it showed.** In `columnar/many_roles_use_up_the_reserve` one role makes 61, and each defines until it is refused. A role that has nothing then gets 53400 for a table.

**Cause.** [C14](C14-copies-of-an-enum.md)'s fix bounds all definitions together. The last quarter is for roles that have under a 128th, so about 32 such roles take it.

**Why it is kept.** Before, the same role filled the query nodes, and others' queries failed. Now queries and writes go on, and a superuser can drop the objects or raise the limit.

**No fix was tried.** Any bound on the whole can be reached by one who makes roles at will. They would have to count as their maker's, whom PostgreSQL 15 does not record.
Where it is recorded, one administrator has usually made all roles, so none would be small and the reserve would be of use to nobody. And on 15 such a role can join any other that is no superuser, and drop its tables.
