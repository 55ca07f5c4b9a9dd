package devcluster

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// startChild must run on a locked thread that ends with the child. The child gets its own process group, so that
// Ctrl-C reaches only the parent, which stops its children in order.
func startChild(cmd *exec.Cmd, cpus []int) error {
	if len(cpus) > 0 {
		var set unix.CPUSet
		for _, cpu := range cpus {
			set.Set(cpu)
		}
		if err := unix.SchedSetaffinity(0, &set); err != nil {
			return fmt.Errorf("pin to CPUs %v: %w", cpus, err)
		}
	}
	// Linux may share a core out by session, and each Postgres backend has its own. See journal/1201.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	return cmd.Start()
}

// PinToOneCore confines a running process to one of its CPUs, until unpin is called.
func (p *Process) PinToOneCore() (unpin func() error, err error) {
	pid := p.PID()
	var all, one unix.CPUSet
	if err := unix.SchedGetaffinity(pid, &all); err != nil {
		return nil, err
	}
	for cpu, skip := 0, p.Index%all.Count(); one.Count() == 0; cpu++ {
		if all.IsSet(cpu) {
			skip--
			if skip < 0 {
				one.Set(cpu)
			}
		}
	}
	confine := func(set *unix.CPUSet) error {
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			_ = unix.SchedSetaffinity(id, set) // the thread may have ended
		}
		return err
	}
	return func() error { return confine(&all) }, confine(&one)
}

// ShareOneCore confines some processes of one thread each, and those that they fork, to the last of this one's cores. Unpin
// frees those that pids names by then.
func ShareOneCore(pids func() []int) (unpin func(), err error) {
	var all, one unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		return nil, err
	}
	for cpu, left := 0, all.Count(); left > 0; cpu++ {
		if all.IsSet(cpu) {
			left--
			one.Zero()
			one.Set(cpu)
		}
	}
	confine := func(set *unix.CPUSet) {
		for _, pid := range pids() {
			_ = unix.SchedSetaffinity(pid, set) // it may have ended
		}
	}
	confine(&one)
	return func() { confine(&all) }, nil
}
