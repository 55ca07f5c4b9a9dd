package main

import (
	"context"
	"errors"
	"os"
	"regexp"
	"strconv"
	"time"
)

// untilMemoryIsShort returns a context that ends before the machine runs out of memory, which some of the bugs take
// without bound.
func untilMemoryIsShort(ctx context.Context) context.Context {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		defer cancel(errors.New("stopped, because the machine had under 2 GiB of memory left"))
		for ctx.Err() == nil && availableGiB() >= 2 {
			time.Sleep(200 * time.Millisecond)
		}
	}()
	return ctx
}

var (
	memAvailable = regexp.MustCompile(`MemAvailable: +(\d+)`)
	wholeNumber  = regexp.MustCompile(`^(\d+)`)
	anonOrShmem  = regexp.MustCompile(`(?m)^(?:anon|shmem) (\d+)`)
)

// availableGiB is the memory that is left on the machine, or in its container if that is less. Off Linux it is a guess.
func availableGiB() int {
	kib, known := sumIn("/proc/meminfo", memAvailable)
	if !known {
		return 8
	}
	left := kib << 10
	if limit, limited := sumIn("/sys/fs/cgroup/memory.max", wholeNumber); limited {
		used, _ := sumIn("/sys/fs/cgroup/memory.stat", anonOrShmem)
		left = min(left, limit-used)
	}
	return left >> 30
}

// sumIn adds up the numbers that a pattern finds in a file.
func sumIn(file string, number *regexp.Regexp) (sum int, found bool) {
	text, _ := os.ReadFile(file)
	for _, m := range number.FindAllSubmatch(text, -1) {
		n, _ := strconv.Atoi(string(m[1]))
		sum, found = sum+n, true
	}
	return sum, found
}
