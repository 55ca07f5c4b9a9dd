package load

import (
	"fmt"
	"slices"
	"sort"

	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/part"
	"github.com/levada-sync/levada/protocol"
)

// term is the patches that a replica took under one schema, in one epoch.
type term struct {
	schema   *schema
	epoch    string
	from, to uint64 // their versions
}

// served notes the schema of a patch that has been applied.
func served(terms []term, s *schema, at protocol.Position) []term {
	if last := len(terms) - 1; last >= 0 && terms[last].schema.id == s.id && terms[last].epoch == at.Epoch {
		terms[last].to = at.Version
		return terms
	}
	for first := s.first.Load(); (first == 0 || at.Version < first) && !s.first.CompareAndSwap(first, at.Version); {
		first = s.first.Load()
	}
	return append(terms, term{s, at.Epoch, at.Version, at.Version})
}

// has says whether a schema has a table, and a column of it.
func (s *schema) has(table, column string) (hasTable, hasColumn bool) {
	i := slices.Index(s.tableIDs, part.TableID(table))
	if i < 0 || s.Tables[i].Hidden {
		return false, false
	}
	return true, slices.Contains(s.columns[i].names, column)
}

// lacking visits each synced column that a schema lacks, of the tables that it has at a version, with the version at
// which a migration last altered the column, or 0.
func (t *timeline) lacking(s *schema, version uint64, visit func(table, column string, altered uint64)) {
	for name, all := range t.tables {
		at := sort.Search(len(all), func(i int) bool { return all[i].Version > version }) - 1
		if at < 0 {
			continue
		}
		for column, altered := range all[at].Synced {
			if hasTable, hasColumn := s.has(name, column); hasTable && !hasColumn {
				visit(name, column, altered)
			}
		}
	}
}

// wronglyLacked judges every schema that a replica has had. It may lack only a column that a migration has altered,
// and only until it has had it again.
func (t *timeline) wronglyLacked(terms []term) (wrongs []string) {
	for i, now := range terms {
		t.lacking(now.schema, now.from, func(table, column string, altered uint64) {
			regained := slices.ContainsFunc(terms[:i], func(earlier term) bool {
				_, had := earlier.schema.has(table, column)
				return had && earlier.epoch == now.epoch && earlier.to >= altered
			})
			if altered == 0 || regained {
				wrongs = append(wrongs, fmt.Sprintf("%s.%s, from version %d on", table, column, now.from))
			}
		})
	}
	return wrongs
}

// overdueColumn returns a commit, up to a time, with which another client got a column that this one still lacks.
func (t *timeline) overdueColumn(last term, all []*schema, until measure.Time) (owed *commit) {
	t.lacking(last.schema, last.to, func(table, column string, altered uint64) {
		for _, other := range all {
			first := other.first.Load()
			i := sort.Search(len(t.commits), func(i int) bool { return t.commits[i].version >= first })
			if _, has := other.has(table, column); has && altered > 0 && first >= altered && i < len(t.commits) &&
				t.commits[i].time <= until {
				owed = &t.commits[i]
			}
		}
	})
	return owed
}
