package report

import (
	"fmt"
	"strings"
)

// namedWaits is a row of the table of waits.
type namedWaits struct {
	Name string
	Waits
}

func (r *Report) waitsTable() (rows []namedWaits) {
	all := []namedWaits{
		{"commit to client", r.CommitMS}, {"  without the hot row", r.CommitWithoutHotMS},
		{"  counted strictly", r.CommitStrictMS}, {"  smallest audiences", r.SmallestAudiencesMS},
		{"  unhealthy clients", r.UnhealthyCommitMS},
		{fmt.Sprintf("hot row, last of %d", r.HotRowClients), r.HotRowMS},
		{"beside a large change", r.BystanderMS},
		{"action to another replica", r.ActionMS}, {"open", r.OpenMS}, {"settle", r.SettleMS}, {"first load", r.FirstLoadMS},
	}
	if f := r.Failure; f != nil {
		all = append(all, namedWaits{"in failure: commit", f.CommitMS},
			namedWaits{"  to other clients", f.OthersCommitMS},
			namedWaits{"  open", f.OpenMS}, namedWaits{"  settle", f.SettleMS})
	}
	for _, row := range all {
		if row.Samples > 0 {
			rows = append(rows, row)
		}
	}
	return rows
}

func (r *Report) title() string {
	return fmt.Sprintf("%s: scale %v, clients %d, nodes %d, %d s", r.Workload, r.Scale, r.Clients, r.Nodes, r.Seconds)
}

// facts are the figures that are not waits, a line for each kind.
func (r *Report) facts() []string {
	reads, g := "unknown", r.Generators
	if r.UpstreamReads != nil {
		reads = fmt.Sprint(*r.UpstreamReads)
	}
	facts := []string{
		fmt.Sprintf("a second: %.0f commits, %.0f deliveries, %.0f patches, %.0f opens, %.2f MB sent; %d views",
			r.CommitsPerS, r.DeliveriesPerS, r.PatchesPerS, r.OpensPerS, r.SentBytesPerS/1e6, r.DistinctViews),
		fmt.Sprintf("cores: nodes %.2f, shared %.2f, Postgres %.2f; %.0f clients for each core",
			r.BusyCores, r.SharedCores, r.PostgresCores, r.ClientsPerCore),
		fmt.Sprintf("node memory: %d MB anonymous (%d MB live when idle), %d MB of files; %d KB for each client",
			r.AnonBytes/1e6, r.IdleHeapBytes/1e6, r.FileBytes/1e6, r.BytesPerClient/1e3),
		fmt.Sprintf("generators: %.0f of %.0f direct and %.0f of %.0f client writes/s; %.2f cores; lag p99 %.1f ms",
			g.DirectWrites.PerS, g.DirectWrites.WantedPerS, g.ClientWrites.PerS, g.ClientWrites.WantedPerS,
			g.ClientsCores+g.WritersCores+g.ObserverCores, g.LoadLagMS.P99),
		fmt.Sprintf("client-minutes with a wait over 1 s: %.3f%%; misses: %d; upstream reads: %s; clock error: %.2f ms",
			100*r.StalledShare, r.Misses, reads, r.ClockErrorMS),
	}
	if len(r.EachNode) > 1 {
		facts = append(facts, r.evenness())
	}
	if c := r.Recovery; c != nil {
		facts = append(facts, fmt.Sprintf(
			"recovery: %d clients, %.2f s, 99%% in %.2f s; %.1f%% resent, %.1f%% without handshakes; %.1f%% uploaded",
			c.Clients, c.Seconds, c.P99Seconds, 100*c.ResentShare, 100*c.ResentRowsShare, 100*c.UploadShare))
	}
	var phases []string
	for _, p := range r.Took {
		phases = append(phases, fmt.Sprint(p.Name, " ", p.Seconds))
	}
	if phases != nil {
		facts = append(facts, "seconds taken: "+strings.Join(phases, ", "))
	}
	return facts
}

func (r *Report) checkLines() []string {
	lines := counted(r.ViolationsInLoad)
	if r.Check == nil {
		return append(lines, "checker: not run")
	}
	return append(lines, strings.Split("checker: "+r.Check.String(), "\n")...)
}

func (r *Report) verdict() string {
	switch {
	case r.Check == nil && r.Violations == 0 && len(r.Problems) == 0:
		return "NOT CHECKED YET"
	case !r.Passed:
		return "FAILED: " + r.Err().Error()
	case len(r.Missed) > 0:
		return "MISSED: " + strings.Join(r.Missed, "; ") + ". No answer was wrong."
	}
	return "PASSED, within the bounds of " + r.BoundSet
}

// Summary returns a screenful, with the verdict last.
func (r *Report) Summary() string {
	const mostLines, width = 8, 300
	var text strings.Builder
	some := func(lines []string) {
		for _, line := range lines[:min(len(lines), mostLines)] {
			fmt.Fprintf(&text, "%.*s\n", width, line)
		}
		if len(lines) > mostLines {
			fmt.Fprintf(&text, "… and %d more in the report\n", len(lines)-mostLines)
		}
	}
	some(counted(r.Events))
	for _, warning := range r.Warnings {
		fmt.Fprintln(&text, "warning:", warning)
	}
	fmt.Fprintf(&text, "\n%s\n%-26s %9s %9s %9s %10s\n", r.title(), "ms", "p50", "p99", "max", "samples")
	for _, row := range r.waitsTable() {
		fmt.Fprintf(&text, "%-26s %9.1f %9.1f %9.1f %10d\n", row.Name, row.P50, row.P99, row.Max, row.Samples)
	}
	some(r.facts())
	some(r.checkLines())
	return text.String() + r.verdict() + "\n"
}
