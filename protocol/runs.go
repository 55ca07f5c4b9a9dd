package protocol

import (
	"strconv"
	"strings"
)

// MaxRuns is how many runs a ledger names.
const MaxRuns = 8

const (
	runsCode   Code   = "runs" // of the entry with the id 0
	unnamedRun string = "-"    // stands for the writes that came without a run
)

// Runs says which runs of the app made the writes of a ledger. Copies of one storage share a client id, and give the same
// write ids to different writes. But a run lives in one copy, so a run and an id name one write.
//
// It has the run of the last write, and then the runs before it, latest first, each with its last write: "c b:9 a:4".
// It is empty if no write has had a run.
type Runs string

// Author is what a ledger says of who used a write id.
type Author int

// A write follows only the write that its client sent before it. So if one is ThisRun's, the ledger also has all the
// earlier writes of that client. If one is AnotherRun's, it has none of the later ones, and never will.
const (
	ThisRun Author = iota
	AnotherRun
	Unnamed   // the write or the ledger has no run to compare
	Forgotten // the ledger no longer names that id's run
)

// AuthorOf says whether the write with an id up to Last was made by a run.
func (l *Ledger) AuthorOf(id uint64, run string) Author {
	runs := strings.Fields(string(l.Runs))
	unnamed, last := run == "" || len(runs) == 0, l.Last
	for _, text := range runs {
		name, digits, earlier := strings.Cut(text, ":")
		if earlier {
			last, _ = strconv.ParseUint(digits, 10, 64) // Postgres printed it
		}
		if name == run && id <= last {
			return ThisRun
		}
		unnamed = unnamed || name == unnamedRun && id <= last
	}
	switch {
	case unnamed:
		return Unnamed
	case len(runs) >= MaxRuns && id < last:
		return Forgotten
	}
	return AnotherRun
}
