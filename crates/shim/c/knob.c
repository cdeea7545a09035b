#include "shim.h"
#include <fcntl.h>
int knob(const char *name, int fallback)
{
    static struct { const char *name; int value; pid_t pid; } seen[16];
    char path[100], text[20] = {0};
    int i = 0, fd;
    while (seen[i].name && seen[i].name != name) i++;
    if (seen[i].name && seen[i].pid == MyProcPid) return seen[i].value;
    snprintf(path, sizeof(path), "/dev/shm/knobs/%s", name);
    if ((fd = REAL(open)(path, O_RDONLY)) >= 0) { REAL(read)(fd, text, 19); REAL(close)(fd); fallback = atoi(text); }
    seen[i].name = name; seen[i].pid = MyProcPid;
    return seen[i].value = fallback;
}
