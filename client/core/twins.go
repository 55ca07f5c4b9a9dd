package core

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"

	"github.com/levada-sync/levada/client/replica"
)

// The replica has all the rows of a complete query. So the same query is complete when it is opened again, offline too.

func (q *openQuery) isAnswered() bool { return q.result.State == Complete && q.twin == nil }

func sameParams(a, b replica.Values) bool {
	return maps.EqualFunc(a, b, func(a, b json.RawMessage) bool { return bytes.Equal(a, b) })
}

// findTwins completes the queries that have just been opened, if they have a twin.
func (qs *queries) findTwins() {
	var answered map[string][]*openQuery
	for _, q := range qs.open {
		if !q.fresh {
			continue
		} else if answered == nil {
			answered = map[string][]*openQuery{}
			for _, other := range qs.open {
				if other.isAnswered() {
					answered[string(other.Query.Query)] = append(answered[string(other.Query.Query)], other)
				}
			}
		}
		alike := answered[string(q.Query.Query)]
		at := slices.IndexFunc(alike, func(other *openQuery) bool { return sameParams(other.Params, q.Params) })
		if q.fresh = false; at >= 0 && q.result.State == Partial {
			q.twin, qs.vouched = alike[at], append(qs.vouched, q)
			q.enter(Complete, nil)
		}
	}
}

// reviewTwins follows each patch, which may have taken away the rows of a twin that is closed or no longer complete.
func (qs *queries) reviewTwins() {
	qs.vouched = slices.DeleteFunc(qs.vouched, func(q *openQuery) bool {
		if twin := q.twin; twin != nil && (qs.open[twin.handle] != twin || !twin.isAnswered()) {
			q.twin = nil
			q.enter(Partial, nil)
		}
		return q.twin == nil || qs.open[q.handle] != q
	})
}
