// Command stages runs targets of the Makefile side by side, each on cores of its own, so that a stage that is busy
// cannot make another miss a timeout.
//
//	stages TARGET:WEIGHT...
//
// The cores that this process may use are shared out by weight. If there are too few for all the stages, the later ones
// wait for the cores of one that ends, so name the longest first. A stage of weight 0, and any after it, always waits.
//
// Every stage runs, whichever fails. The output of one that passes is printed as it ends, then come the times of all,
// and last the output of those that failed. bin/stages has each output as it grows.
package main

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"
)

const outputDir = "bin/stages"

// stage belongs to the goroutine that runs it, until all have ended.
type stage struct {
	target string
	weight int

	cores  []int
	took   time.Duration
	output []byte
	err    error
}

func main() {
	if err := run(os.Stdout, allowedCores(), os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(out io.Writer, cores []int, args []string) error {
	var stages []*stage
	var weights []int
	for _, arg := range args {
		target, number, _ := strings.Cut(arg, ":")
		weight, err := strconv.Atoi(number)
		if err != nil || weight < 0 {
			return fmt.Errorf("%q is no stage: write a target of the Makefile and its weight, as in lint:2", arg)
		}
		stages, weights = append(stages, &stage{target: target, weight: weight}), append(weights, weight)
	}
	if err := os.MkdirAll(outputDir, 0o755); err != nil {
		return err
	}

	shares := divide(cores, weights)
	waiting := make(chan *stage, len(stages))
	for _, s := range stages[len(shares):] {
		waiting <- s
	}
	close(waiting)
	var running sync.WaitGroup
	var printing sync.Mutex
	say := func(format string, args ...any) {
		printing.Lock()
		defer printing.Unlock()
		fmt.Fprintf(out, format, args...)
	}
	began := time.Now()
	for i, share := range shares {
		running.Go(func() {
			for s := stages[i]; s != nil; s = <-waiting {
				say("=== make %s begins on %d cores\n", s.target, len(share))
				if s.err = s.runOn(share); s.err == nil {
					say("=== make %s passed\n%s", s.target, s.output)
				} else {
					say("=== make %s FAILED; its output comes last, and is in %s\n", s.target, outputDir)
				}
			}
		})
	}
	running.Wait()
	return report(out, stages, time.Since(began))
}

func (s *stage) runOn(cores []int) error {
	// A pipe would keep the stage waiting for any server that a test has left behind.
	log, err := os.Create(filepath.Join(outputDir, s.target+".txt"))
	if err != nil {
		return err
	}
	defer log.Close()
	words := []string{"make", "--no-print-directory", s.target, fmt.Sprint("CORES=", len(cores))}
	if _, err := exec.LookPath("taskset"); err == nil { // macOS cannot keep a process to some cores
		words = append([]string{"taskset", "-c", formatCores(cores)}, words...)
	}
	cmd := exec.Command(words[0], words[1:]...)
	cmd.Stdout, cmd.Stderr = log, log
	began := time.Now()
	failure := cmd.Run()
	s.cores, s.took = cores, time.Since(began)
	if s.output, err = os.ReadFile(log.Name()); err != nil {
		return err
	}
	return failure
}

func report(out io.Writer, stages []*stage, took time.Duration) error {
	var failed []string
	for _, s := range stages {
		verdict := "passed"
		if s.err != nil {
			verdict, failed = "FAILED", append(failed, s.target)
		}
		fmt.Fprintf(out, "%-14s %7v on %2d cores  %s\n", s.target, s.took.Round(time.Second), len(s.cores), verdict)
	}
	fmt.Fprintf(out, "%-14s %7v\n", "together", took.Round(time.Second))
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
