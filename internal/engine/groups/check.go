package groups

import (
	"fmt"
	"slices"

	"github.com/levada-sync/levada/internal/engine/views"
	"github.com/levada-sync/levada/internal/ivm/rows"
)

// check panics unless the invariants of the hub and of its registry are true. It runs after every tick, in builds with the tag
// invariants.
func (h *Hub) check() {
	uses, userBytes := map[*views.View]int{}, map[*user]int{}
	var queries, waiting, weight int
	for i, client := range h.all {
		require(client.place == i && h.groups[client.client] == client, "a group is not where the hub looks for it")
		for _, g := range []*Group{client, client.schema.rehearsal} {
			if g == nil {
				continue
			}
			g.check()
			if g.session != nil && g.session.gate[0].View != nil {
				uses[g.session.gate[0].View]++
			}
			queries, waiting = queries+len(g.queries.all), waiting+g.queries.count.unready
			userBytes[g.user] += g.usage.bytes
			g.rooms.Views(func(v *views.View) { uses[v]++ })
			for _, s := range g.queries.all {
				s.views(func(v *views.View) { uses[v]++ })
				s.common.views(func(v *views.View) { uses[v]++ })
				weight += int(s.weight)
				userBytes[g.user] += int(s.weight) * int(bit(!g.usage.waived))
			}
		}
	}
	require(len(h.groups) == len(h.all) && int64(queries) == h.Stats.Queries && int64(waiting) == h.Stats.Waiting &&
		weight == h.users.weight, "it has miscounted its groups or their queries")
	for u, bytes := range userBytes {
		require(u.bytes == bytes, "a user is charged for other bytes than its groups have")
	}
	h.registry.Check(uses)
}

func (g *Group) check() {
	var counted counts
	rowBytes, loads := 0, 0
	for i, s := range g.queries.all {
		require(i == 0 || g.queries.all[i-1].id < s.id, "a group's queries are out of order")
		require((s.expires != 0) == slices.Contains(g.queries.closed, s), "a closed query would never be dropped")
		counted.compiling += int(bit(s.state == compiling || s.state == choosing))
		rowBytes, loads = rowBytes+s.bytes, loads+int(bit(s.load != nil))
		require(s.load == nil || !s.complete && (s.state == ready || s.load.Cancelled.Load()), "a load has outlasted its views")
		require(s.watchesWhatItShares(), "a query has a common view, and would not hear that it mentions its user")
		counted.unready += int(bit(s.state.unready()))
		counted.rebinding += int(bit(s.state.unready() && s.complete))
		counted.unanswered += int(bit(s.state != dormant && !s.complete))
	}
	if counted != g.queries.count {
		panic(fmt.Sprintf("hub: a group has %+v, but says %+v", counted, g.queries.count))
	}
	require(rowBytes == g.usage.counted, "a group has miscounted the bytes of its queries' rows")
	require(loads == g.patcher.loads, "a group has miscounted its loads")
	g.patcher.slots.check(g)
}

func (ss *slots) check(g *Group) {
	latest, _ := g.hub.registry.Latest()
	stale, listed := ss.stale(g.hub.registry, nil), map[owner][]*views.View{}
	size := 0
	for i, of := range ss.owners {
		size += countsFor(ss.sent[i])
		if of == noOwner {
			require(ss.ids[i] == 0, "a query that has ended still retains rows")
			continue
		} else if of == ofSession {
			require(g.session.is(sessionValid) && ss.ids[i] == g.session.gate[0].ID(), "a patch would go by a former session")
			continue
		}
		s := g.queries.find(of.id())
		require(s != nil && s.complete, "a query that has ended still retains rows")
		if v := g.hub.registry.View(ss.ids[i]); ss.ids[i] != 0 && s.state == ready {
			if listed[ownerOf(s)] = append(listed[ownerOf(s)], v); !g.unreviewed && !slices.Contains(stale, i) {
				newest, _ := v.Rows(latest)
				require(ss.sent[i] == newest, "a view has other rows, and its group does not know")
			}
		}
	}
	require(size == ss.size, "a group has miscounted the bytes that it has sent")
	for _, s := range g.queries.all {
		if s.complete && s.state == ready {
			own := 0
			s.views(func(v *views.View) {
				require(slices.Contains(listed[ownerOf(s)], v), "the client would not be sent the rows of one of its views")
				own++
			})
			require(own == len(listed[ownerOf(s)]), "the client would be sent the rows of a view that it does not have")
		}
	}
}

// check recounts the replica that a patch leads to, from the sets of its views alone.
func (p *patchStep) check() {
	type key struct {
		table uint32
		cells string
	}
	union, digest := map[key]rows.Row{}, uint32(0)
	for _, set := range p.sets.After {
		for m := range set.All() {
			k := key{m.Row.Table(), string(m.KeyCells())}
			if union[k].IsZero() {
				union[k], digest = m.Row, digest+m.Row.Sum()
			}
			require(m.Count > 0, "a view has a row that it does not need")
			require(union[k].SameCells(m.Row), "two views of one patch have a row at different versions")
		}
	}
	require(digest == p.patch.Digest, "a patch does not lead to the union of its group's views")
}

func require(ok bool, otherwise string) {
	if !ok {
		panic("hub: " + otherwise)
	}
}
