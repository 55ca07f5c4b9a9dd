package admin

import (
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/levada-sync/levada/internal/ops/explain"
)

// String is the status for a terminal.
func (s *Status) String() string {
	var b strings.Builder
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tSTATE\tUP\tLAG\tCLIENTS\tQUERIES\tVIEWS\tBUSY\tCOPY\tCONFIG\tBUILD")
	for _, n := range s.Nodes {
		p, lag := n.Latest, "-"
		if n.Epoch != "" && p != nil {
			lag = time.Duration(p["lag_worst"] * float64(time.Second)).Round(time.Millisecond).String()
		}
		fmt.Fprintf(table, "%s\t%s\t%v\t%s\t%.0f\t%.0f\t%.0f\t%.0f%%\t%s\t%s\t%s\n",
			n.Name, n.Phase, n.Uptime.Round(time.Second), lag, p["clients"], p["queries"], p["views"], 100*p["busy"],
			Bytes(int64(p["copy_bytes"])), n.Settings, n.Build)
	}
	for _, name := range s.Down {
		fmt.Fprintf(table, "%s\tdown%s\n", name, strings.Repeat("\t-", 9))
	}
	table.Flush()
	b.WriteString("\n")
	s.writeIndexes(&b)
	s.writeKept(&b)
	if slot := s.Slot; slot != nil {
		holder := "nobody reads it"
		if slot.Owner != "" {
			holder = "read from " + slot.Owner
		}
		if slot.Second != "" {
			holder += ", and a copy of it from " + slot.Second
		}
		fmt.Fprintf(&b, "slot  %s, %s; keeps %s of WAL, %s of it unconfirmed\n",
			slot.Name, holder, Bytes(slot.Kept), Bytes(slot.Unconfirmed))
	}
	if s.Standbys != nil {
		fmt.Fprintf(&b, "wait  %v\n", s.Standbys)
	}
	if log := s.Stream; log != nil {
		fmt.Fprintf(&b, "log   %s of %s, which is the last %v; copies: %d\n",
			Bytes(log.Bytes), Bytes(log.MaxBytes), log.Span.Round(time.Second), log.Replicas)
	}
	s.writeHeld(&b)
	for _, problem := range s.Problems {
		fmt.Fprintf(&b, "\n! %s", problem)
	}
	for _, need := range s.Needs {
		if need.Warning {
			b.WriteString("\nWarning: " + need.String())
		}
	}
	if len(s.Problems) == 0 && len(s.Needs)+len(s.Down) > 0 {
		b.WriteString("\nAll is well otherwise.")
	} else if len(s.Problems) == 0 {
		b.WriteString("\nAll is well.")
	}
	return b.String() + "\n"
}

// writeHeld says what a restore has left for users to do. That is no problem of the cluster's.
func (s *Status) writeHeld(b *strings.Builder) {
	var held float64
	for _, n := range s.Nodes {
		held += n.Latest["writes_held"]
	}
	if held > 0 {
		fmt.Fprintf(b, "held  writes since the nodes started: %.0f; their users must retry or discard them\n", held)
	}
}

// writeIndexes has one line for all the nodes on which an index is in the same state, with the largest of their costs.
func (s *Status) writeIndexes(b *strings.Builder) {
	type line struct {
		explain.LocalIndex
		nodes int
	}
	var lines []line
	for _, n := range s.Nodes {
		for _, index := range n.Indexes {
			i := slices.IndexFunc(lines, func(l line) bool { return l.Name == index.Name && l.State == index.State })
			if i < 0 {
				i, lines = len(lines), append(lines, line{LocalIndex: index})
			}
			l := &lines[i]
			l.nodes, l.Bytes, l.BuildTime = l.nodes+1, max(l.Bytes, index.Bytes), max(l.BuildTime, index.BuildTime)
		}
	}
	if len(lines) == 0 {
		return
	}
	table := tabwriter.NewWriter(b, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "LOCAL INDEX\tSTATE\tNODES\tSIZE\tBUILT IN")
	for _, l := range lines {
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%v\n", l.Name, l.State, l.nodes, Bytes(l.Bytes), brief(l.BuildTime))
	}
	table.Flush()
	b.WriteString("\n")
}

// Bytes writes a size for people.
func Bytes(n int64) string {
	size, unit := float64(n)/1024, 0
	for ; size >= 1024 && unit < 3; unit++ {
		size /= 1024
	}
	return fmt.Sprintf("%.1f %ciB", size, "KMGT"[unit])
}

// OneLine flattens an error, since a failure to connect has a line for each attempt.
func OneLine(err error) string { return strings.Join(strings.Fields(err.Error()), " ") }
