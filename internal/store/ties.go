package store

import (
	"bytes"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

// ties are the rows of a scan whose entries were cut to the same key; see row.Index.AppendEntryKey. Only whoever reads such
// rows pays for putting them in order.
type ties struct {
	index     *row.Index
	low, high []byte   // of the scan, uncut
	rows      []Stored // that are still to be given, in the scan's order
}

// gatherTies takes the entry on which the cursor stands, and all that tie with it.
func (c *cursor) gatherTies() {
	t, cut := &c.ties, bytes.Clone(c.sources[0].Key()[:row.CutKeyLen])
	var key []byte
	for more := true; more; more = c.step() && bytes.HasPrefix(c.sources[0].Key(), cut) {
		found := c.reader.lend(c.sources[0].Row())
		c.reader.spend(max(len(t.low), len(t.high), row.CutKeyLen))
		key = t.index.Table.AppendKeyStart(key[:0], t.index.Order, found.Row, max(len(t.low), len(t.high)))
		if bytes.Compare(t.low, key) <= 0 && bytes.Compare(key, t.high) < 0 {
			t.rows = append(t.rows, found)
		}
	}
	c.started = false // it already stands on the next entry
	slices.SortFunc(t.rows, func(a, b Stored) int {
		c.reader.spend(min(len(a.Row), len(b.Row)))
		return c.sign * t.index.Compare(a.Row, b.Row)
	})
}

// spend charges for collating so many bytes, so that a large tie takes turns with other users' work.
func (r *reader) spend(bytes int) {
	const bytePrice = 5 * time.Nanosecond
	if r.worker != nil {
		r.worker.Spend(time.Duration(bytes) * bytePrice)
	}
}
