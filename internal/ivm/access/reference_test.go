package access_test

import (
	"cmp"
	"maps"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// The reference shares no code with the planner. Knowing the data, it tries every plan: for each operator, each index with
// each usable prefix, each subquery as the driving side, and each or as a union. A plan costs its seeks and its rows.

type rangeKey struct {
	columns int // a bit for each
	index   *row.Index
}

// with returns the records that have a key's values in some columns. Given an index, they are those in it, in its order.
func (t *table) with(columns int, index *row.Index, key record) []*record {
	project := func(r record) (out record) {
		for column := range r {
			if columns&(1<<column) != 0 {
				out[column] = r[column]
			}
		}
		return out
	}
	groups := t.ranges[rangeKey{columns, index}]
	if groups == nil {
		records := slices.Clone(t.records)
		if index != nil {
			records = slices.DeleteFunc(records, func(r *record) bool { return index.Only != nil && r[state] != 0 })
			slices.SortFunc(records, func(a, b *record) (order int) {
				for _, s := range index.Order {
					order = cmp.Or(order, direct(s.Desc, a[s.Column]-b[s.Column]))
				}
				return order
			})
		}
		groups = map[record][]*record{}
		for _, r := range records {
			groups[project(*r)] = append(groups[project(*r)], r)
		}
		if t.ranges == nil {
			t.ranges = map[rangeKey]map[record][]*record{}
		}
		t.ranges[rangeKey{columns, index}] = groups
	}
	return groups[project(key)]
}

func direct(desc bool, order int) int {
	if desc {
		return -order
	}
	return order
}

func (t test) isEquality() bool { return t.op == "=" || t.op == "in" }

func (t test) passes(r *record) bool {
	switch t.op {
	case "<":
		return r[t.column] < t.values[0]
	case ">":
		return r[t.column] > t.values[0]
	}
	return slices.Contains(t.values, r[t.column])
}

func passesAll(tests []test, r *record) bool {
	return !slices.ContainsFunc(tests, func(t test) bool { return !t.passes(r) })
}

func (c condition) passes(r *record) bool {
	return passesAll(c.tests, r) && !slices.ContainsFunc(c.exists, func(sub *node) bool { return (sub.last(r) == nil) != sub.negated }) &&
		(c.either == nil || c.either[0].passes(r) || c.either[1].passes(r))
}

func (n *node) joinOf(parent *record) (columns int, key record) {
	for _, j := range n.on {
		columns, key[j[0]] = columns|1<<j[0], parent[j[1]]
	}
	return columns, key
}

func (n *node) joined(parent *record) []*record {
	columns, key := n.joinOf(parent)
	return n.table.with(columns, nil, key)
}

func (n *node) compare(a, b *record) int {
	return cmp.Or(direct(n.desc, a[n.order]-b[n.order]), a[id]-b[id])
}

func (n *node) answer(parent *record) []*record {
	found := slices.DeleteFunc(slices.Clone(n.joined(parent)), func(r *record) bool { return !n.passes(r) })
	if n.order >= 0 {
		slices.SortFunc(found, n.compare)
	}
	return found[:min(len(found), cmp.Or(n.limit, len(found)))]
}

// last returns the row with which the answer for a parent reaches the limit, or nil.
func (n *node) last(parent *record) *record {
	_, key := n.joinOf(parent)
	last, known := n.lasts[key]
	if !known {
		if found := n.answer(parent); n.limit > 0 && len(found) == n.limit {
			last = found[n.limit-1]
		}
		if n.lasts == nil {
			n.lasts = map[record]*record{}
		}
		n.lasts[key] = last
	}
	return last
}

func (n *node) needs(r, last *record) bool {
	return last == nil || n.order < 0 || n.compare(r, last) <= 0
}

// distinct keeps one parent for each join value.
func (n *node) distinct(parents []*record) []*record {
	seen := map[record]bool{}
	return slices.DeleteFunc(slices.Clone(parents), func(p *record) bool {
		_, key := n.joinOf(p)
		was := seen[key]
		seen[key] = true
		return was
	})
}

// price is the cost of finding a node's rows for some parents by a condition's tests alone, with the rows that are then
// left for its subqueries to judge. It may stop once it has passed the bound.
type price func(n *node, tests []test, parents []*record, bound int, judge func([]*record, int) int) int

var noParent = []*record{new(record)}

// least returns the least price of a node with all that is below it, or the bound if that is less.
func (n *node) least(p price, parents []*record, bound int) int {
	parents = n.distinct(parents)
	total := n.leastFor(p, n.condition, parents, bound)
	if n.related != nil {
		total += n.related.least(p, n.answer(parents[0]), bound-total)
	}
	return total
}

func (n *node) leastFor(p price, c condition, parents []*record, bound int) int {
	best := min(bound, p(n, c.tests, parents, bound, func(rows []*record, bound int) (total int) {
		for _, sub := range c.exists {
			total += sub.least(p, rows, bound-total)
		}
		if c.either != nil && c.either[1].exists != nil {
			total += c.either[1].exists[0].least(p, slices.DeleteFunc(rows, c.either[0].passes), bound-total)
		}
		return total
	}))
	if c.either != nil {
		sum := 0
		for _, branch := range c.either {
			sum += n.leastFor(p, condition{tests: slices.Concat(c.tests, branch.tests), exists: branch.exists}, parents, best-sum)
		}
		best = min(best, sum)
	}
	for _, sub := range c.exists {
		if sub.negated {
			continue
		}
		driver, values := &node{table: sub.table, condition: sub.condition, order: -1}, map[int]bool{}
		for _, j := range sub.on { // what is known of a join column is true on both sides
			for _, t := range c.tests {
				if t.column == j[1] && t.isEquality() {
					driver.tests = append(slices.Clip(driver.tests), test{j[0], t.op, t.values})
				}
			}
		}
		cost := driver.least(p, noParent, best)
		if cost >= best {
			continue
		}
		for _, r := range driver.answer(noParent[0]) {
			values[r[sub.on[0][0]]] = true
		}
		driven := condition{tests: append([]test{{sub.on[0][1], "in", slices.Sorted(maps.Keys(values))}}, c.tests...)}
		best = min(best, cost+n.leastFor(p, driven, parents, best-cost))
	}
	return best
}

// reads is the price of hydration, by the best index.
func reads(n *node, tests []test, parents []*record, bound int, judge func([]*record, int) int) int {
	for _, index := range n.table.Indexes {
		isOpen := func(t test) bool { return t.column == state && slices.Equal(t.values, []int{0}) }
		if index.Only != nil && !slices.ContainsFunc(tests, isOpen) {
			continue
		}
		total, judged := 0, []*record(nil)
		for i := 0; i < len(parents) && total < bound; i++ {
			cost, rows := n.scan(index, tests, parents[i], bound-total)
			total, judged = total+cost, append(judged, rows...)
		}
		if total < bound {
			bound = min(bound, total+judge(judged, bound-total))
		}
	}
	return bound
}

// scan reads one parent's rows along an index, from the longest prefix that equalities give.
func (n *node) scan(index *row.Index, tests []test, parent *record, bound int) (cost int, judged []*record) {
	joins, key := n.joinOf(parent)
	columns, keys, rest := 0, []record{key}, index.Order
	for ; len(rest) > 0; columns, rest = columns|1<<rest[0].Column, rest[1:] {
		column := rest[0].Column
		if joins&(1<<column) != 0 {
			continue
		}
		i := slices.IndexFunc(tests, func(t test) bool { return t.column == column && t.isEquality() })
		if i < 0 {
			break
		}
		var more []record
		for _, key := range keys {
			for _, key[column] = range slices.Compact(slices.Sorted(slices.Values(tests[i].values))) {
				more = append(more, key)
			}
		}
		keys = more
	}
	var bounds []test
	if len(rest) > 0 {
		bounds = slices.DeleteFunc(slices.Clone(tests), func(t test) bool { return t.column != rest[0].Column })
	}
	for len(rest) > 0 && joins&(1<<rest[0].Column) != 0 {
		rest = rest[1:]
	}
	last, ordered := n.last(parent), len(rest) > 0 && rest[0].Column == n.order
	for _, k := range keys {
		if cost++; cost >= bound {
			break
		}
		for _, r := range n.table.with(columns, index, k) {
			if !passesAll(bounds, r) || ordered && !n.needs(r, last) {
				continue
			}
			if len(rest) > 0 || index.Number > 0 { // getting a row by its key is one read
				cost++
			}
			joined := !slices.ContainsFunc(n.on, func(j [2]int) bool { return r[j[0]] != parent[j[1]] })
			if joined && passesAll(tests, r) && n.needs(r, last) {
				if judged = append(judged, r); n.order < 0 && last != nil && n.passes(r) {
					return cost, judged
				}
			}
		}
	}
	return cost, judged
}

// hits is the price of upkeep: the rows whose changes reach the view, if it is routed by all of its equalities and joins,
// and its root also by the range of its order.
func hits(n *node, tests []test, parents []*record, bound int, judge func([]*record, int) int) (total int) {
	routed := slices.DeleteFunc(slices.Clone(tests), func(t test) bool { return !t.isEquality() && n.on != nil })
	var judged []*record
	for _, parent := range parents {
		for _, r := range n.joined(parent) {
			if passesAll(routed, r) && (n.on != nil || n.needs(r, n.last(parent))) {
				if total++; passesAll(tests, r) {
					judged = append(judged, r)
				}
			}
		}
	}
	return total + judge(judged, bound-total)
}
