package ivm

import (
	"math"
	"slices"

	"github.com/levada-sync/levada/internal/ivm/access"
	"github.com/levada-sync/levada/internal/ivm/route"
	"github.com/levada-sync/levada/internal/row"
)

// router is the part of a pass that works out the keys of the routes which the pass comes to rely on. It collects them
// until publish, which leaves it empty.
type router struct {
	pass       *pass
	newKeys    []route.Key // with repeats, and with some that the view has already
	windowKeys []route.Key
	key        []byte // scratch
}

// appendKeys adds a site's keys for one parent row and one row of a driver, and the keys that are routed through them.
func (r *router) appendKeys(keys []route.Key, s *site, parent, driver row.Row, above route.Key) []route.Key {
	r.pass.out.Routes.Templates |= s.bit
	var rest row.Row // of the list, if the site has one
	for first := true; first || len(rest) > 0; first = false {
		r.key = r.key[:0]
		for _, term := range s.terms {
			var value row.Cell
			switch term.From {
			case access.FromList:
				if first {
					rest = term.Test.Args(r.pass.Args)
				}
				value, rest = rest.Next()
			case access.FromDriver:
				value = term.Value(r.pass.Args, driver)
			default:
				value = term.Value(r.pass.Args, parent)
			}
			r.key = s.template.Table.Type(term.Column).AppendJoinKey(r.key, value)
		}
		key := s.template.Key(r.pass.env.Hasher, r.key, above)
		if s.children != nil {
			keys = r.appendKeys(keys, s.children, nil, nil, key)
		}
		if keys = r.appendThrough(keys, s, key); s.tokens == nil { // with tokens, it is the key of rows that have very many
			continue
		}
		_, all := s.tokens.NeedsTokens()
		for members := s.tokens.Args(r.pass.Args); len(members) > 0; {
			var member row.Cell
			if member, members = members.Next(); all {
				members = nil // a row that matters has every one of them, so the first will do
			}
			keys = r.appendThrough(keys, s, s.template.MemberKey(r.pass.env.Hasher, member, key))
		}
	}
	return keys
}

// appendThrough adds one key of a site, and the keys that are routed through it.
func (r *router) appendThrough(keys []route.Key, s *site, key route.Key) []route.Key {
	keys = append(keys, key)
	for _, child := range s.through {
		keys = r.appendKeys(keys, child, nil, nil, key)
	}
	return keys
}

func (r *router) watch(s *site, parent, driver row.Row) {
	r.newKeys = r.appendKeys(r.newKeys, s, parent, driver, 0)
}

// watchPinned registers the routes of the nodes that are pinned to the user.
func (r *router) watchPinned() {
	for _, n := range r.pass.plan.nodes {
		if n.byConstant != nil && n.byJoin == nil {
			r.watch(n.byConstant, nil, nil)
		}
	}
}

// watchBindings registers the routes for a driver that an access path relies on.
func (r *router) watchBindings(bindings []access.Binding, parent row.Row) {
	if len(bindings) == 1 && bindings[0].Cover.Driver == nil {
		if n := r.pass.plan.sites[bindings[0].Cover].node; n.toOneParent || n.isPinned() {
			return // the subquery's own routes already cover rows that it has not looked up
		}
	}
	r.watchDriver(bindings, parent)
}

func (r *router) watchDriver(bindings []access.Binding, parent row.Row) {
	for _, b := range bindings {
		site := r.pass.plan.sites[b.Cover]
		if r.pass.routes.drivers = true; b.Cover.Driver == nil {
			r.watch(site, parent, nil)
			continue
		}
		for _, driver := range b.Drivers {
			r.watch(site, parent, driver.Row)
		}
		r.pass.routes.addDriven(drivenSite{site, b.Cover})
		r.watchDriver(b.Behind, parent)
	}
}

func (r *router) watchWindow(n *Node, w *window) {
	if n.byJoin != nil {
		r.windowKeys = r.appendKeys(r.windowKeys, n.byJoin, w.parent.Cells(), nil, 0)
	}
}

// watchJoin registers the route for a join value that a subquery is about to look up.
func (r *router) watchJoin(n *Node, parent row.Row) {
	switch {
	case n.byJoin == nil:
	case len(r.pass.routes.keys)+len(r.newKeys) < mostJoinRoutes/slack*r.pass.slack():
		r.watch(n.byJoin, parent, nil)
	default:
		r.watch(n.byConstant, nil, nil)
	}
}

// watches reports whether the view may have looked up the join value of a subquery's row. It can also be given a change for
// the sake of another node.
func (r *router) watches(n *Node, cells row.Row) bool {
	if n.byJoin == nil {
		return true
	}
	return slices.ContainsFunc([]*site{n.byJoin, n.byConstant}, func(s *site) bool {
		r.key = s.template.AppendValues(r.key[:0], cells)
		_, found := slices.BinarySearch(r.pass.routes.keys, s.template.Key(r.pass.env.Hasher, r.key, 0))
		return found
	})
}

// publish fills in the pass's Routes.
func (r *router) publish() {
	state, out := &r.pass.routes, &r.pass.out.Routes
	slices.Sort(r.newKeys)
	added := slices.DeleteFunc(slices.Compact(r.newKeys), func(key route.Key) bool {
		_, had := slices.BinarySearch(state.keys, key)
		return had
	})
	if len(added) > 0 {
		state.keys = append(state.keys, added...)
		slices.Sort(state.keys)
	}
	if r.pass.fresh {
		state.firstKeys, state.windows = int32(len(state.keys)), int32(len(r.windowKeys))
	}
	if len(added)+len(r.windowKeys) > 0 {
		out.Keys = slices.Concat(added, r.windowKeys)
		slices.Sort(out.Keys)
	}
	out.Recheck, state.registered = out.Keys, state.registered+int32(len(out.Keys))

	// A key of a further template may equal one that the view has. Later ticks may still have been matched without that template.
	further := out.Templates&^state.templates != 0
	state.templates |= out.Templates &^ templateBit(math.MaxInt)
	if out.Range = r.bounds(); !r.pass.fresh && (further || out.Range.High > state.bounds.High) {
		out.Recheck = slices.Concat(state.keys, r.windowKeys)
		slices.Sort(out.Recheck)
	}
	state.bounds, r.newKeys, r.windowKeys = out.Range, r.newKeys[:0], r.windowKeys[:0]

	// The keys of windows that have been dropped are shed by registering all the live ones anew.
	if int(state.registered) > len(state.keys)+2*int(state.windows)+r.pass.slack() {
		for _, n := range r.pass.plan.Lists {
			for i := range r.pass.lists[n.number].windows {
				r.watchWindow(n, &r.pass.lists[n.number].windows[i])
			}
		}
		out.Replace, out.Keys = true, slices.Concat(state.keys, r.windowKeys)
		state.registered, state.windows, r.windowKeys = int32(len(out.Keys)), int32(len(r.windowKeys)), r.windowKeys[:0]
	}
	r.pass.Work += len(out.Keys) / 2
}

// bounds returns the range of the root's rows that can matter: as far as its tests allow, and in its order up to its last entry.
func (r *router) bounds() route.Range {
	n := r.pass.plan.Lists[0]
	if r.pass.lists == nil || n.axes == nil || n.axes[r.pass.routes.axis] == nil {
		return route.Everything
	}
	axis := n.axes[r.pass.routes.axis]
	low, high := r.pass.Extent(n.Source, axis)
	bounds := route.Range{Low: route.Point(low, 0), High: route.Point(high, 0)}
	if len(high) <= 8 && bounds.High > bounds.Low { // the point is then the whole key, which is left out
		bounds.High--
	}
	if l := &r.pass.lists[0]; r.pass.routes.axis == 0 && n.Source.Order != nil && !l.windows[0].complete {
		r.key = route.AppendOrder(r.key[:0], n.Query.Table, axis, l.entries[len(l.entries)-1].row.Cells())
		bounds.High = min(bounds.High, route.Point(r.key, 0xff))
	}
	return bounds
}
