package oracle

import (
	"cmp"
	"maps"
	"slices"

	"github.com/levada-sync/levada/client/core"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// witness follows one client's messages and patches, and so knows what it must hold and show.
type witness struct {
	history  *history
	openings map[uint32]*opening
	results  map[uint32]core.Result
	synced   map[uint32]*opening // complete, whether open or in their grace period
	offered  identity
	who      identity
	held     map[string]*record // at the last check
}

func newWitness(h *history) *witness {
	return &witness{
		history: h, openings: map[uint32]*opening{}, results: map[uint32]core.Result{}, synced: map[uint32]*opening{},
	}
}

func (w *witness) sent(message protocol.Message) {
	switch m := message.(type) {
	case *protocol.Hello:
		w.offered = identify(m.Token)
	case *protocol.Token:
		w.offered = identify(m.Token)
	}
}

func (w *witness) applied(p *protocol.Patch) {
	h := w.history
	h.counts["patches"]++
	if p.First {
		clear(w.synced)
	}
	if p.First || p.Claims {
		w.who = w.offered
	}
	for _, state := range p.Queries {
		delete(w.synced, state.ID)
		if state.State == protocol.Complete {
			w.synced[state.ID] = w.openings[state.ID]
		}
		h.counts[[...]string{"", "queries completed", "queries refused", "queries dropped", "queries left loading"}[state.State]]++
	}
}

// checkPuts fails if a patch has a row that the client had. Only a resume has an excuse: a row that changed back, or one
// that a brief content has confused with another.
func (w *witness) checkPuts(p *protocol.Patch, v *version, schema *row.Schema, confused func(namedRow) bool) {
	if p.Reset {
		return
	}
	h := w.history
	needed := h.needed(v, slices.Collect(maps.Values(w.synced)), w.who)
	for table, cells := range p.Puts.All() {
		if table == row.AggregateTable || p.Brief && confused(namedRow{schema.Tables[table].Name, cells}) {
			continue
		}
		name := heldLabel(h.engine.Tables[table], schema.Tables[table], cells)
		if now := needed[name]; now != nil && w.held[name] != nil && (!p.First || h.born[cmp.Or(now.whole, now)] <= p.FromVersion) {
			fail("resent", "%s was sent to a client that had it", name)
		}
	}
}

func (w *witness) checkRows(v *version, held []string) {
	needed := w.history.needed(v, slices.Collect(maps.Values(w.synced)), w.who)
	w.held = maps.Clone(needed)
	extra := slices.DeleteFunc(held, func(name string) bool {
		defer delete(needed, name)
		return needed[name] != nil
	})
	w.history.counts["replicas"]++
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
	fail(kind, "at version %d the replica of %s lacks %v and has %v too many, for:%s",
		v.number, w.who.text, slices.Sorted(maps.Keys(needed)), extra, queries)
}

func (w *witness) checkAnswers(v *version, open []uint32) {
	for _, id := range open {
		result := w.results[id]
		if (result.State == core.Complete) != (w.synced[id] != nil) {
			fail("state", "query %d is shown as %v", id, result.State)
		}
		if result.State == core.Complete {
			w.history.checkAnswer(v, w.openings[id], w.who, result.Rows)
		}
	}
}
