package view

import (
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/trial"
)

type recordedKey struct {
	table *row.Table
	key   []byte
}

// restore fetches this view's rows, which are still in the processor's caches, and those of one opened a while ago.
func (o *Opener) restore(opening *Opening, took time.Duration) {
	var keys []recordedKey
	for _, r := range opening.parcel.rows {
		keys = append(keys, recordedKey{r.table, r.table.AppendKeySortKey(nil, r.table.AppendKey(nil, r.Row))})
	}
	trial.Opening.Add(int64(took))
	trial.Fetched.Add(int64(len(keys)))
	trial.FetchingAtOnce.Add(fetch(opening.snapshot, keys))
	if o.recorded = append(o.recorded, keys); len(o.recorded) > 256 {
		trial.FetchingLater.Add(fetch(opening.snapshot, o.recorded[0]))
		o.recorded = o.recorded[1:]
	}
}

func fetch(snapshot store.Snapshot, keys []recordedKey) int64 {
	start, reader, found := time.Now(), snapshot.Reader(), 0
	for _, k := range keys {
		if _, ok := reader.Get(k.table, k.key); ok {
			found++
		}
	}
	_ = reader.Close() // the opening's own reader reports damage
	trial.Found.Add(int64(found))
	return int64(time.Since(start))
}
