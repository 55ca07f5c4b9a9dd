package replica

import (
	"bytes"
	"maps"
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// Of an aggregate with a Top, the node sends only the groups that the answer has. So a pending write to any other group, or one that
// takes a group past the end of a full list, puts the answer in doubt.

// rankedGroup is a row of an aggregate's answer, with bytes that are in the order of its Top.
type rankedGroup struct {
	key    []byte
	answer row.Row
}

// top returns the groups that an aggregate's Top chooses, in its order.
func (ts totals) top(q *query.Query) (chosen []rankedGroup) {
	top := q.Aggregate.Top
	for group, t := range ts {
		answer := row.Row(group).Append(t.result(q))
		if rank := top.RankOf(nil, answer); t.rows > 0 && top.Bounds.Test(top.Table, rank) {
			chosen = append(chosen, rankedGroup{top.AppendSortKey(nil, rank), answer})
		}
	}
	slices.SortFunc(chosen, func(a, b rankedGroup) int { return bytes.Compare(a.key, b.key) })
	if top.Limit != query.NoLimit {
		chosen = chosen[:min(len(chosen), top.Limit)]
	}
	return chosen
}

// topGroups is evaluation.aggregate for one that has a Top.
func (e *evaluation) topGroups(q, answer *query.Query, parent row.Row) (rows []Row) {
	ts, _ := e.sentTotals(q, parent)
	sent, chosen := ts.top(q), e.totals(q, parent).top(q)
	if last := q.Aggregate.Top.Limit - 1; last >= 0 && last < len(sent) && (last >= len(chosen) || bytes.Compare(chosen[last].key, sent[last].key) > 0) {
		e.query.totalInDoubt = e.query.totalInDoubt || !e.holdsEveryRow(q)
	}
	for _, group := range chosen {
		rows = append(rows, Row{query: answer, data: group.answer})
	}
	return rows
}

// mayLackGroups reports whether the node may have left some groups out of those that it has sent.
func (ts totals) mayLackGroups(q *query.Query) bool {
	top := q.Aggregate.Top
	return top != nil && (top.Bounds.Op != query.True || top.Limit != query.NoLimit && len(ts) >= top.Limit)
}

// keepSentGroups takes the rows of all other groups out of two sets of rows. It reports whether the sets differed in those.
func (ts totals) keepSentGroups(q *query.Query, before, now map[string]bool) (differed bool) {
	others := [2]totals{{}, {}}
	for i, rows := range []map[string]bool{before, now} {
		maps.DeleteFunc(rows, func(data string, _ bool) bool {
			group := q.AppendGroup(nil, row.Row(data))
			if ts[string(group)] != nil {
				return false
			}
			others[i].of(group).add(q, row.Row(data), 1)
			return true
		})
	}
	return !maps.EqualFunc(others[0], others[1], func(a, b *total) bool {
		return a.rows == b.rows && a.values == b.values && a.result(q).Same(b.result(q))
	})
}
