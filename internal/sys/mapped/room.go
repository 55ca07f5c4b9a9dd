package mapped

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
)

// Memory returns the bytes that the machine has, or the process's cgroups if that is less. Only Linux tells; elsewhere it is 0.
func Memory() int64 { return memoryOf(os.DirFS("/")).all }

// Fit returns the size for a buffer that should take so many bytes if the process has ample memory. With less, all such
// buffers shrink in proportion, so that together they leave room for the rest.
func Fit(bytes int) int { return fit(bytes, memoryAtStart()) }

var memoryAtStart = sync.OnceValue(Memory)

// KnowsMemory reports whether the system tells of it, and costs nothing.
func KnowsMemory() bool { return memoryAtStart() > 0 }

func fit(bytes int, memory int64) int {
	const ample, least = 2 << 10, 128 // MiB
	if memory == 0 {
		return bytes
	}
	return int(int64(bytes) * min(max(memory>>20, least), ample) / ample)
}

// Room returns how many of those could be given to mapped files, with the ones that are now.
func Room() int64 { return memoryOf(os.DirFS("/")).room }

// Spare returns Room, and how much of that no process has mapped. Other nodes may have their copies in the rest.
func Spare() (room, unmapped int64) {
	m := memoryOf(os.DirFS("/"))
	return m.room, m.unmapped
}

// memory is in bytes.
type memory struct{ all, room, unmapped int64 }

// cgroups has the names by which versions 2 and 1 tell of memory.
var cgroups = []struct{ controller, mount, limit, taken, mapped string }{
	{"", "sys/fs/cgroup", "memory.max", "anon ", "file_mapped "},
	{"memory", "sys/fs/cgroup/memory", "memory.limit_in_bytes", "total_rss ", "total_mapped_file "},
}

// memoryOf looks at the process's own group, as systemd sets it, and at each above it. A container sees its own as the root.
func memoryOf(root fs.FS) (m memory) {
	machine, _ := fs.ReadFile(root, "proc/meminfo")
	m.all, m.room = number(machine, "MemTotal:")<<10, number(machine, "MemAvailable:")<<10
	m.unmapped = m.room - number(machine, "Mapped:")<<10
	for _, version := range cgroups {
		for group, last := groupOf(root, version.controller), ""; group != last; group, last = path.Dir(group), group {
			setting, _ := fs.ReadFile(root, path.Join(version.mount, group, version.limit))
			if limit := number(setting, ""); limit > 0 {
				stat, _ := fs.ReadFile(root, path.Join(version.mount, group, "memory.stat"))
				room := limit - number(stat, version.taken)
				m = memory{min(m.all, limit), min(m.room, room), min(m.unmapped, room-number(stat, version.mapped))}
			}
		}
	}
	return m
}

func groupOf(root fs.FS, controller string) string {
	text, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(text)) {
		if parts := strings.SplitN(strings.TrimSpace(line), ":", 3); len(parts) == 3 && slices.Contains(strings.Split(parts[1], ","), controller) {
			return path.Join("/", parts[2])
		}
	}
	return "/"
}

// number returns what follows a label at the start of a line, or 0 if that is no number.
func number(text []byte, label string) (n int64) {
	for line := range strings.Lines(string(text)) {
		if rest, ok := strings.CutPrefix(line, label); ok {
			_, _ = fmt.Sscan(rest, &n)
			break
		}
	}
	return n
}
