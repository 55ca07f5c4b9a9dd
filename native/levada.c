/* The functions of levada.h. Each makes it safe for its thread to run Go, and then calls main.go. */
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>

#include "_cgo_export.h"

/* Go runs on stacks of a few KB, which a signal's frame would overrun. So each handler in the process must use the
 * alternate stack. Go sees to that as it is loaded, and this does the same for the handlers that have come since. */
static void move_handlers_to_alternate_stack(void) {
  for (int number = 1; number < NSIG; number++) {
    struct sigaction action;
    if (sigaction(number, NULL, &action) == 0 && action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN &&
        !(action.sa_flags & SA_ONSTACK)) {
      action.sa_flags |= SA_ONSTACK;
      sigaction(number, &action, NULL);
    }
  }
}

/* Returns the mask to restore. A profiler may also start during the call, so its signal waits. Others must not: a
 * collector that stops threads by a signal could then wait for a call that waits for one of them. */
static sigset_t enter(void) {
  sigset_t profiling, before;
  sigemptyset(&profiling);
  sigaddset(&profiling, SIGPROF);
  pthread_sigmask(SIG_BLOCK, &profiling, &before);
  move_handlers_to_alternate_stack();
  return before;
}

static char *leave(const sigset_t *mask, char *reply) {
  pthread_sigmask(SIG_SETMASK, mask, NULL);
  return reply;
}

char *levada_open(const char *options, levada_wake wake, int64_t tag, void *context) {
  sigset_t mask = enter();
  return leave(&mask, goOpen(options, wake, tag, (uintptr_t)context));
}

char *levada_call(levada_client client, const char *request) {
  sigset_t mask = enter();
  return leave(&mask, goCall(client, request));
}

char *levada_events(levada_client client) {
  sigset_t mask = enter();
  return leave(&mask, goEvents(client));
}

void levada_close(levada_client client) {
  sigset_t mask = enter();
  goClose(client);
  leave(&mask, NULL);
}

void levada_free(char *text) { free(text); }
