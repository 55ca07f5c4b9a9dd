/* An app in C, which the tests steer. It reads lines, which are "open OPTIONS", "close", "profile" or a request, and answers each with
 * NANOSECONDS, REPLY and EVENTS, between tabs. The time covers the call and its events. When it is woken, it prints EVENTS. */
#include <inttypes.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#include "levada.h"

static pthread_mutex_t turn = PTHREAD_MUTEX_INITIALIZER; /* keeps the lists of events in order */
static levada_client client;
static int bell[2];

static void wake(int64_t tag, void *context) {
  if (tag != INT64_MIN || context != bell || write(bell[1], "", 1) != 1) abort();
}

static void *follow(void *unused) {
  for (char ring; read(bell[0], &ring, 1) == 1;) {
    pthread_mutex_lock(&turn);
    if (client != 0) {
      char *events = levada_events(client);
      printf("%s\n", events);
      fflush(stdout);
      levada_free(events);
    }
    pthread_mutex_unlock(&turn);
  }
  return unused;
}

/* A sampling profiler, as Dart's is: it starts late, and its handler uses the stack that it finds. */
static void sample(int number) {
  volatile char frames[16384];
  for (size_t i = 0; i < sizeof frames; i++) frames[i] = (char)number;
}

static void *profile(void *thread) {
  struct sigaction action = {.sa_handler = sample, .sa_flags = SA_RESTART};
  if (sigaction(SIGPROF, &action, NULL) != 0) abort();
  while (pthread_kill(*(pthread_t *)thread, SIGPROF) == 0) usleep(200);
  return NULL;
}

static int64_t now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return (int64_t)t.tv_sec * 1000000000 + t.tv_nsec;
}

int main(void) {
  pthread_t follower, profiler, self = pthread_self();
  if (pipe(bell) != 0 || pthread_create(&follower, NULL, follow, NULL) != 0) return 1;
  char *line = NULL;
  for (size_t size = 0; getline(&line, &size, stdin) > 0;) {
    pthread_mutex_lock(&turn);
    int64_t began = now();
    char *reply = NULL;
    if (strncmp(line, "open ", 5) == 0) {
      reply = levada_open(line + 5, wake, INT64_MIN, bell);
      sscanf(reply, "{\"client\":%" SCNuPTR, &client);
    } else if (strcmp(line, "close\n") == 0) {
      levada_close(client);
      client = 0;
    } else if (strcmp(line, "profile\n") == 0) {
      if (pthread_create(&profiler, NULL, profile, &self) != 0) return 1;
    } else {
      reply = levada_call(client, strcmp(line, "NULL\n") == 0 ? NULL : line);
    }
    char *events = client != 0 ? levada_events(client) : NULL;
    printf("%" PRId64 "\t%s\t%s\n", now() - began, reply ? reply : "{}", events ? events : "[]");
    fflush(stdout);
    levada_free(reply);
    levada_free(events);
    pthread_mutex_unlock(&turn);
  }
  return 0;
}
