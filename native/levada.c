/* The functions of levada.h that main.go does not export by itself. */
#include <stdlib.h>

#include "_cgo_export.h"

char *levada_open(const char *options, levada_wake wake, int64_t tag, void *context) {
  return goOpen(options, wake, tag, (uintptr_t)context);
}

void levada_free(char *text) { free(text); }
