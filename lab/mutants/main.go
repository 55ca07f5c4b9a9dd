// Command mutants tests the tests. It plants each bug of the folder bugs in the server, one at a time, and shows that the
// bug fired and that the lab or the tests caught it, on three new seeds. It also runs each trial on those seeds with no
// bug, since a trial that always fails catches nothing. `make mutants` runs it from the root of the checkout.
//
// A bug reaches the compiler through go build -overlay. So the product's source has no trace of any, and neither has a
// binary that is built in the usual way. Each mutant is built and tried on a goroutine of its own.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

const seedCount = 3

var (
	only      = flag.String("only", "", "a regular expression for the names of the mutants to try")
	firstSeed = flag.Int("seed", 2+rand.N(900), "the first seed; by default a new one")
	jobs      = flag.Int("jobs", max(1, runtime.GOMAXPROCS(0)/4), "how many trials to run at once")
	logs      = flag.String("logs", "bin/mutants", "the folder for the output of each trial")
	plant     = flag.String("plant", "", "try nothing, but build the server with the bug in this file")
	planted   = flag.String("o", "bin/levada-with-a-bug", "where -plant puts that server")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	run := tryAll
	if *plant != "" {
		run = buildPlant
	}
	err := run(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "mutants:", err)
		os.Exit(1)
	}
}

func buildPlant(ctx context.Context) error {
	m, err := loadPlant(*plant)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "mutant-build-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	return m.build(ctx, dir, *planted)
}

// build keeps the edited sources in dir.
func (m *mutant) build(ctx context.Context, dir, program string) error {
	root, rootErr := os.Getwd()
	overlay, err := m.writeOverlay(root, dir)
	if err := errors.Join(rootErr, err); err != nil {
		return err
	}
	return trials[m.trial].build(ctx, overlay, program)
}

func tryAll(ctx context.Context) error {
	mutants, err := loadMutants()
	wanted, patternErr := regexp.Compile(*only)
	if err := errors.Join(err, patternErr, os.MkdirAll(*logs, 0o755)); err != nil {
		return err
	}
	if mutants = slices.DeleteFunc(mutants, func(m *mutant) bool { return !wanted.MatchString(m.name) }); len(mutants) == 0 {
		return fmt.Errorf("no mutant's name matches %q", *only)
	}
	var controls []*mutant
	for _, m := range mutants {
		if !slices.ContainsFunc(controls, func(control *mutant) bool { return control.trial == m.trial }) {
			controls = append(controls, &mutant{name: "no-bug-in-" + m.trial, trial: m.trial})
		}
	}
	fmt.Printf("%d mutants and %d trials without a bug, each on %d seeds; to repeat them, give -seed %d\n",
		len(mutants), len(controls), seedCount, *firstSeed)

	var group errgroup.Group
	var wrong atomic.Int64
	group.SetLimit(*jobs)
	for _, m := range slices.Concat(controls, mutants) {
		group.Go(func() error {
			verdicts, err := m.try(ctx)
			mark := "ok  "
			if err != nil {
				mark, verdicts = "FAIL", append(verdicts, err.Error())
				wrong.Add(1)
			}
			fmt.Printf("%s %-34s %-21s %s\n", mark, m.name, m.trial, strings.Join(verdicts, "; "))
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Printf("%d passed, %d failed\n", len(controls)+len(mutants)-int(wrong.Load()), wrong.Load())
	if wrong.Load() > 0 {
		return fmt.Errorf("see the output of the trials in %s", *logs)
	}
	return nil
}

// try returns a verdict for each seed, and an error unless all of them are as they should be.
func (m *mutant) try(ctx context.Context) (verdicts []string, err error) {
	dir, err := os.MkdirTemp("", "mutant-build-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	t, program := trials[m.trial], filepath.Join(dir, "levada")
	if err := m.build(ctx, dir, program); err != nil {
		return nil, err
	}
	var wrongSeeds []int
	for i := range seedCount {
		seed := *firstSeed + i
		o, err := t.run(ctx, program, seed)
		log := filepath.Join(*logs, fmt.Sprintf("%s.%d.txt", m.name, seed))
		if err := errors.Join(err, os.WriteFile(log, o.output, 0o644)); err != nil {
			return verdicts, err
		}
		verdict, right := m.judge(o)
		if verdicts = append(verdicts, verdict); !right {
			wrongSeeds = append(wrongSeeds, seed)
		}
	}
	if wrongSeeds != nil {
		err = fmt.Errorf("look at the seeds %v", wrongSeeds)
	}
	return verdicts, err
}

func (m *mutant) judge(o outcome) (verdict string, right bool) {
	switch isControl := len(m.edits) == 0; {
	case isControl && o.failed:
		return "FAILED WITHOUT A BUG", false
	case isControl:
		return "passed", true
	case !o.fired:
		return "NEVER FIRED", false
	case !o.failed:
		return "fired, NOT CAUGHT", false
	case !m.expect.Match(o.output):
		return "fired, FAILED FOR ANOTHER REASON", false
	}
	return "fired, caught", true
}
