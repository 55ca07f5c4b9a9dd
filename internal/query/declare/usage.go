package declare

import (
	"sync"
	"sync/atomic"
	"time"
)

// Usage counts how often a node's clients have opened each kept declaration. Nothing is decided by it.
type Usage struct{ byLabel sync.Map }

// Use is that of one declaration. A query that is open during a migration or an apply counts as opened again.
type Use struct {
	Opened int64 `json:"opened"`
	Last   int64 `json:"last"` // in Unix seconds
}

type counters struct{ opened, last atomic.Int64 }

func (u *Usage) note(label string) {
	if u == nil {
		return
	}
	found, ok := u.byLabel.Load(label)
	if !ok {
		found, _ = u.byLabel.LoadOrStore(label, new(counters))
	}
	found.(*counters).opened.Add(1)
	found.(*counters).last.Store(time.Now().Unix())
}

// All returns them by label.
func (u *Usage) All() map[string]Use {
	all := map[string]Use{}
	for label, found := range u.byLabel.Range {
		all[label.(string)] = Use{found.(*counters).opened.Load(), found.(*counters).last.Load()}
	}
	return all
}
