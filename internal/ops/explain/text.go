package explain

import (
	"fmt"
	"strings"
	"time"

	"github.com/levada-sync/levada/internal/store"
)

// String is the report for a terminal.
func (r *Report) String() string {
	var b strings.Builder
	say := func(format string, args ...any) { fmt.Fprintf(&b, format+"\n", args...) }

	if r.Declared != nil {
		say("Declared as %s.\n", strings.Join(r.Declared, " and as "))
	}
	say("%7s %7s %7s", "lookups", "read", "found")
	for _, gate := range r.Gates {
		verdict := "finds none"
		if gate.Values > 0 {
			verdict = fmt.Sprintf("finds %d, which go into the query as a list", gate.Values)
		} else if gate.Holds {
			verdict = "finds some"
		}
		say("%15d %9s once for the user: %s\n%27s %s", gate.Read, "", gate.Text, "", verdict)
	}
	for _, part := range r.Parts {
		for _, step := range part.Steps {
			indent := strings.Repeat("    ", step.Depth)
			say("%7d %7d %7d   %s%s", step.Lookups, step.Read, step.Found, indent, step.What)
			for _, line := range step.How {
				say("%27s %s%s", "", indent, line)
			}
		}
	}
	say("In all, it read %d rows to send %d (%.1f KiB), in %v.\n",
		r.Read, r.Sent, float64(r.Bytes)/1024, r.Took.Round(10*time.Microsecond))

	if r.Refused != "" {
		say("Refused, and counted only so far: %s.", r.Refused)
	}
	switch {
	case len(r.Parts) == 0:
		say("The read rules or the conditions let no row through. " +
			"To see its cost, ask as a user who may read it, with every claim that the rules name: see --token.")
		return b.String()
	case r.Subtotals:
		say("Partly shared: one view keeps subtotals for all who ask this. Each user adds up those that they may read.")
	case r.Common:
		say("Shared by all users whom its rows do not mention, and who have the same access to them as this one.")
	case r.Mentioned:
		say("Not shared with this user, because some of its rows depend on the user's id, or on that of too many users.")
	case r.Parts[0].Personal:
		say("Personal: each user has a view of their own, because which rows it finds depends on the claim \"sub\".")
	case len(r.Parts) > 1:
		say("Partly shared: one view with %d rows serves all who ask this. Each user adds a view of their own, here with %d.",
			r.Parts[0].Sent, r.Parts[1].Sent)
	case len(r.Gates) > 0:
		say("Shared: one view serves all who ask this and for whom the read rules find the same.")
	default:
		say("Shared: one view serves all who ask this.")
	}
	say("Open queries that use it on this node now: %d.", r.Subscribers)
	for _, index := range r.LocalIndexes {
		if mib := float64(index.Bytes) / (1 << 20); index.State == store.IndexReady {
			say("This node has built the index %s in its own copy. It takes %.1f MiB, and took %v to build.",
				index.Name, mib, index.BuildTime.Round(time.Millisecond))
		} else {
			say("This node wants the index %s, of about %.1f MiB. Its state is: %s.", index.Name, mib, index.State)
		}
	}
	if len(r.Indexes) == 0 {
		say("No index is missing.")
	}
	for _, index := range r.Indexes {
		say("It would read less with the index %s. The node builds that in its own copy once the query is in use.", index)
	}
	return b.String()
}
