#include "shim.h"

#define KB ((int64) 1 << 10)

/* Of the current role's definitions, or of everybody's. */
int64 census_bytes(bool is_of_all);
void census_check_constants(Oid class, Oid object);
