package mapped

import (
	"fmt"
	"os"
	"strings"
)

// Memory returns the bytes that the machine has, or its container if that is less. Only Linux tells; elsewhere it is 0.
func Memory() int64 { return contained(number("/proc/meminfo", "MemTotal:")<<10, 0) }

// Room returns how many of those could hold mapped files, with the ones that do now.
func Room() int64 {
	return contained(number("/proc/meminfo", "MemAvailable:")<<10, number("/sys/fs/cgroup/memory.stat", "anon "))
}

func contained(bytes, taken int64) int64 {
	if limit := number("/sys/fs/cgroup/memory.max", ""); limit > 0 {
		return min(bytes, limit-taken)
	}
	return bytes
}

// number returns what follows a label at the start of a line of a file, or 0 if that is no number.
func number(path, label string) (n int64) {
	text, _ := os.ReadFile(path)
	for line := range strings.Lines(string(text)) {
		if rest, ok := strings.CutPrefix(line, label); ok {
			_, _ = fmt.Sscan(rest, &n)
			break
		}
	}
	return n
}
