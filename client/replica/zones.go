package replica

import (
	"bytes"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/row/zone"
)

// A node sends the rules of each time zone that a query names, in the patch that completes the query. Until then the device goes
// by its own data, which may differ from Postgres's.

// zonesUsed is the zone.Finder for binding one query.
type zonesUsed struct {
	replica *Replica
	rows    map[string]row.Row // by name: what the replica had of each zone, or nil
}

func (r *Replica) zoneRow(name string) row.Row {
	return r.tables[row.AggregateTable].rows[string(row.Row{}.Append(zone.Of(name)).Append(row.Cell{}))]
}

// Find implements zone.Finder. The node refuses a name that Postgres lacks.
func (z *zonesUsed) Find(name string) (*zone.Rules, error) {
	if z.rows == nil {
		z.rows = map[string]row.Row{}
	}
	if z.rows[name] = z.replica.zoneRow(name); z.rows[name] != nil {
		if rules := zone.Read(z.rows[name]); rules != nil {
			return rules, nil
		}
	}
	if rules, err := (zone.Local{}).Find(name); err == nil {
		return rules, nil
	}
	return zone.UTC, nil
}

// guessed reports whether the node has yet to send one of them.
func (z *zonesUsed) guessed() bool {
	for _, sent := range z.rows {
		if sent == nil {
			return true
		}
	}
	return false
}

// Outdated reports whether a query must be compiled again, because the rules of one of its time zones have come, gone or changed.
func (r *Replica) Outdated(q *Query) bool {
	if q == nil {
		return false
	}
	for name, had := range q.zones.rows {
		if !bytes.Equal(had, r.zoneRow(name)) {
			return true
		}
	}
	return false
}
