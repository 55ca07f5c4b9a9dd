package explain

import (
	"fmt"
	"strings"
	"time"
)

// String is the report for a terminal.
func (r *Report) String() string {
	var b strings.Builder
	say := func(format string, args ...any) { fmt.Fprintf(&b, format+"\n", args...) }

	say("%7s %7s %7s", "read", "held", "sent")
	for _, gate := range r.Gates {
		verdict := "finds none"
		if gate.Values > 0 {
			verdict = fmt.Sprintf("finds %d, which go into the query as a list", gate.Values)
		} else if gate.Holds {
			verdict = "finds some"
		}
		say("%7d %17s gate: %s\n%27s %s", gate.Read, "", gate.Text, "", verdict)
	}
	for _, step := range r.Steps {
		indent := strings.Repeat("    ", step.Depth)
		say("%7d %7d %7d   %s%s", step.Read, step.Held, step.Sent, indent, step.What)
		for _, line := range step.How {
			say("%27s %s%s", "", indent, line)
		}
	}
	say("%7d %7d %7d   in all: %.1f KiB held, opened in %v\n",
		r.Read, r.Held, r.Sent, float64(r.Bytes)/1024, r.Took.Round(10*time.Microsecond))

	if r.Refused != "" {
		say("Refused, and counted only so far: %s.", r.Refused)
	}
	if r.Denied {
		say("To see its cost, ask as a user who may read it, with every claim that the rules name: see --token.")
		return b.String()
	}
	switch reasons := strings.Join(r.Personal, "\n  - "); {
	case r.Common:
		say("Partly shared: users whom none of its rows mentions can have one view. The others have their own, because"+
			"\n  - %s", reasons)
	case strings.Contains(reasons, `the claim "sub"`):
		say("Personal: each user has a view of their own, because\n  - %s", reasons)
	case reasons != "":
		say("Shared only by users with the same claims, because\n  - %s", reasons)
	case len(r.Gates) > 0:
		say("Shared: one view serves all who ask this and whose gates find the same.")
	default:
		say("Shared: one view serves all who ask this.")
	}
	say("Open queries that use it on this node now: %d.", r.Subscribers)
	for _, table := range r.Unrouted {
		say("Costly to keep current: with no = test on %s, it must look at every change of that table.", table)
	}
	if len(r.Indexes) == 0 {
		say("No index to add.")
	}
	for _, index := range r.Indexes {
		say("Add an index: %s.\n  in Postgres:           %s;\n  or only on the nodes:  %s",
			index.Why, index.SQL, index.Config)
	}
	return b.String()
}
