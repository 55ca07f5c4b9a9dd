package access

import (
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// leg is one part of an access path: a scan of an index, or else a search for the rows of the scan's cover. A path has
// one leg, or one for each branch of a union.
type leg struct {
	scan   *scan
	driver *driver // if the scan's cover is driven
	search *query.Cond
}

func (l leg) drivers() []store.Stored {
	if l.driver == nil {
		return nil
	}
	return l.driver.rows
}

// Path describes the access path that a lookup ended with.
type Path struct {
	Legs     []Leg // none if the lookup was answered from the rows of a driver, which had been read already
	Work     int   // with that of its subqueries
	Accepted int
}

// Leg is one scan of a Path.
type Leg struct {
	Index  *row.Index // nil for a search
	Prefix []Term     // the equalities by which it seeks
	Sorts  bool       // the index does not give the order, so all of its range is read and sorted
	Driver *Source
	Search *query.Cond // the pattern that a trigram index was asked for
}

func describe(source *Source, path []leg, work, accepted int) Path {
	p := Path{Work: work, Accepted: accepted}
	for _, leg := range path {
		if s := leg.scan; leg.search != nil {
			p.Legs = append(p.Legs, Leg{Search: leg.search, Sorts: source.Order != nil})
		} else {
			sorts := source.Order != nil && !s.streams()
			p.Legs = append(p.Legs, Leg{Index: s.index, Prefix: s.prefix, Sorts: sorts, Driver: s.cover.Driver})
		}
	}
	return p
}
