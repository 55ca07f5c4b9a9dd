package admin

import (
	"slices"

	"github.com/levada-sync/levada/internal/write/unsaved"
)

// FailedWrite is a rejected or held write, and the node that settled it.
type FailedWrite struct {
	unsaved.Failure
	Node string `json:"node"`
}

// gatherFailures moves the nodes' failures into one list, the newest first.
func (s *Status) gatherFailures() {
	for i, n := range s.Nodes {
		for _, f := range n.Failures {
			s.FailedWrites = append(s.FailedWrites, FailedWrite{f, n.Name})
		}
		s.Nodes[i].Failures = nil
	}
	slices.SortFunc(s.FailedWrites, func(a, b FailedWrite) int { return b.Time.Compare(a.Time) })
	s.FailedWrites = s.FailedWrites[:min(len(s.FailedWrites), unsaved.Kept)]
}
