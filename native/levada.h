/* Levada's client for native apps. Every string is JSON in UTF-8 that ends with a zero byte: see json.md.
 *
 * Any thread may call any function. None waits for the network. The library copies the strings that it is given, and the
 * caller gives each string that it gets back to levada_free.
 *
 * The library runs on small stacks, so every signal handler in the process needs SA_ONSTACK. Each call adds that flag
 * where it is missing, and holds SIGPROF back until it returns. If you install a handler while a client is open, set
 * the flag yourself. */
#ifndef LEVADA_H
#define LEVADA_H

#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* Names an open client. It is never 0 and is never used twice, so a call with a closed one just gets the error "closed". */
typedef uintptr_t levada_client;

/* Says that levada_events has news. It runs on a thread of the library's, and not again until levada_events has been called.
 * It must return at once, and must not call levada_close. Its arguments are those given to levada_open. */
typedef void (*levada_wake)(int64_t tag, void *context);

/* Reads the user's store, and connects in the background. Returns {"client": NUMBER}, or {"error": ...}.
 * Call levada_events once after this: wake is not called before that. It may be NULL, if you poll. */
char *levada_open(const char *options, levada_wake wake, int64_t tag, void *context);

/* Carries out one request. Returns its reply, or {"error": ...}. */
char *levada_call(levada_client client, const char *request);

/* Returns a list of what has happened since the last call, which may be empty. Apply the lists in the order of the calls. */
char *levada_events(levada_client client);

/* Ends the client. When this returns, wake is not running and is never called again. Unsaved writes stay in the store.
 * Closing it again does nothing. */
void levada_close(levada_client client);

/* Frees a string that the library has returned. NULL is ignored. */
void levada_free(char *text);

#ifdef __cplusplus
}
#endif

#endif
