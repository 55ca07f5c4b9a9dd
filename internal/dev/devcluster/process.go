package devcluster

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// Role is the job of a process.
type Role string

// The roles.
const (
	Node   Role = "node"
	Tailer Role = "tailer"
	Log    Role = "log"
)

const (
	interruptPatience = 10 * time.Second
	drainPatience     = 70 * time.Second
	pollGap           = 25 * time.Millisecond
	tailLines         = 30
)

// Process is one process of the levada binary. It keeps its addresses and its folder when it is started again.
type Process struct {
	Role    Role
	Index   int    // among those of its role
	Name    string // such as node0
	Data    string // its folder
	LogFile string // its output, over all its runs
	Addr    string // where a node or a log server takes clients
	Admin   string // what follows http:// in its URL; it begins with the credentials, as admin:TOKEN@

	// These are read at each start.
	CPUs []int    // the only ones that it may run on; needs Linux
	Env  []string // added to this process's
	Args []string // flags; of two with one name, the later counts

	binary string

	mu  sync.Mutex
	run *run // the latest
}

// run is one life of a Process.
type run struct {
	process *os.Process
	exited  chan struct{}
	err     error // set before exited is closed
}

func (p *Process) latest() *run {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.run
}

func (r *run) alive() bool {
	if r == nil {
		return false
	}
	select {
	case <-r.exited:
		return false
	default:
		return true
	}
}

// Start starts a process that is not running, and does not wait for it to be ready.
func (p *Process) Start() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.run.alive() {
		return fmt.Errorf("%s is already running", p.Name)
	}
	output, err := os.OpenFile(p.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer output.Close()
	args, env := p.arguments(), append(os.Environ(), p.Env...)
	for i := slices.Index(args, "--upstream"); i >= 0; i = slices.Index(args, "--upstream") {
		// Every user of the machine can read a command line, and the URL may have a password.
		args, env = slices.Concat(args[:i], args[i+2:]), append(env, "LEVADA_UPSTREAM="+args[i+1])
	}
	cmd := exec.Command(p.binary, args...)
	cmd.Env = env
	cmd.Stdout, cmd.Stderr = output, output

	r := &run{exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// A child takes its CPUs from the thread that starts it, and is killed when that thread ends.
		runtime.LockOSThread()
		err := startChild(cmd, p.CPUs)
		started <- err
		if err == nil {
			r.err = cmd.Wait()
			close(r.exited)
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	r.process, p.run = cmd.Process, r
	return nil
}

func (p *Process) arguments() []string {
	args := []string{string(p.Role)}
	if p.Role == Node {
		args[0] = "serve"
	}
	if p.Addr != "" {
		args = append(args, "--listen", p.Addr)
	}
	return append(args, p.Args...)
}

// SetAddrs replaces the free ports that a node was given. It is for Options.Tune.
func (p *Process) SetAddrs(listen, admin string) {
	credentials, _, _ := strings.Cut(p.Admin, "@")
	p.Addr, p.Admin, p.Args = listen, credentials+"@"+admin, append(p.Args, "--admin", admin)
}

// Running reports whether the process has been started and has not exited. A paused one is running.
func (p *Process) Running() bool { return p.latest().alive() }

// PID returns the id of the process, or 0 if it is not running.
func (p *Process) PID() int {
	if r := p.latest(); r.alive() {
		return r.process.Pid
	}
	return 0
}

// Exited returns a channel that is closed when the latest run has ended.
func (p *Process) Exited() <-chan struct{} { return p.latest().exited }

// Pause freezes the process, with its sockets open. The signal takes effect only once the thread that got it has had a
// turn, and on a busy machine the others go on meanwhile. So it waits for that, where /proc shows it.
func (p *Process) Pause() {
	p.latest().signal(syscall.SIGSTOP)
	const patience = 5 * time.Second // another goroutine may resume it first
	for end := time.Now().Add(patience); time.Now().Before(end); time.Sleep(time.Millisecond) {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", p.PID()))
		if err != nil || strings.Contains(string(stat), ") T ") {
			return
		}
	}
}

// Resume wakes a paused process.
func (p *Process) Resume() { p.latest().signal(syscall.SIGCONT) }

// Kill ends the process as a crash would, and waits for that.
func (p *Process) Kill() { _ = p.latest().end(syscall.SIGKILL, interruptPatience) }

// Interrupt ends the process cleanly but without draining, and waits for that.
func (p *Process) Interrupt() { _ = p.latest().end(syscall.SIGINT, interruptPatience) }

// Stop sends SIGTERM, which drains a node, and waits for the end. It reports an exit that was not clean.
func (p *Process) Stop() error {
	if err := p.latest().end(syscall.SIGTERM, drainPatience); err != nil {
		return p.failure(err)
	}
	return nil
}

func (r *run) signal(signal syscall.Signal) {
	if r.alive() {
		_ = r.process.Signal(signal) // fails only if it has just exited
	}
}

func (r *run) end(signal syscall.Signal, patience time.Duration) error {
	if !r.alive() {
		return nil
	}
	r.signal(signal)
	r.signal(syscall.SIGCONT)
	lastResort := time.AfterFunc(patience, func() { r.signal(syscall.SIGKILL) })
	defer lastResort.Stop()
	<-r.exited
	return r.err
}

// Wipe kills the process if it is running, and deletes its folder.
func (p *Process) Wipe() error {
	p.Kill()
	return os.RemoveAll(p.Data)
}

// Restart stops the process if it is running, starts it, and waits until it is ready.
func (p *Process) Restart(ctx context.Context) error {
	if err := p.Stop(); err != nil {
		return err
	}
	if err := p.Start(); err != nil {
		return err
	}
	return p.WaitReady(ctx)
}

// WaitReady waits until a node says that it is ready, or a log server takes connections. A tailer is ready at once.
// If the process exits first, the error has the end of its output.
func (p *Process) WaitReady(ctx context.Context) error {
	r := p.latest()
	for !p.ready(ctx) {
		select {
		case <-r.exited:
			return p.failure(fmt.Errorf("exited before it was ready (%v)", r.err))
		case <-ctx.Done():
			return p.failure(fmt.Errorf("is not ready: %w", context.Cause(ctx)))
		case <-time.After(pollGap):
		}
	}
	return nil
}

func (p *Process) ready(ctx context.Context) bool {
	switch p.Role {
	case Node:
		var body json.RawMessage
		if slices.Contains(p.Args, "--listen-cert") {
			return getJSON(ctx, "https://"+p.Addr+"/ready", &body) == nil
		}
		return getJSON(ctx, "http://"+p.Addr+"/ready", &body) == nil
	case Log:
		conn, err := net.DialTimeout("tcp", p.Addr, time.Second)
		return err == nil && conn.Close() == nil
	}
	return true
}

// Stats returns a node's counters.
func (p *Process) Stats(ctx context.Context) (map[string]int64, error) {
	var stats map[string]int64
	err := getJSON(ctx, "http://"+p.Admin+"/stats", &stats)
	return stats, err
}

// httpClient trusts any certificate: it only asks our own children how they are.
var httpClient = &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{
	DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true},
}}

func getJSON(ctx context.Context, url string, body any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: %s", url, response.Status)
	}
	return json.NewDecoder(response.Body).Decode(body)
}

// Output returns all that the process has printed, over all its runs.
func (p *Process) Output() string {
	text, _ := os.ReadFile(p.LogFile) // there is none before the first start
	return string(text)
}

// Tail returns the last lines of Output.
func (p *Process) Tail() string {
	lines := slices.Collect(bytes.Lines([]byte(p.Output())))
	return string(bytes.Join(lines[max(0, len(lines)-tailLines):], nil))
}

func (p *Process) failure(err error) error {
	return fmt.Errorf("%s: %w; its output ends:\n%s", p.Name, err, p.Tail())
}
