// Makes Postgres dawdle where tests and Levada are apt to assume that it does not: between streaming a commit and
// showing it to queries, before a statement, and before a backend ends. It needs Linux.
//
//     cc -shared -fPIC -o /tmp/dawdle.so scripts/dawdle.c && LD_PRELOAD=/tmp/dawdle.so go test ./internal/pg/tail ./e2e
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <signal.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>

static int in_postgres;

// Postgres later writes over its name.
__attribute__((constructor)) static void start(void) {
	in_postgres = strcmp(program_invocation_short_name, "postgres") == 0;
}

static void nap(int one_in, long ms) {
	int saved = errno;
	struct timespec t;
	clock_gettime(CLOCK_MONOTONIC, &t);
	unsigned long draw = t.tv_nsec * 2654435761UL >> 16;
	if (in_postgres && draw % one_in == 0)
		nanosleep(&(struct timespec){.tv_nsec = ms * 1000000}, NULL);
	errno = saved;
}

// A backend wakes the senders of WAL with SIGURG once it has flushed its commit.
int kill(pid_t pid, int signal) {
	int result = ((int (*)(pid_t, int))dlsym(RTLD_NEXT, "kill"))(pid, signal);
	if (signal == SIGURG) {
		nap(12, 40);
		nap(200, 300);
	}
	return result;
}

ssize_t recv(int socket, void *into, size_t most, int flags) {
	ssize_t n = ((ssize_t(*)(int, void *, size_t, int))dlsym(RTLD_NEXT, "recv"))(socket, into, most, flags);
	if (n == 0 || (n == 5 && *(char *)into == 'X'))
		nap(3, 60);
	else if (n > 0)
		nap(200, 30);
	return n;
}
