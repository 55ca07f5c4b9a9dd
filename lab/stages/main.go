// Command stages runs targets of the Makefile side by side, each on cores of its own, so that a stage that is busy
// cannot make another miss a timeout.
//
//	stages TARGET:CORES...
//
// A stage begins once as many cores are free as it asks for, or all that this process may use if those are fewer.
// Of the stages that fit, the first begins, so name the longest first.
//
// Every stage runs, whichever fails. The output of one that passes is printed as it ends. Then come the times of all,
// with how busy their cores were, and last the output of those that failed. bin/stages has each output as it grows.
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const outputDir = "bin/stages"

// stage belongs to the goroutine that runs it, until it has ended.
type stage struct {
	target string
	needs  int

	cores  []int
	began  time.Time
	took   time.Duration
	idle   float64 // seconds, of all its cores together
	output []byte
	err    error
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	if err := run(ctx, os.Stdout, allowedCores(), os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(ctx context.Context, out io.Writer, cores []int, args []string) error {
	var stages []*stage
	for _, arg := range args {
		target, number, _ := strings.Cut(arg, ":")
		needs, err := strconv.Atoi(number)
		if err != nil || needs < 1 {
			return fmt.Errorf("%q is no stage: write a target of the Makefile and its cores, as in lint:2", arg)
		}
		stages = append(stages, &stage{target: target, needs: min(needs, len(cores))})
	}
	if err := os.MkdirAll(outputDir, 0o755); err != nil {
		return err
	}

	began, ended := time.Now(), make(chan *stage)
	pool := pool{free: cores, waiting: slices.Clone(stages)}
	for range stages {
		for _, s := range pool.admit() {
			fmt.Fprintf(out, "=== make %s begins on %d cores\n", s.target, len(s.cores))
			go func() { s.err = s.run(ctx); ended <- s }()
		}
		s := <-ended
		if pool.release(s); s.err == nil {
			fmt.Fprintf(out, "=== make %s passed\n%s", s.target, s.output)
		} else {
			fmt.Fprintf(out, "=== make %s FAILED; its output comes last, and is in %s\n", s.target, outputDir)
		}
	}
	return report(out, stages, began)
}

// pool has the cores that no stage holds, and the stages that have yet to begin.
type pool struct {
	free    []int
	waiting []*stage
}

// admit gives cores to each waiting stage that now fits, and returns those.
func (p *pool) admit() (admitted []*stage) {
	for _, s := range p.waiting {
		if s.needs <= len(p.free) {
			s.cores, p.free = p.free[:s.needs], p.free[s.needs:]
			admitted = append(admitted, s)
		}
	}
	p.waiting = slices.DeleteFunc(p.waiting, func(s *stage) bool { return s.cores != nil })
	return admitted
}

func (p *pool) release(s *stage) {
	p.free = slices.Concat(p.free, s.cores)
	slices.Sort(p.free)
}

func (s *stage) run(ctx context.Context) error {
	// A pipe would keep the stage waiting for any server that a test has left behind.
	log, err := os.Create(filepath.Join(outputDir, s.target+".txt"))
	if err != nil {
		return err
	}
	defer log.Close()
	words := []string{"make", "--no-print-directory", s.target, fmt.Sprint("CORES=", len(s.cores))}
	if _, err := exec.LookPath("taskset"); err == nil { // macOS cannot keep a process to some cores
		words = append([]string{"taskset", "-c", formatCores(s.cores)}, words...)
	}
	cmd := exec.CommandContext(ctx, words[0], words[1:]...)
	// Linux may share a core out by session, and spreads a session's share over all the cores that it uses. In one
	// session, the stages would get almost nothing beside a Postgres backend, which has its own.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGTERM) }
	cmd.Stdout, cmd.Stderr = log, log
	s.began = time.Now()
	idle := idleSeconds(s.cores)
	failure := cmd.Run()
	s.took, s.idle = time.Since(s.began), idleSeconds(s.cores)-idle
	if s.output, err = os.ReadFile(log.Name()); err != nil {
		return err
	}
	return failure
}

func report(out io.Writer, stages []*stage, began time.Time) error {
	var failed []string
	for _, s := range stages {
		verdict := "passed"
		if s.err != nil {
			verdict, failed = "FAILED", append(failed, s.target)
		}
		fmt.Fprintf(out, "%-14s at %6v, for %6v on %2d cores", s.target, s.began.Sub(began).Round(time.Second),
			s.took.Round(time.Second), len(s.cores))
		if runtime.GOOS == "linux" {
			fmt.Fprintf(out, ", %3.0f%% busy", 100-100*s.idle/s.took.Seconds()/float64(len(s.cores)))
		}
		fmt.Fprintf(out, "  %s\n", verdict)
	}
	fmt.Fprintf(out, "together %v\n", time.Since(began).Round(time.Second))
	for _, s := range stages {
		if s.err != nil {
			fmt.Fprintf(out, "=== make %s FAILED: %v\n%s", s.target, s.err, s.output)
		}
	}
	if len(failed) > 0 {
		return fmt.Errorf("FAILED: %s", strings.Join(failed, ", "))
	}
	return nil
}
