package tail

import (
	"maps"
	"slices"
)

// The stream's reader tells the seal which tables have been written. It does so before the commit goes to the fence, whose
// own commit then makes that durable.

// recordWritten adds to levada.written, before any client is told that its write to one of these tables is saved.
func (r *slotReader) recordWritten(tables map[string]bool) error {
	if r.second || len(tables) == r.written {
		return nil
	}
	r.written = len(tables)
	_, err := r.conn.Exec(r.running, `insert into levada.written select name
		from unnest($1::text[]) name, set_config('synchronous_commit', 'local', true) on conflict do nothing`,
		slices.Sorted(maps.Keys(tables)))
	return err
}
