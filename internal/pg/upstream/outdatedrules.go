package upstream

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
)

// refuseOutdatedRules undoes an upgrade if a rule or a declared query that is to be in force has what only an earlier
// release took. Its table would otherwise be closed, with no way back.
func refuseOutdatedRules(ctx context.Context, conn *pgx.Conn, in *Installation, why occasion) error {
	newer, err := in.fileIsNewer(ctx, conn)
	if err != nil {
		return err
	}
	var notes []note
	if why == applying || in.AppliesFile && newer {
		notes, _, err = readShapes(ctx, conn, in.wanted.sources)
	} else {
		notes, err = storedShapes(ctx, conn)
	}
	if err != nil {
		return err
	}
	if outdated := outdatedRules(notes); outdated != nil {
		return setupError(fmt.Sprintf("nothing was upgraded; change this rule or query, and run levada apply: %v", outdated))
	}
	return nil
}

func storedShapes(ctx context.Context, conn *pgx.Conn) ([]note, error) {
	var stored []wantedTable
	err := conn.QueryRow(ctx, `select jsonb_agg(note->'wanted') from levada.synced where note->'wanted' <> 'null'`).Scan(&stored)
	if err != nil || stored == nil {
		return nil, err
	}
	notes, _, err := readShapes(ctx, conn, stored)
	return notes, err
}

func outdatedRules(notes []note) error {
	tables := []*row.Table{row.Ledger()} // which must come first
	rules, queries := map[string]json.RawMessage{}, map[string]json.RawMessage{}
	for _, n := range notes {
		if r := n.prepared().read(nil); len(r.fatal) == 0 && n.Wanted.Name != tables[0].Name {
			tables, rules[n.Wanted.Name] = append(tables, r.table), n.Wanted.Rules
			maps.Copy(queries, n.Wanted.Queries)
		}
	}
	schema := row.NewSchema(tables)
	schema.Rules, _ = json.Marshal(rules) // both came out of JSON
	schema.Queries, _ = json.Marshal(queries)
	problems := permit.OutdatedRules(schema)
	if _, err := declare.Parse(schema, schema.Queries); errors.Is(err, row.ErrNoOffset) {
		problems = append(problems, err)
	}
	return errors.Join(problems...)
}
