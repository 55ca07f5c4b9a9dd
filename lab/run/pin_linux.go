package run

import (
	"cmp"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// pin sets aside the highest of this process's CPUs for the nodes, and moves this process, and so all else that it
// starts, to the rest, until unpin is called.
func (r *runner) pin() (unpin func() error, err error) {
	var all unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		return nil, err
	}
	rest, unpin := all, func() error { return moveTo(all) }
	if r.NodeCores <= 0 {
		return unpin, nil
	}
	var cpus []int
	for cpu := 0; len(cpus) < rest.Count(); cpu++ {
		if rest.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	r.nodeCPUs = make([][]int, cmp.Or(r.Machines, r.Nodes))
	for i := range len(r.nodeCPUs) * r.NodeCores {
		cpu := cpus[len(cpus)-1-i%len(cpus)]
		r.nodeCPUs[i/r.NodeCores] = append(r.nodeCPUs[i/r.NodeCores], cpu)
		rest.Clear(cpu)
	}
	if rest.Count() == 0 {
		r.warnings = append(r.warnings, fmt.Sprintf("this machine has %d CPUs, so the nodes had to share theirs",
			len(cpus)))
		return unpin, nil
	}
	return unpin, moveTo(rest)
}

func moveTo(cpus unix.CPUSet) error {
	// Twice, since a thread that starts meanwhile takes the CPUs of the one that starts it.
	for range 2 {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if err := unix.SchedSetaffinity(id, &cpus); err != nil && err != unix.ESRCH {
				return fmt.Errorf("moving to other CPUs: %w", err)
			}
		}
	}
	return nil
}
