package groups

import "github.com/levada-sync/levada/protocol"

// Stats counts what a Hub has done.
type Stats struct {
	Groups, Queries int64 // now
	Waiting         int64 // queries that do not have all their views, now

	Patches, PatchBytes int64
	PatchesInPlace      int64 // of the patches: those that only ended queries, because the group could not advance
	LastNews            int64 // of those: the ones that also brought the commits from before a migration
	Settling            int64 // of the patches: later ones that settled a write
	Puts, Deletes       int64
	Edits               int64 // of the puts
	Resumes, Resets     int64
	Records             int64

	Refusals                           int64
	OverBudget, Overloaded, BadQueries int64 // of the refusals; the rest are internal errors

	Rehearsals, UnrehearsedMoves int64 // after migrations
	Joined, LaterRounds          int64 // how often a query has taken a common view, and has gone on from one to another
}

func (s *Stats) countPatch(p *protocol.Patch, bytes int) {
	s.Patches, s.PatchBytes = s.Patches+1, s.PatchBytes+int64(bytes)
	s.Edits += int64(p.EditCount)
	s.Puts, s.Deletes = s.Puts+int64(p.PutCount+p.EditCount), s.Deletes+int64(p.DeleteCount)
	s.Resets += bit(p.First && p.Reset && p.FromStep > 0)
	s.Settling += bit(!p.First && p.Ledger != nil)
	s.Resumes += bit(p.First && !p.Reset)
}

func (s *Stats) countRefusal(code protocol.Code) {
	switch s.Refusals++; code {
	case protocol.OverBudget:
		s.OverBudget++
	case protocol.Overloaded:
		s.Overloaded++
	case protocol.Internal:
	default:
		s.BadQueries++
	}
}

func bit(set bool) int64 {
	if set {
		return 1
	}
	return 0
}

// Usage returns the ids of the group's queries, and the bytes for which their rows count against its user's budget.
// The simulation learns from it when a query has ended, which the client hears only later.
func (g *Group) Usage() (ids []uint32, rowBytes int) {
	for _, s := range g.queries.all {
		ids = append(ids, s.id)
	}
	(&audit{group: g}).recount()
	return ids, g.usage.bytes
}
