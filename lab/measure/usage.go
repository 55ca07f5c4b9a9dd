package measure

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"
)

// Role says whose cost a process is.
type Role string

// The roles.
const (
	Node     Role = "node"
	Tailer   Role = "tailer"
	Log      Role = "log"
	Records  Role = "records"
	Postgres Role = "postgres"
	Clients  Role = "clients"
	Writers  Role = "writers"
	Observer Role = "observer"
)

// Process is one to be measured, together with its children if it is a Postgres.
type Process struct {
	Role Role
	Name string // unique in the run, and the same after a restart
	PID  int
}

// Usage is what a process used since the last reading, as the kernel counts it.
type Usage struct {
	Role       Role
	Name       string
	Time       Time
	CPUSeconds float64
	AnonBytes  int64 // resident
	FileBytes  int64 // resident, and backed by a file or by shared memory
}

// Meter reads /proc. Where there is none, it reads nothing. One goroutine may use it.
type Meter struct{ spent map[int]time.Duration }

// Read returns the usage of those processes that are running. The first call gives no CPU time.
func (m *Meter) Read(now Time, processes []Process) (usages []Usage) {
	spent, children := map[int]time.Duration{}, sync.OnceValue(cpuByParent)
	for _, p := range processes {
		own := readStat(p.PID)
		if own == nil {
			continue
		}
		cpu := own.cpu
		if p.Role == Postgres || p.Role == Records {
			cpu += own.endedChildrenCPU + children()[p.PID]
		}
		memory := readStatus(p.PID)
		usage := Usage{
			Role: p.Role, Name: p.Name, Time: now,
			AnonBytes: memory["RssAnon"], FileBytes: memory["RssFile"] + memory["RssShmem"],
		}
		if m.spent != nil {
			usage.CPUSeconds = (cpu - m.spent[p.PID]).Seconds()
		}
		spent[p.PID], usages = cpu, append(usages, usage)
	}
	m.spent = spent
	return usages
}

// cpuByParent adds up what each process's living children have used.
func cpuByParent() map[int]time.Duration {
	sums := map[int]time.Duration{}
	for _, pid := range PIDs() {
		if child := readStat(pid); child != nil {
			sums[child.parent] += child.cpu
		}
	}
	return sums
}

// PIDs lists this machine's processes.
func PIDs() (pids []int) {
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil {
			pids = append(pids, pid)
		}
	}
	return pids
}

const clockTick = 10 * time.Millisecond

type stat struct {
	parent                int
	cpu, endedChildrenCPU time.Duration
}

// readStat returns nil if there is no such process.
func readStat(pid int) *stat {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	fields := strings.Fields(string(text[bytes.LastIndexByte(text, ')')+1:]))
	if len(fields) < 15 {
		return nil
	}
	field := func(number int) int { // as proc(5) numbers them
		n, _ := strconv.Atoi(fields[number-3])
		return n
	}
	return &stat{
		parent: field(4), cpu: time.Duration(field(14)+field(15)) * clockTick,
		endedChildrenCPU: time.Duration(field(16)+field(17)) * clockTick,
	}
}

func readStatus(pid int) map[string]int64 {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	sizes := map[string]int64{}
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) == 3 && fields[2] == "kB" {
			kilobytes, _ := strconv.ParseInt(fields[1], 10, 64)
			sizes[strings.TrimSuffix(fields[0], ":")] = kilobytes << 10
		}
	}
	return sizes
}
