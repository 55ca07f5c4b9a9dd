package protocol

import (
	"cmp"
	"regexp"
	"slices"
)

var wellFormedName = regexp.MustCompile(`^\w{1,16}\.\d{1,18}$`)

// IsName reports whether a text has the form of Write.Origin and Write.As.
func IsName(text string) bool { return wellFormedName.MatchString(text) }

// Name returns what conditions call the write, or "". A write that an earlier release has stored goes by its origin, unless
// it only stands in for one.
func (w *Write) Name() string {
	name := w.As
	if w.Unresolved != nil {
		name = cmp.Or(w.Unresolved.As, w.Origin)
	} else if len(w.Ops) > 0 || w.Mutator != "" {
		name = cmp.Or(name, w.Origin)
	}
	return wellFormedName.FindString(name)
}

// IsGuard reports whether an operation is one that Guarded adds.
func (op Op) IsGuard() bool { return op.Expect != "" && len(op.Row) == 0 }

// Guarded returns operations as they are sent. A node that does not know Op.After would pass over it, so a write with one
// also gets a condition on no row, which such a node rejects.
func Guarded(ops []Op) []Op {
	if i := slices.IndexFunc(ops, func(op Op) bool { return len(op.After) > 0 }); i >= 0 {
		return append(slices.Clip(ops), Op{Expect: ops[i].Expect})
	}
	return ops
}
