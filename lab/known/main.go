// Command known runs the tests of the bugs that are still open, which are expected to fail. See CONTRIBUTING.md.
//
// A test may pass, since many of these bugs show only by chance or under load. The command fails if a test fails for
// another reason than its bug, does not exist or build, or if docs/known-issues.md does not have the same bugs.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"
)

func main() {
	// This takes a second in place of minutes, and is off because it runs no test. Turn it on after an edit to the
	// list. It has no journal entry.
	check := flag.Bool("check", false, "only check the list against the tests' files and docs/known-issues.md")
	flag.Usage = func() {
		fmt.Fprintln(os.Stderr, "usage, from the project's root: known [-check] [ID or area's letter]...")
	}
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := run(ctx, *check, flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(ctx context.Context, checkOnly bool, names []string) error {
	bugs, err := readList(os.DirFS("."))
	if err != nil || checkOnly {
		return err
	}
	for _, name := range names {
		if !slices.ContainsFunc(bugs, func(b bug) bool { return b.isNamed(name) }) {
			return fmt.Errorf("%s has no bug or area %s", listFile, name)
		}
	}
	if len(names) > 0 {
		bugs = slices.DeleteFunc(bugs, func(b bug) bool { return !slices.ContainsFunc(names, b.isNamed) })
	}
	if err := build(ctx, bugs); err != nil {
		return err
	}
	count := runAll(ctx, bugs)
	fmt.Printf("Known bugs: %d. %d show, %d did not show this time, and %d failed for another reason. Outputs are in %s.\n",
		len(bugs), count[shows], count[didNotShow], count[otherFailure], outputDir)
	return cmp.Or(ctx.Err(), outcome(count))
}

// outcome fails for a test that broke in some other way, which would hide both a new bug and the fix of its own.
func outcome(count map[verdict]int) error {
	if count[otherFailure] > 0 {
		return errors.New("a test failed for another reason than its bug: read its output, and mend the test or the product")
	}
	return nil
}
