package core

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/protocol"
)

// A first patch takes away the rows that no query of its hello needs, and an app opens its queries only by and by. So a store of
// parts has the queries that were open, and the next run puts those in its hello too. It closes them after the first patch, and
// the app then has the node's grace period in which to ask for their rows again.

const maxInherited = 256

// asked is a query as it is stored.
type asked struct {
	Query  json.RawMessage `json:"query"`
	Params replica.Values  `json:"params,omitempty"`

	hash uint64 // 0 until it is wanted
	size int
	id   uint32 // on the wire, once an inherited one has been in a hello
}

func hashOfAsked(a *asked) uint64 {
	if a.hash == 0 {
		text, _ := json.Marshal(a) // it was measured or parsed
		a.hash, a.size = xxhash.Sum64(text), len(text)+len(`"id":4294967295,,`)
	}
	return a.hash
}

// ownAsked returns the open queries that a node keeps, in the order of their opening.
func (qs *queries) ownAsked() (list []asked) {
	for _, id := range slices.Sorted(maps.Keys(qs.open)) {
		if q := qs.open[id]; q.alive() {
			if q.asked == nil {
				q.asked = &asked{Query: q.Query.Query, Params: q.Params}
				hashOfAsked(q.asked)
			}
			list = append(list, *q.asked)
		}
	}
	return list
}

// toStore returns the queries whose rows the replica may have.
func (qs *queries) toStore() (list []asked) {
	listed := map[uint64]bool{}
	for _, a := range slices.Concat(qs.inherited, qs.ownAsked()) {
		if !listed[a.hash] && len(list) < maxInherited {
			list, listed[a.hash] = append(list, a), true
		}
	}
	return list
}

// inherit takes the stored queries, but for any that damage has made unfit for a hello.
func (qs *queries) inherit(stored []asked) {
	qs.inherited = slices.DeleteFunc(stored, func(a asked) bool {
		_, err := measure(a, maxBodyBytes)
		return err != nil || a.Query == nil
	})
}

// withInherited adds to a hello's queries as many as it has room for. They come last, as a node refuses those first.
func (qs *queries) withInherited(list []protocol.Query, room, bytes int) []protocol.Query {
	if len(qs.inherited) == 0 {
		return list
	}
	own := qs.ownAsked()
	for i := range qs.inherited {
		a := &qs.inherited[i]
		if room == 0 || a.size > bytes || slices.ContainsFunc(own, func(o asked) bool { return o.hash == a.hash }) {
			continue
		}
		if room, bytes = room-1, bytes-a.size; a.id == 0 { // it keeps its id, which any socket's first patch can then close
			qs.lastID++
			a.id = qs.lastID
		}
		list = append(list, protocol.Query{ID: a.id, Query: a.Query, Params: a.Params, MayLoad: !qs.synced.showsAnyOf(a.Query)})
	}
	return list
}

// closeInherited follows a first patch.
func (qs *queries) closeInherited() {
	for _, a := range qs.inherited {
		if a.id != 0 {
			qs.closing = append(qs.closing, a.id)
		}
	}
	qs.inherited = nil
}
