package upstream

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// firstOwnOrderVersion is the earliest installVersion in which text of an ICU collation is sorted only if the
// configuration asks for Levada's order, and in which no rule may depend on that order.
const firstOwnOrderVersion = 27

const addTextOrder = `add the line "text_order": "levada" to the configuration`

// upgradeTextOrder keeps the sorted lists and the rules of an earlier installation working, or else fails, which undoes
// the upgrade. A stored configuration that stays in force is given Levada's order. A file that is about to replace the
// stored configuration must ask for that order itself.
func upgradeTextOrder(ctx context.Context, conn *pgx.Conn, db *DB, why occasion) error {
	var inForce []wantedTable
	var restarted bool
	err := conn.QueryRow(ctx, `select (select jsonb_agg(note->'wanted') from levada.synced where note->'wanted' <> 'null'), `+
		restartedSQL, db.sources, db.LastStart).Scan(&inForce, &restarted)
	if err != nil || inForce == nil {
		return err
	}
	if err := endEpochOfAnotherOrder(ctx, conn); err != nil {
		return err
	}
	fromFile := why == applying || db.AppliesFile && !restarted
	if fromFile {
		inForce = db.sources
	}
	notes, _, err := readShapes(ctx, conn, inForce)
	if err != nil {
		return err
	}
	lacking, err := judgeTextOrder(notes)
	switch {
	case err != nil:
		return setupError(fmt.Sprintf("nothing was upgraded; change this rule, and run levada apply: %v", err))
	case len(lacking) == 0:
		return nil
	case fromFile:
		return setupError(fmt.Sprintf("nothing was upgraded, since the text of %q could no longer be sorted: %s", lacking, addTextOrder))
	}
	db.log.Warn("the stored configuration now asks for Levada's order of text, which these tables had; "+
		"before your next levada apply, "+addTextOrder, "tables", lacking)
	_, err = conn.Exec(ctx, `select levada.renote(name, jsonb_build_object('wanted', note->'wanted' || '{"levada_order": true}'), false)
		from levada.synced where name = any ($1)`, lacking)
	return err
}

// judgeTextOrder returns the tables that have text of an ICU collation with no chosen order. It fails if a rule depends
// on the order of text. Whatever else migrations have broken stays as it is, and stops no upgrade.
func judgeTextOrder(notes []note) (lacking []string, _ error) {
	var tables []*row.Table
	rules := map[string]json.RawMessage{}
	for _, n := range notes {
		r := n.prepared().read(nil)
		if len(r.fatal) > 0 {
			continue
		}
		tables, rules[n.Wanted.Name] = append(tables, r.table), n.Wanted.Rules
		if slices.ContainsFunc(r.table.Columns, func(c row.Column) bool {
			return c.Type.Unmatched != "" && n.Shape.named(c.Name).Type.Locale.Provider == providerICU
		}) {
			lacking = append(lacking, n.Wanted.Name)
		}
	}
	schema := row.NewSchema(tables)
	schema.Rules, _ = json.Marshal(rules) // they came out of JSON
	return lacking, errors.Join(query.RulesOnTextOrder(schema)...)
}

// endEpochOfAnotherOrder ends an epoch whose nodes and devices took the place of curly quotes from Postgres's ICU.
// Processes of this release would sort the same rows otherwise.
func endEpochOfAnotherOrder(ctx context.Context, conn *pgx.Conn) error {
	var id string
	err := conn.QueryRow(ctx, `select coalesce(max(id), '') from levada.epoch, levada.revision r
		where jsonb_path_exists(r.state::jsonb, '$.** ? (@.Collated == true && @.Locale.QuotesApart == true)')`).Scan(&id)
	if err != nil || id == "" {
		return err
	}
	return endEpoch(ctx, conn, id, "an upgrade changed the order of curly quotes")
}
