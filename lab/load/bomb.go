package load

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

type object = map[string]any

func encode(query object) json.RawMessage {
	text, _ := json.Marshal(query) // it has only strings, numbers, lists and maps
	return text
}

func pick[T any](among []T) T { return among[rand.N(len(among))] }

// column draws the name of one of a kind, or else that of the key's first.
func column(t *row.Table, kind row.Kind) string {
	name, fits := "", 0
	for i := range t.Columns {
		if c := &t.Columns[i]; c.Type.Kind == kind {
			if fits++; rand.N(fits) == 0 {
				name = c.Name
			}
		}
	}
	if fits == 0 {
		return t.Columns[t.Key[0]].Name
	}
	return name
}

// prying returns a query that reaches from one table into any other, whatever the user may read of either.
func prying(tables []*row.Table) json.RawMessage {
	parent, child := pick(tables), pick(tables)
	key := child.Columns[child.Key[0]]
	sub := object{"from": child.Name, "on": object{key.Name: column(parent, key.Type.Kind)}, "limit": 3}
	order := column(parent, row.Int)
	query := object{"from": parent.Name, "order": [][]string{{order, pick([]string{"asc", "desc"})}}, "limit": 10}
	switch rand.N(4) {
	case 0:
		query["related"] = object{"r": sub}
	case 1:
		query["where"] = object{"exists": sub}
	case 2:
		query["where"] = object{"not": object{"exists": sub}}
	default:
		query["after"] = object{order: rand.N(1000)}
	}
	return encode(query)
}

// bombs returns queries that keep to the limits of shape, and cost as much as they can. No two share a view.
func (a *attacker) bombs(n int) []protocol.Query {
	queries := make([]protocol.Query, n)
	for i := range queries {
		queries[i] = protocol.Query{ID: rand.Uint32(), Query: encode(bomb(pick(a.tables), pick(a.tables)))}
	}
	return queries
}

func bomb(t, other *row.Table) object {
	numbers := func(n int) []int {
		list := make([]int, n)
		for i := range list {
			list[i] = rand.N(30_000)
		}
		return list
	}
	var tests []any
	limit := 1 + rand.N(20_000)
	switch rand.N(5) {
	case 0: // patterns, which are tried at every character
		for range 100 {
			tests = append(tests, []any{column(t, row.Text), "ilike", "%" + strings.Repeat("_", 1+rand.N(100)) + "~%"})
		}
	case 1: // long lists, which no index helps
		for range 2 {
			tests = append(tests, object{"not": []any{column(t, row.Int), "in", numbers(2000)}})
		}
		return object{"from": t.Name, "where": object{"and": tests}, "limit": limit}
	case 2: // a cross product
		sub := object{"from": other.Name, "limit": 100}
		return object{"from": t.Name, "limit": limit, "related": object{"r": object{
			"from": other.Name, "limit": 100, "related": object{"r": sub},
		}}}
	case 3: // a list under every row
		sub := object{"from": other.Name, "limit": 1, "where": []any{column(other, row.Int), "in", numbers(2000)}}
		return object{"from": t.Name, "limit": limit, "related": object{"r": sub}}
	default: // a long window that every change reorders
		return object{"from": t.Name, "limit": limit, "order": [][]string{{column(t, row.Int), "desc"}}}
	}
	return object{"from": t.Name, "where": object{"or": tests}, "limit": limit}
}

// lurk runs up little debt by opening. It keeps queries that no old row gets far in, and that try a hundred patterns on
// every row with a later time. Every few seconds it replaces them, in case they were refused.
func lurk(ctx context.Context, u *user) {
	u.mu.Lock()
	schema := u.replica.schema
	u.mu.Unlock()
	if schema == nil {
		return
	}
	has := func(t *row.Table, kind row.Kind) bool { return t.Type(t.Column(column(t, kind))).Kind == kind }
	tables := slices.DeleteFunc(slices.Clone(schema.queried), func(t *row.Table) bool {
		return len(t.Key) == 0 || !has(t, row.Timestamp) || !has(t, row.Text)
	})
	for len(tables) > 0 && ctx.Err() == nil {
		a := &attacker{user: u, addr: pick(u.crowd.plan.Nodes)}
		var queries []protocol.Query
		for i := range 20 {
			t, never := pick(tables), []any{}
			for range 100 {
				never = append(never, []any{column(t, row.Text), "ilike", "%" + strings.Repeat("_", 1+rand.N(20)) + "~%"})
			}
			later := []any{column(t, row.Timestamp), ">", time.Now().UTC().Format(time.RFC3339)}
			queries = append(queries, protocol.Query{ID: uint32(i), Query: encode(object{
				"from": t.Name, "where": object{"and": []any{later, object{"or": never}}},
			})})
		}
		brief, cancel := context.WithTimeout(ctx, 2*attackLength+rand.N(2*attackLength))
		a.greet(brief, a.hello(queries), true)
		u.crowd.tally.Event(lurked)
		<-brief.Done()
		cancel()
	}
}
