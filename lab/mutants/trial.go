package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

// trial is an ordinary way to look for bugs: a run of the lab, or some tests. None is made for one mutant.
type trial struct {
	tests string // the package whose tests it runs; empty for the lab
	args  string // {seed} stands for the seed, and {dir} for an empty folder
}

const (
	tallyboard = "--workload examples/tallyboard/workload "
	shortCrash = "--scale 0.001 --clients 120 --commits 30 --full-clients 12 --states 400 --warmup 1 --seconds 10 " +
		"--nodes 2 --fault kill-node --scenario absence --scenario-share 0.05"
	seeds = "-first {seed}0000 -seeds 2000 -postgres-every 20 -shrink=false"
)

var trials = map[string]trial{
	"tallyboard-crash": {args: tallyboard + shortCrash},
	// A client gets its record up to ten seconds after it has loaded, and until then resumes by content.
	"tallyboard-late-crash": {args: tallyboard + shortCrash + " --warmup 12"},
	"films":                 {args: "--workload internal/dev/workload/testdata/films --full-clients 12 --states 200 --warmup 1 --seconds 8 --embedded"},
	"forum-crash": {args: "--workload internal/dev/workload/testdata/forum --full-clients 12 --states 200 --warmup 1 --seconds 8 " +
		"--nodes 2 --fault kill-node"},
	// One client in a hundred is a full one, as in the small install, so the thin ones must notice.
	"tallyboard-thin": {args: tallyboard + "--scale 0.002 --clients 1200 --commits 100 --full-clients 12 --states 200 " +
		"--spot-checks 1200 --warmup 1 --seconds 10 --embedded"},

	"simulation":           {"./lab/oracle", "-test.run TestRandomCases " + seeds},
	"aggregate-simulation": {"./lab/oracle", "-test.run TestRandomAggregates " + seeds},
	"subtotal-simulation":  {"./lab/oracle", "-test.run TestRandomSubtotals " + seeds},
	"measure-simulation":   {"./lab/oracle", "-test.run TestRandomMeasures " + seeds},
	"long-lives":           {"./lab/oracle", "-test.run TestRandomLongLives -first {seed}0000 -shrink=false"},
	"node-under-load":      {"./lab/oracle", "-test.run UnderLoad -first {seed}0000 -load-rounds 3"},
	"twins":                {"./lab/oracle", "-test.run TestHiddenRows -first {seed}0000 -keep {dir}"},

	// These take no seed, so their three runs differ only in their timing.
	"changelog-tests": {"./internal/changelog", "-test.run Chain|Tailers|Forked"},
	"declare-tests":   {"./internal/query/declare", ""},
	"gateway-tests":   {"./internal/session/gateway", ""},
	"hub-tests":       {"./internal/engine/groups", "-test.run Hidden|Common|CutShort|LosesAccess"},
	"query-tests":     {"./internal/query/compile", ""},
	"replica-tests":   {"./client/replica", ""},
	"store-tests":     {"./internal/store", "-test.run Random|Kept"},
	"walk-tests":      {"./internal/ivm", "-test.run Walked"},
	"write-tests":     {"./internal/write", ""},
}

const trialTimeout = 8 * time.Minute

// build compiles the server, or the tests, with an overlay. The lab itself is never built with one.
func (t trial) build(ctx context.Context, overlay, program string) error {
	args := []string{"build", "-overlay", overlay, "-o", program, "./cmd/levada"}
	if t.tests != "" {
		args = []string{"test", "-c", "-vet", "off", "-tags", "invariants", "-overlay", overlay, "-o", program, t.tests}
	}
	if output, err := exec.CommandContext(ctx, "go", args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w:\n%s", err, output)
	}
	return nil
}

// outcome is what came of one trial with one seed.
type outcome struct {
	failed, fired bool
	output        []byte
}

// run gives the trial a temporary folder of its own, and removes that afterwards, since a failed run keeps its files.
func (t trial) run(ctx context.Context, program string, seed int) (o outcome, err error) {
	dir, err := os.MkdirTemp("", "mutant-")
	if err != nil {
		return o, err
	}
	defer os.RemoveAll(dir)
	ctx, cancel := context.WithTimeout(ctx, trialTimeout)
	defer cancel()
	args := strings.Fields(strings.NewReplacer("{seed}", fmt.Sprint(seed), "{dir}", dir).Replace(t.args))
	command := exec.CommandContext(ctx, program, args...)
	command.Dir = t.tests
	if t.tests == "" {
		args = append([]string{"run", "--levada", program, "--seed", fmt.Sprint(seed)}, args...)
		command = exec.CommandContext(ctx, "bin/levada-lab", args...)
	}
	marker := filepath.Join(dir, "fired")
	command.Env = append(os.Environ(), firedVariable+"="+marker, "TMPDIR="+dir)
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(os.Interrupt) }, time.Minute
	if err := os.Chmod(dir, 0o755); err != nil { // for Postgres, which may run as another user
		return o, err
	}
	o.output, err = command.CombinedOutput()
	if _, o.failed = errors.AsType[*exec.ExitError](err); o.failed {
		err = nil
	}
	_, unmarked := os.Stat(marker)
	o.fired = unmarked == nil
	return o, err
}
