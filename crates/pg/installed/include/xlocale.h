/* conda-forge's PostgreSQL was configured for a C library that had this header. Today's has it all in locale.h. */
#include <locale.h>
