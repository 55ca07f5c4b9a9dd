package upstream

import (
	"context"
	"encoding/json"
	"reflect"

	"github.com/jackc/pgx/v5"
)

// A node with its own log applies its file when it starts, and must not undo a levada apply by that. So it needs to know
// what the file was at the last start. Both Postgres and the node's folder keep a note of that, since either can go back.

// NoteStart makes this process's tables LastStart, for the caller to keep. With AppliesFile, Postgres gets the same note.
// Otherwise it loses the one that it has, since the files of a cluster's processes may differ.
func (in *Installation) NoteStart(ctx context.Context) error {
	conn, err := in.connector.connect(ctx, "control", settings{"synchronous_commit": "local"})
	if err != nil {
		return err
	}
	defer hangUp(conn)
	return conn.QueryRow(ctx, `
		with start(note) as (select jsonb_build_object('at', extract(epoch from clock_timestamp()), 'tables', $1::jsonb)),
		kept as (update levada.applied set started_with = case when $2 then note end from start where $2 or started_with is not null)
		table start`, in.wanted.sources, in.AppliesFile).Scan(&in.LastStart)
}

// fileIsNewer reports whether this process's tables are known to come after the stored ones: they have changed since the
// last start, also in every part that a levada apply has changed since.
func (in *Installation) fileIsNewer(ctx context.Context, conn *pgx.Conn) (bool, error) {
	var file, started, stored []map[string]json.RawMessage // all as jsonb prints them, so that their texts can be compared
	err := conn.QueryRow(ctx, `select $1::jsonb,
			(select note->'tables' from levada.applied, unnest(array[started_with, $2]) note order by note->'at' desc nulls last limit 1),
			(select jsonb_agg(note->'wanted') from levada.synced where note->'wanted' <> 'null')`,
		in.wanted.sources, in.LastStart).Scan(&file, &started, &stored)
	if err != nil || started == nil || reflect.DeepEqual(file, started) {
		return false, err
	}
	now, was, inForce := settingsOf(file), settingsOf(started), settingsOf(stored)
	for _, side := range []map[tableSetting]string{was, inForce} {
		for s := range side {
			if inForce[s] != was[s] && now[s] == was[s] {
				return false, nil
			}
		}
	}
	return true, nil
}

// tableSetting names one rule, declared query or other field of a table.
type tableSetting struct{ table, field, name string }

func settingsOf(tables []map[string]json.RawMessage) map[tableSetting]string {
	texts := map[tableSetting]string{}
	for _, t := range tables {
		for field, text := range t {
			if field == "levada_order" || field == "closed" { // an upgrade and a restore set these
				continue
			}
			var named map[string]json.RawMessage
			if json.Unmarshal(text, &named) != nil {
				named = map[string]json.RawMessage{"": text}
			}
			for name, text := range named {
				texts[tableSetting{string(t["name"]), field, name}] = string(text)
			}
		}
	}
	return texts
}
