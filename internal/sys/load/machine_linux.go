package load

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// readMachine returns nothing if the kernel does not tell.
func readMachine() (sum machineTime) {
	var allowed unix.CPUSet
	fs, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return sum
	}
	stat, _ := fs.Stat()
	for number, core := range stat.CPU {
		if allowed.IsSet(int(number)) {
			sum.taken += core.User + core.System + core.IRQ + core.SoftIRQ + core.Steal
			sum.free += core.Idle + core.Iowait + core.Nice // work that is nice gives way
		}
	}
	return sum
}
