package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// evict drops the copy's files from this process's mappings and from the page cache.
func evict() {
	folder, err := filepath.Abs(*dir)
	check(err)
	mappings, err := os.ReadFile("/proc/self/maps")
	check(err)
	for line := range strings.Lines(string(mappings)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err == nil && strings.Contains(line, folder+"/") {
			unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_DONTNEED)
		}
	}
	paths, err := filepath.Glob(filepath.Join(folder, "*", "*"))
	check(err)
	for _, path := range paths {
		if f, err := os.Open(path); err == nil {
			check(unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
			f.Close()
		}
	}
}
