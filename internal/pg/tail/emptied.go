package tail

import (
	"maps"
	"slices"

	"github.com/levada-sync/levada/internal/pg/schema"
)

// A late note may find a partition empty. TRUNCATE explains that, but so does a partition that was emptied while it was
// unlogged, of which the stream has nothing. All commits up to the note's own make one version. So the table keeps its rows
// for now, and gives them up at that commit unless the stream too has left the partition empty.

// emptiedLeaves has such partitions, by their OIDs.
type emptiedLeaves map[uint32]emptiedLeaf

type emptiedLeaf struct {
	table     string
	truncated bool // by its latest change in the stream
}

// expect returns a late note as it is if the stream will bear it out.
func (all emptiedLeaves) expect(s *schema.State, l schema.LateNote) schema.Note {
	if e := s.Entries[l.Name]; e != nil {
		for _, leaf := range e.Note.Shape.Leaves {
			if leaf.Unwatched && leaf.Toast == 0 && slices.Contains(l.Note.Emptied, leaf.File) && all[leaf.OID].table == "" {
				all[leaf.OID] = emptiedLeaf{table: l.Name}
				l.Note.Unaltered = append(slices.Clip(l.Note.Unaltered), leaf.File)
			}
		}
	}
	return l.Note
}

// changed takes each change of a relation in the stream.
func (all emptiedLeaves) changed(oid uint32, truncated bool) {
	if leaf, ok := all[oid]; ok {
		all[oid] = emptiedLeaf{leaf.table, truncated}
	}
}

// settle forgets a table's partitions, and reports whether the stream has emptied them all.
func (all emptiedLeaves) settle(table string) bool {
	explained := true
	maps.DeleteFunc(all, func(_ uint32, leaf emptiedLeaf) bool {
		explained = explained && (leaf.table != table || leaf.truncated)
		return leaf.table == table
	})
	return explained
}
