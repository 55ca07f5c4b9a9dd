package routing

import (
	"math"
	"slices"

	"github.com/levada-sync/levada/internal/ivm/access"
	"github.com/levada-sync/levada/internal/ivm/route"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/row"
)

// Routes is what a pass changes in its view's routes.
type Routes struct {
	Replace bool        // the view's earlier routes are no longer needed
	Keys    []route.Key // to be added
	Range   route.Range // of the root's rows that matter now
	// Recheck has the keys under which a later tick that has already been routed may have passed the view by.
	Recheck []route.Key
	// Templates has those of the Keys that the view may not have used before.
	Templates TemplateSet
}

// Router works out the keys of the routes which a pass comes to rely on. It collects them from Begin until Publish.
type Router struct {
	Reader *access.Reader
	Out    *Routes

	plan       *Plan
	state      *State
	hasher     rows.Hasher
	slack      int
	newKeys    []route.Key // with repeats, and with some that the view has already
	windowKeys []route.Key
	key        []byte // scratch
}

// joinRoutesPerSlack bounds the routes that a view registers for the join values that its subqueries look up.
const joinRoutesPerSlack = 128

// Begin starts a pass. The slack is added to each bound that says when to start afresh.
func (r *Router) Begin(p *Plan, s *State, hasher rows.Hasher, slack int) {
	r.plan, r.state, r.hasher, r.slack = p, s, hasher, slack
}

// Collected returns how many keys it holds.
func (r *Router) Collected() int { return len(r.newKeys) + len(r.windowKeys) }

// appendKeys adds a site's keys for one parent row and one row of a driver, and the keys that are routed through them.
func (r *Router) appendKeys(keys []route.Key, s *site, parent, driver row.Row, above route.Key) []route.Key {
	r.Out.Templates |= s.bit
	var rest row.Row // of the list, if the site has one
	for first := true; first || len(rest) > 0; first = false {
		r.key = r.key[:0]
		for _, term := range s.terms {
			var value row.Cell
			switch term.From {
			case access.FromList:
				if first {
					rest = term.Test.Args(r.Reader.Args)
				}
				value, rest = rest.Next()
			case access.FromDriver:
				value = term.Value(r.Reader.Args, driver)
			default:
				value = term.Value(r.Reader.Args, parent)
			}
			r.key = s.template.Table.Type(term.Column).AppendJoinKey(r.key, value)
		}
		key := s.template.Key(r.hasher, r.key, above)
		if s.children != nil {
			keys = r.appendKeys(keys, s.children, nil, nil, key)
		}
		if keys = r.appendThrough(keys, s, key); s.tokens == nil { // with tokens, it is the key of rows that have very many
			continue
		}
		_, all := s.tokens.NeedsTokens()
		for members := s.tokens.Args(r.Reader.Args); len(members) > 0; {
			var member row.Cell
			if member, members = members.Next(); all {
				members = nil // a row that matters has every one of them, so the first will do
			}
			keys = r.appendThrough(keys, s, s.template.MemberKey(r.hasher, member, key))
		}
	}
	return keys
}

// appendThrough adds one key of a site, and the keys that are routed through it.
func (r *Router) appendThrough(keys []route.Key, s *site, key route.Key) []route.Key {
	keys = append(keys, key)
	for _, child := range s.through {
		keys = r.appendKeys(keys, child, nil, nil, key)
	}
	return keys
}

func (r *Router) watch(s *site, parent, driver row.Row) {
	r.newKeys = r.appendKeys(r.newKeys, s, parent, driver, 0)
}

// WatchPinned registers the routes of the nodes that are pinned to the user.
func (r *Router) WatchPinned() {
	for _, n := range r.plan.nodes {
		if n.byConstant != nil && n.byJoin == nil {
			r.watch(n.byConstant, nil, nil)
		}
	}
}

// WatchBindings registers the routes for a driver that an access path relies on.
func (r *Router) WatchBindings(bindings []access.Binding, parent row.Row) {
	if len(bindings) == 1 && bindings[0].Cover.Driver == nil {
		if n := r.plan.sites[bindings[0].Cover].node; n.HearsAll {
			return
		}
	}
	r.watchDriver(bindings, parent)
}

func (r *Router) watchDriver(bindings []access.Binding, parent row.Row) {
	for _, b := range bindings {
		site := r.plan.sites[b.Cover]
		if r.state.drivers = true; b.Cover.Driver == nil {
			r.watch(site, parent, nil)
		} else {
			r.watchDriven(site, b, parent)
		}
	}
}

// watchDriven registers a route for each of a binding's drivers, and the routes by which those can change.
func (r *Router) watchDriven(s *site, b access.Binding, parent row.Row) {
	for _, driver := range b.Drivers {
		r.watch(s, parent, driver.Row)
	}
	r.state.addDriven(DrivenSite{s, b.Cover})
	r.watchDriver(b.Behind, parent)
}

// WatchWindow registers the route of a list's window.
func (r *Router) WatchWindow(n *Node, parent row.Row) {
	if n.byJoin != nil {
		r.windowKeys = r.appendKeys(r.windowKeys, n.byJoin, parent, nil, 0)
	}
}

// WatchJoin registers the route for a join value that a subquery is about to look up.
func (r *Router) WatchJoin(n *Node, parent row.Row) {
	switch {
	case n.byJoin == nil:
	case len(r.state.Keys)+len(r.newKeys) < joinRoutesPerSlack*r.slack:
		r.watch(n.byJoin, parent, nil)
	default:
		r.watch(n.byConstant, nil, nil)
	}
}

// Watches reports whether the view may have looked up the join value of a subquery's row. It can also be given a change for
// the sake of another node.
func (r *Router) Watches(n *Node, cells row.Row) bool {
	if n.byJoin == nil {
		return true
	}
	return slices.ContainsFunc([]*site{n.byJoin, n.byConstant}, func(s *site) bool {
		r.key = s.template.AppendValues(r.key[:0], cells)
		_, found := slices.BinarySearch(r.state.Keys, s.template.Key(r.hasher, r.key, 0))
		return found
	})
}

// Publish fills in Out, and leaves the Router empty. Fresh is set for a hydration. It may call for WatchWindow of all windows.
func (r *Router) Publish(bounds route.Range, fresh bool, watchWindows func()) {
	state, out := r.state, r.Out
	slices.Sort(r.newKeys)
	added := slices.DeleteFunc(slices.Compact(r.newKeys), func(key route.Key) bool {
		_, had := slices.BinarySearch(state.Keys, key)
		return had
	})
	if len(added) > 0 {
		state.Keys = append(state.Keys, added...)
		slices.Sort(state.Keys)
	}
	if fresh {
		state.firstKeys, state.windows = int32(len(state.Keys)), int32(len(r.windowKeys))
	}
	out.Keys = append(append(out.Keys, added...), r.windowKeys...)
	out.Recheck, state.registered = out.Keys, state.registered+int32(len(out.Keys))

	// A key of a further template may equal one that the view has. Later ticks may still have been matched without that template.
	further := out.Templates&^state.templates != 0
	state.templates |= out.Templates &^ templateBit(math.MaxInt)
	if out.Range = bounds; !fresh && (further || out.Range.High > state.bounds.High) {
		out.Recheck = slices.Concat(state.Keys, r.windowKeys)
	}
	state.bounds, r.newKeys, r.windowKeys = out.Range, r.newKeys[:0], r.windowKeys[:0]

	// The keys of windows that have been dropped are shed by registering all the live ones anew.
	if int(state.registered) > len(state.Keys)+2*int(state.windows)+r.slack {
		watchWindows()
		out.Replace, out.Keys = true, slices.Concat(state.Keys, r.windowKeys)
		state.registered, state.windows, r.windowKeys = int32(len(out.Keys)), int32(len(r.windowKeys)), r.windowKeys[:0]
	}
	r.Reader.Work += len(out.Keys) / 2
	r.plan, r.state = nil, nil
}

// WatchAllJoins registers the route for every join value of a subquery.
func (r *Router) WatchAllJoins(n *Node) {
	if n.byJoin != nil {
		r.watch(n.byConstant, nil, nil)
	}
}

// WatchRoot registers the routes of a root that has just been read from its start, which gave the tally. Full says that this
// ended at its limit.
func (r *Router) WatchRoot(n *Node, tally access.Tally, fresh, full bool) {
	if fresh {
		r.state.axis = uint8(n.Source.Axis(n.axes, tally, full))
	}
	for _, b := range r.Reader.Routing(n.Source, tally, int(r.state.narrowedAt)) {
		site := r.plan.sites[b.Cover]
		if b.Unread {
			site = r.plan.childSites[b.Cover]
		}
		if site = site.byAxis[r.state.axis]; b.Cover.Driver == nil || b.Unread {
			r.watch(site, nil, nil)
		} else {
			r.watchDriven(site, b, nil)
		}
	}
}

// FollowDriver keeps the routes that depend on a driver current, when a subquery may have gained a row. It reports false if
// those also depend on the list's parent rows, so that only looking them up again can find them.
func (r *Router) FollowDriver(n *Node, cells row.Row) bool {
	for _, d := range r.state.Driven {
		if r.plan.subqueries[d.cover.Exists.Subquery()] != n {
			continue
		} else if slices.ContainsFunc(d.terms, func(t access.Term) bool { return t.From == access.FromParent }) {
			return false
		}
		r.watch(d.site, nil, cells)
	}
	return true
}

// Bounds returns the range of the root's rows that can matter: as far as its tests allow, and in its order up to a last row, if any.
func (r *Router) Bounds(n *Node, last row.Row) route.Range {
	if n.axes == nil || n.axes[r.state.axis] == nil {
		return route.Everything
	}
	axis := n.axes[r.state.axis]
	low, high := r.Reader.Extent(n.Source, axis)
	bounds := route.Range{Low: route.Point(low, 0), High: route.Point(high, 0)}
	if len(high) <= 8 && bounds.High > bounds.Low { // the point is then the whole key, which is left out
		bounds.High--
	}
	if r.state.axis == 0 && last != nil {
		r.key = n.Source.AppendLastKey(r.key[:0], axis, last, route.PointBytes)
		bounds.High = min(bounds.High, route.Point(r.key, 0xff))
	}
	return bounds
}
