package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

const (
	outputDir = "bin/known"
	timeLimit = 10 * time.Minute // for each test; the longest takes four on busy cores
)

// launchers has the command for each kind of file.
var launchers = map[string][]string{
	".ts":  {"node_modules/.bin/vitest", "run", "--mode", "known"},
	".mjs": {"sh", "-c", `CHECK_BUILT=1 CHECK_MAIN="$0" exec lab/blackbox/run`},
	".sh":  {"bash"},
}

type verdict string

const (
	shows        verdict = "shows"
	didNotShow   verdict = "did not show this time"
	otherFailure verdict = "failed for another reason"
)

func testBinary(pkg string) string {
	binary, _ := filepath.Abs(filepath.Join(outputDir, strings.ReplaceAll(pkg, "/", "-")+".test"))
	return binary
}

// build makes each Go package's test binary once.
func build(ctx context.Context, bugs []bug) error {
	if err := os.MkdirAll(outputDir, 0o755); err != nil {
		return err
	}
	var builds errgroup.Group
	builds.SetLimit(3)
	begun := map[string]bool{}
	for _, b := range bugs {
		if len(b.tests) == 0 || begun[b.path] {
			continue
		}
		begun[b.path] = true
		builds.Go(func() error {
			cmd := exec.CommandContext(ctx, "go", "test", "-c", "-tags", "invariants,knownbugs", "-vet", "off",
				"-o", testBinary(b.path), "./"+b.path)
			if out, err := cmd.CombinedOutput(); err != nil {
				return fmt.Errorf("the tests of %s do not build: %w\n%s", b.path, err, out)
			}
			return nil
		})
	}
	return builds.Wait()
}

// runAll runs as many tests at once as the machine has room for, and prints each verdict as it comes.
func runAll(ctx context.Context, bugs []bug) map[verdict]int {
	// Cores are given out in thirds, of which a test that mostly waits takes one.
	allThirds, allGiB := 3*max(runtime.NumCPU(), 3), max(availableGiB()/2, 1)
	thirds, memory := semaphore.NewWeighted(int64(allThirds)), semaphore.NewWeighted(int64(allGiB))
	var (
		running sync.WaitGroup
		mu      sync.Mutex
		count   = map[verdict]int{}
	)
	// The heavy tests are also the long ones, so they begin first.
	slices.SortStableFunc(bugs, func(a, b bug) int { return cmp.Compare(b.cores, a.cores) })
	for _, b := range bugs {
		needThirds, needGiB := int64(min(max(3*b.cores, 1), allThirds)), int64(min(max(b.gib, 1), allGiB))
		if thirds.Acquire(ctx, needThirds) != nil || memory.Acquire(ctx, needGiB) != nil {
			break
		}
		running.Go(func() {
			defer thirds.Release(needThirds)
			defer memory.Release(needGiB)
			began := time.Now()
			v, detail := b.judge(b.try(ctx))
			mu.Lock()
			defer mu.Unlock()
			count[v]++
			fmt.Printf("%-4s %-25s %3.0f s  %.160s\n", b.id, v, time.Since(began).Seconds(), detail)
		})
	}
	running.Wait()
	return count
}

// judge says what a test's output and error mean, with the words that prove it.
func (b bug) judge(output string, err error) (verdict, string) {
	switch {
	case err == nil && strings.Contains(output, "--- SKIP"):
		return didNotShow, "a test skipped itself"
	case err == nil:
		return didNotShow, ""
	case b.proof.MatchString(output):
		return shows, strings.Join(strings.Fields(b.proof.FindString(output)), " ")
	default:
		return otherFailure, err.Error()
	}
}

// try runs the bug's test, with a temporary folder of its own that is removed however the test ends.
func (b bug) try(ctx context.Context) (output string, err error) {
	scratch, err := os.MkdirTemp("", b.id+"-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(scratch)
	if err := os.Chmod(scratch, 0o755); err != nil { // under root, Postgres runs as another user
		return "", err
	}
	log, err := os.Create(filepath.Join(outputDir, b.id+".txt"))
	if err != nil {
		return "", err
	}
	defer log.Close()

	ctx, cancel := context.WithTimeoutCause(ctx, timeLimit, fmt.Errorf("stopped after %v", timeLimit))
	defer cancel()
	ctx = untilMemoryIsShort(ctx)
	cmd := b.command(ctx)
	cmd.Env = append(cmd.Environ(), "TMPDIR="+scratch, "NO_COLOR=1")
	if path.Ext(b.path) == ".mjs" {
		cmd.Env = append(cmd.Env, fmt.Sprint("CHECK_PORT=", nextScenePort()))
	}
	cmd.Stdout, cmd.Stderr = log, log
	// Servers that are in process groups of their own die with the process that started them.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGTERM) }
	cmd.WaitDelay = 3 * time.Second
	if err := cmd.Start(); err != nil {
		return "", err
	}
	err = cmd.Wait()
	_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)
	text, readErr := os.ReadFile(log.Name())
	return string(text), errors.Join(cmp.Or(context.Cause(ctx), err), readErr)
}

var scenesBegun atomic.Int64

// nextScenePort gives each scene a hundred ports of its own, from CHECK_PORT on.
func nextScenePort() int {
	first, _ := strconv.Atoi(os.Getenv("CHECK_PORT"))
	return cmp.Or(first, 22000) + 100*int(scenesBegun.Add(1)-1)
}

func (b bug) command(ctx context.Context) *exec.Cmd {
	if len(b.tests) == 0 {
		words := slices.Concat(launchers[path.Ext(b.path)], []string{b.path})
		return exec.CommandContext(ctx, words[0], words[1:]...)
	}
	cmd := exec.CommandContext(ctx, testBinary(b.path), "-test.v", "-test.parallel", "8",
		"-test.run", "^("+strings.Join(b.tests, "|")+")$")
	cmd.Dir = b.path
	return cmd
}
