//go:build !linux

package devcluster

import (
	"errors"
	"os/exec"
)

// startChild leaves the child in our process group, so that at least a terminal's signals reach it.
func startChild(cmd *exec.Cmd, cpus []int) error {
	if len(cpus) > 0 {
		return errors.New("pinning a process to CPUs needs Linux")
	}
	return cmd.Start()
}

// PinToOneCore needs Linux.
func (p *Process) PinToOneCore() (unpin func() error, err error) { return nil, errors.ErrUnsupported }

// ShareOneCore needs Linux.
func ShareOneCore(func() []int) (unpin func(), err error) { return nil, errors.ErrUnsupported }
