// Makes each flush of the WAL take 2 ms longer, as on a network disk. It needs Linux.
//
//     cc -shared -fPIC -o /tmp/slowflush.so scripts/slowflush.c
//     LD_PRELOAD=/tmp/slowflush.so go test ./internal/pg/tail -run '^$' -bench 'Tail|Drain' -benchtime 1x
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>

int fdatasync(int file) {
	nanosleep(&(struct timespec){.tv_nsec = 2000000}, NULL);
	return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(file);
}
