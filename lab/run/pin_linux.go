package run

import (
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// pin sets aside the highest of this process's CPUs for the nodes, and moves this process, and so all else that it
// starts, to the rest.
func (r *runner) pin() error {
	if r.NodeCores <= 0 {
		return nil
	}
	var rest unix.CPUSet
	if err := unix.SchedGetaffinity(0, &rest); err != nil {
		return err
	}
	var cpus []int
	for cpu := 0; len(cpus) < rest.Count(); cpu++ {
		if rest.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	r.nodeCPUs = make([][]int, r.Nodes)
	for i := range r.Nodes * r.NodeCores {
		cpu := cpus[len(cpus)-1-i%len(cpus)]
		r.nodeCPUs[i/r.NodeCores] = append(r.nodeCPUs[i/r.NodeCores], cpu)
		rest.Clear(cpu)
	}
	if rest.Count() == 0 {
		r.warnings = append(r.warnings, fmt.Sprintf("this machine has %d CPUs, so the nodes had to share theirs",
			len(cpus)))
		return nil
	}
	// Twice, since a thread that starts meanwhile takes the CPUs of the one that starts it.
	for range 2 {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if err := unix.SchedSetaffinity(id, &rest); err != nil && err != unix.ESRCH {
				return fmt.Errorf("moving off the nodes' CPUs: %w", err)
			}
		}
	}
	return nil
}
