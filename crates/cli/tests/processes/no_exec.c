// Lets no memory become executable, as systemd's MemoryDenyWriteExecute does. It needs Linux 6.3.
#include <stdio.h>
#include <sys/prctl.h>

enum { SET_MDWE = 65, REFUSE_EXEC_GAIN = 1 };

__attribute__((constructor)) static void refuse(void) {
  if (prctl(SET_MDWE, REFUSE_EXEC_GAIN, 0L, 0L, 0L)) fputs("this kernel lacks PR_SET_MDWE\n", stderr);
}
