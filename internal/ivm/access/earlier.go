package access

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// learnedIndex is one whose worth traffic has shown, as it outlives a process. It goes by names, and so outlives an epoch too.
type learnedIndex struct {
	Table          string
	Order          []namedSort
	Trigram, Words bool
	Worth          float64
	Unused         time.Duration
}

type namedSort struct {
	Column         string
	Desc, NullsLow bool
	Path           row.Path
}

// Learned returns a text for the next process's Advisor.Earlier, or nil. It leaves out the indexes of computed columns, whose formulas
// only their queries have.
func (a *Advisor) Learned() []byte {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.Earlier != nil { // no schema has come yet
		return a.Earlier
	}
	var all []learnedIndex
	for _, c := range a.candidates {
		if c.worth == 0 || slices.ContainsFunc(c.spec.Order, func(s row.Sort) bool { return row.IsComputed(s.Column) }) {
			continue
		}
		l := learnedIndex{Table: c.spec.Table.Name, Trigram: c.spec.Trigram, Words: c.spec.Words, Worth: c.worth}
		if !c.used.Load() {
			l.Unused = a.reviewed - c.lastUsed
		}
		for _, s := range c.spec.Order {
			l.Order = append(l.Order, namedSort{c.spec.Table.Columns[s.Column].Name, s.Desc, s.NullsLow, s.Path})
		}
		all = append(all, l)
	}
	if all == nil {
		return nil
	}
	text, _ := json.Marshal(all) // nothing in it can fail to marshal
	return text
}

// recall wants those of the Earlier indexes that fit a schema. The caller owns mu.
func (a *Advisor) recall(now time.Duration, schema *row.Schema) {
	var all []learnedIndex
	_ = json.Unmarshal(a.Earlier, &all) // they would only be learned again
	for _, l := range all {
		spec := store.IndexSpec{Table: schema.Table(l.Table), Trigram: l.Trigram, Words: l.Words}
		for i := 0; spec.Table != nil && i < len(l.Order); i++ {
			s := l.Order[i]
			spec.Order = append(spec.Order, row.Sort{Column: spec.Table.Column(s.Column), Desc: s.Desc, NullsLow: s.NullsLow, Path: s.Path})
		}
		if spec.Order == nil || slices.ContainsFunc(spec.Order, func(s row.Sort) bool { return s.Column < 0 }) {
			continue
		}
		c := a.candidate(specName(spec), spec)
		c.worth, c.lastUsed = l.Worth, now-l.Unused
	}
	a.Earlier = nil
}
