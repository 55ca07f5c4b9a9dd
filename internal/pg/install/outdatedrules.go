package install

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
)

// refuseOutdatedRules undoes an upgrade if a rule or a declared query that is to be in force has what only an earlier
// release took. Its table would otherwise be closed, with no way back.
func refuseOutdatedRules(ctx context.Context, conn *pgx.Conn, in *Installation, why Occasion) error {
	newer, err := in.fileIsNewer(ctx, conn)
	if err != nil {
		return err
	}
	var notes []schema.Note
	if why == applying || in.AppliesFile && newer {
		notes, _, err = schema.ReadShapes(ctx, conn, in.DB.Wanted)
	} else {
		notes, err = schema.StoredShapes(ctx, conn)
	}
	if err != nil {
		return err
	}
	if outdated := outdatedRules(notes); outdated != nil {
		return pg.SetupError(fmt.Sprintf("nothing was upgraded; change this rule or query, and run levada apply: %v", outdated))
	}
	return nil
}

func outdatedRules(notes []schema.Note) error {
	tables := []*row.Table{row.Ledger()} // which must come first
	rules, queries := map[string]json.RawMessage{}, map[string]json.RawMessage{}
	for _, n := range notes {
		if r := n.Prepared().Reading(nil); len(r.Fatal) == 0 && n.Wanted.Name != tables[0].Name {
			tables, rules[n.Wanted.Name] = append(tables, r.Table), n.Wanted.Rules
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
