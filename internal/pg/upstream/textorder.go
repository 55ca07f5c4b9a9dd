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

// upgradeTextOrder keeps the sorted lists of an earlier installation working: each stored table that had Levada's order
// now asks for it. Its note says "kept_order", so that a file which is as old cannot take that back.
func upgradeTextOrder(ctx context.Context, conn *pgx.Conn, in *Installation, why occasion) error {
	lacking, badRule, err := judgeStoredOrder(ctx, conn)
	if err != nil {
		return err
	}
	if why != resuming { // which ends the epoch, and checks the rules that it stores
		if err := refuseRulesOnOrder(ctx, conn, in, why, badRule); err != nil {
			return err
		}
		if err := endEpochOfAnotherOrder(ctx, conn); err != nil {
			return err
		}
	}
	_, err = conn.Exec(ctx, `select levada.renote(name,
			jsonb_build_object('kept_order', true, 'wanted', note->'wanted' || '{"levada_order": true}'), false)
		from levada.synced where name = any ($1)`, lacking)
	return err
}

// refuseRulesOnOrder undoes the upgrade if a rule that is to be in force depends on the order of text. badRule is that
// of the stored configuration, which the caller's file may be about to replace.
func refuseRulesOnOrder(ctx context.Context, conn *pgx.Conn, in *Installation, why occasion, badRule error) error {
	newer, err := in.fileIsNewer(ctx, conn)
	if err != nil {
		return err
	}
	if why == applying || in.AppliesFile && newer {
		notes, _, err := readShapes(ctx, conn, in.wanted.sources)
		if err != nil {
			return err
		}
		_, badRule = judgeTextOrder(notes)
	}
	if badRule != nil {
		return setupError(fmt.Sprintf("nothing was upgraded; change this rule, and run levada apply: %v", badRule))
	}
	return nil
}

// withKeptOrder returns a file's tables as they are to be stored. Where the file chooses no order of text, a table has
// the one that the upgrade kept for it, or is going to.
func withKeptOrder(ctx context.Context, conn *pgx.Conn, file []wantedTable) ([]wantedTable, error) {
	var kept []string
	var early bool
	err := conn.QueryRow(ctx, `select exists (select from levada.meta where version < $1), array(
		select name from levada.synced where note @> '{"kept_order": true, "wanted": {"levada_order": true}}')`,
		firstOwnOrderVersion).Scan(&early, &kept)
	if err == nil && early {
		kept, _, err = judgeStoredOrder(ctx, conn)
	}
	tables := slices.Clone(file)
	for i, t := range tables {
		tables[i].LevadaOrder = t.LevadaOrder || !t.PostgresOrder && slices.Contains(kept, t.Name)
	}
	return tables, err
}

// storeTables stores a file's tables, and returns the names of the app's for which anything changed.
func storeTables(ctx context.Context, conn *pgx.Conn, file []wantedTable) (changed []string, _ error) {
	tables, err := withKeptOrder(ctx, conn, file)
	if err == nil {
		err = conn.QueryRow(ctx, "select array(select name from levada.want($1) name where name <> $2)",
			tables, row.Ledger().Name).Scan(&changed)
	}
	return changed, err
}

// judgeStoredOrder is judgeTextOrder for the stored configuration.
func judgeStoredOrder(ctx context.Context, conn *pgx.Conn) (lacking []string, badRule, _ error) {
	var stored []wantedTable
	err := conn.QueryRow(ctx, `select jsonb_agg(note->'wanted') from levada.synced where note->'wanted' <> 'null'`).Scan(&stored)
	if err != nil || stored == nil {
		return nil, nil, err
	}
	notes, _, err := readShapes(ctx, conn, stored)
	if err == nil {
		lacking, badRule = judgeTextOrder(notes)
	}
	return lacking, badRule, err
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
