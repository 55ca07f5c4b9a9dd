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

// recordFilled adds to levada.filled. The stream lacks the rows from before it began, and those that a migration brings.
func (r *slotReader) recordFilled(c commit) error {
	const sql = "select levada.note_filled($1) from set_config('synchronous_commit', 'local', true)"
	if !r.looked || c.state != nil {
		if _, err := r.conn.Exec(r.running, sql, nil); err != nil {
			return err
		}
		r.looked = true
	}
	if len(r.decoder.filled) == 0 {
		return nil
	}
	_, err := r.conn.Exec(r.running, sql, r.decoder.filled)
	r.decoder.filled = nil
	return err
}
