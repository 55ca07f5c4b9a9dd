package localpg

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"time"
)

type process struct {
	pid    int
	handle *os.Process
	exited chan struct{}
}

// command runs in its own process group, so that a Ctrl-C reaches only us and we choose the order of stopping.
func (s *Server) command(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, filepath.Join(s.options.Bin, program), args...)
	cmd.Dir = s.dir
	cmd.Env = append(os.Environ(), "LC_ALL=C")
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: s.owner, Setpgid: true}
	return cmd
}

func spawn(cmd *exec.Cmd, logFile string) (*process, error) {
	log, err := os.OpenFile(logFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	dieWithParent(cmd.SysProcAttr)
	started, exited := make(chan error), make(chan struct{})
	go func() {
		runtime.LockOSThread() // to the kernel, the parent is the thread that forked
		defer runtime.UnlockOSThread()
		defer close(exited)
		err := cmd.Start()
		started <- err
		if err == nil {
			_ = cmd.Wait() // the log says why it stopped
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return &process{pid: cmd.Process.Pid, handle: cmd.Process, exited: exited}, nil
}

// end signals the process, if there is one, and reports whether it exited in time.
func (p *process) end(signal syscall.Signal, patience time.Duration) bool {
	if p == nil {
		return true
	}
	_ = p.handle.Signal(signal) // fails only if it has exited
	_ = p.handle.Signal(syscall.SIGCONT)
	select {
	case <-p.exited:
		return true
	case <-time.After(patience):
		return false
	}
}
