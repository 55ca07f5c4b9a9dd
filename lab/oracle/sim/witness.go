package sim

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/levada-sync/levada/client/core"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/row/zone"
	"github.com/levada-sync/levada/lab/oracle/cases"
	"github.com/levada-sync/levada/lab/oracle/reference"
	"github.com/levada-sync/levada/protocol"
)

// Witness follows one client's messages and patches, and so knows what it must hold and show.
type Witness struct {
	history  *History
	Openings map[uint32]*Opening
	Results  map[uint32]core.Result
	synced   map[uint32]*Opening // complete, whether open or in their grace period
	offered  identity
	Who      identity
	held     map[string]*cases.Record // at the last check
}

func NewWitness(h *History) *Witness {
	return &Witness{
		history: h, Openings: map[uint32]*Opening{}, Results: map[uint32]core.Result{}, synced: map[uint32]*Opening{},
	}
}

func (w *Witness) Sent(message protocol.Message) {
	switch m := message.(type) {
	case *protocol.Hello:
		w.offered = Identify(m.Token)
	case *protocol.Token:
		w.offered = Identify(m.Token)
	}
}

func (w *Witness) Applied(p *protocol.Patch) {
	h := w.history
	h.Counts["patches"]++
	if p.First {
		clear(w.synced)
	}
	if p.First || p.Claims {
		w.Who = w.offered
	}
	for _, state := range p.Queries {
		delete(w.synced, state.ID)
		if state.State == protocol.Complete {
			w.synced[state.ID] = w.Openings[state.ID]
		}
		h.Counts[[...]string{"", "queries completed", "queries refused", "queries dropped", "queries left loading"}[state.State]]++
	}
}

// checkPuts fails if a patch has a row that the client had. Only a resume has an excuse: a row that changed back, or one
// that a brief content has confused with another.
func (w *Witness) checkPuts(p *protocol.Patch, v *Version, schema *row.Schema, confused func(namedRow) bool) {
	if p.Reset {
		return
	}
	h := w.history
	needed := h.needed(v, slices.Collect(maps.Values(w.synced)), w.Who)
	for table, cells := range p.Puts.All() {
		if table == row.AggregateTable || p.Brief && confused(namedRow{schema.Tables[table].Name, cells}) {
			continue
		}
		name := reference.HeldLabel(h.Engine.Tables[table], schema.Tables[table], cells)
		if now := needed[name]; now != nil && w.held[name] != nil && (!p.First || h.born[cmp.Or(now.Whole, now)] <= p.FromVersion) {
			cases.Fail("resent", "%s was sent to a client that had it", name)
		}
	}
}

func (w *Witness) CheckRows(v *Version, held []string) {
	needed := w.history.needed(v, slices.Collect(maps.Values(w.synced)), w.Who)
	w.held = maps.Clone(needed)
	extra := slices.DeleteFunc(held, func(name string) bool {
		defer delete(needed, name)
		return needed[name] != nil
	})
	w.history.Counts["replicas"]++
	if len(needed)+len(extra) == 0 {
		return
	}
	kind, queries := "extra rows", ""
	if len(needed) > 0 {
		kind = "missing rows"
	}
	for _, id := range slices.Sorted(maps.Keys(w.synced)) {
		queries += "\n" + w.synced[id].text
	}
	cases.Fail(kind, "at version %d the replica of %s lacks %v and has %v too many, for:%s",
		v.number, w.Who.Text, slices.Sorted(maps.Keys(needed)), extra, queries)
}

func (w *Witness) CheckAnswers(v *Version, open []uint32) {
	for _, id := range open {
		result := w.Results[id]
		if (result.State == core.Complete) != (w.synced[id] != nil) {
			cases.Fail("state", "query %d is shown as %v", id, result.State)
		}
		if result.State == core.Complete {
			w.history.checkAnswer(v, w.Openings[id], w.Who, result.Rows)
		}
	}
}

// checkStatements takes a replica's rows of row.Aggregates. The answers check their names, and what an aggregate's rows say.
func (w *Witness) checkStatements(v *Version, statements []row.Row) {
	asserted, aggregates := map[string]bool{}, false
	for _, o := range w.synced {
		for _, name := range w.history.expect(v, o, w.Who).ZonesOf(o.Query) {
			asserted[zone.Prefix+name] = false
		}
		aggregates = aggregates || reference.HasAggregate(o.Query)
		for _, a := range w.history.expect(v, o, w.Who).needs.Assertions {
			asserted[string(w.history.Engine.Table(a.Listed.Table.Name).AppendKey(nil, a.Listed.Cells))] = false
		}
	}
	for _, cells := range statements {
		key := string(cells.Cell(row.AggregateGroup))
		isZone := bytes.HasPrefix(cells.Cell(row.AggregateOf), []byte(zone.Prefix))
		if isZone {
			key = string(cells.Cell(row.AggregateOf))
		}
		if _, ok := asserted[key]; !ok && (isZone || !aggregates) {
			cases.Fail("extra rows", "at version %d the replica of %s has the statement %q, which no query needs", v.number, w.Who.Text, cells)
		}
		asserted[key] = true
	}
	for key, has := range asserted {
		if !has {
			cases.Fail("missing rows", "at version %d the replica of %s lacks the time zone, or an assertion of the key, %q", v.number, w.Who.Text, key)
		}
	}
}
