package fault

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/lab/check"
	"github.com/levada-sync/levada/lab/report"
)

// mostMigrated bounds the rows of the table that is migrated, since Postgres stops its writers while it rewrites it.
const mostMigrated = 100_000

// migration is a run of changes to one table and to the configuration, which leaves both as they were.
type migration struct {
	*Stage
	name, table string // the second is quoted
	first       []byte // the configuration
	columns     []any  // that it lists for the table, if any
}

// migrate takes the most written table that is small enough through every kind of migration. The clients' queries name
// no new column, so none may be refused; but every row carries them, and for a while a rule reads one.
func migrate(ctx context.Context, s *Stage) error {
	if err := s.At(ctx, 0.05); err != nil { // so that there are writes to choose by
		return err
	}
	m, err := chooseTable(ctx, s)
	if err != nil {
		return err
	}
	epoch, err := s.epoch(ctx, "")
	steps := m.steps(ctx)
	for i := 0; i < len(steps) && err == nil; i++ {
		err = s.Injure(ctx, 0.05+0.85*float64(i)/float64(len(steps)), steps[i].name+" ("+m.name+")", m.unnoticed,
			func() error { return m.take(ctx, steps[i]) })
	}
	if after, _ := s.epoch(ctx, ""); err == nil && after != epoch {
		err = fmt.Errorf("a migration ended epoch %s", epoch)
	}
	return err
}

type step struct {
	name    string
	do      []func() error
	columns string // the added ones that the table is then served with
}

func (m *migration) steps(ctx context.Context) []step {
	ddl := func(format string) func() error {
		return func() error {
			return m.insist(func() error { return check.Migrate(ctx, m.url, fmt.Sprintf(format, m.table)) })
		}
	}
	sql := func(text string) func() error {
		return func() error { return m.insist(func() error { return query(ctx, m.url, text) }) }
	}
	apply := func(rule, table bool, columns ...any) func() error {
		return func() error { return m.Apply(ctx, m.config(rule, table, columns)) }
	}
	update := sql(fmt.Sprintf("UPDATE %s SET lab_a = lab_a + 1 WHERE lab_b < 0.02", m.table))
	return []step{
		{"add a column with a default", []func() error{
			ddl("ALTER TABLE %s ADD lab_a int NOT NULL DEFAULT 7"), apply(false, false, "lab_a")}, "lab_a"},
		{"add a column that must be filled", []func() error{
			ddl("ALTER TABLE %s ADD lab_b float8 DEFAULT random()"), apply(false, false, "lab_a", "lab_b"), update,
		}, "lab_a lab_b"},
		{"add an index and a table", []func() error{
			sql(fmt.Sprintf("CREATE INDEX CONCURRENTLY lab_index ON %s (lab_b)", m.table)),
			ddl("CREATE TABLE lab_table (id int PRIMARY KEY) /* beside %s */"),
			sql("INSERT INTO lab_table SELECT generate_series(0, 999)"), apply(false, true, "lab_a", "lab_b"),
		}, "lab_a lab_b"},
		{"tighten a rule", []func() error{apply(true, true, "lab_a", "lab_b"), update}, "lab_a lab_b"},
		{"restore the rule", []func() error{apply(false, false, "lab_a", "lab_b")}, "lab_a lab_b"},
		{"rename and retype columns", []func() error{
			ddl("ALTER TABLE %s RENAME lab_a TO lab_c; " +
				"ALTER TABLE %[1]s ALTER lab_b TYPE int8 USING floor(lab_b * 1000)"),
			apply(false, false, "lab_c", "lab_b"),
		}, "lab_c lab_b"},
		{"drop the columns and the table", []func() error{
			ddl("ALTER TABLE %s DROP lab_b, DROP lab_c; DROP TABLE lab_table"),
			func() error { return m.Apply(ctx, m.first) },
		}, ""},
	}
}

func chooseTable(ctx context.Context, s *Stage) (_ *migration, err error) {
	m := &migration{Stage: s}
	if m.first, err = os.ReadFile(s.ConfigFile); err != nil {
		return nil, err
	}
	err = query(ctx, s.url, fmt.Sprintf(`SELECT name, relid::regclass::text
		FROM levada.synced JOIN pg_stat_user_tables ON relid = (note->'shape'->>'oid')::oid
		JOIN pg_class c ON c.oid = relid
		WHERE note->'wanted'->'rules' ? 'read' AND relkind = 'r' AND reltuples <= %d
		ORDER BY n_tup_upd DESC, n_tup_ins DESC LIMIT 1`, mostMigrated), &m.name, &m.table)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, fmt.Errorf("no synced table has at most %d rows: use a smaller --scale", mostMigrated)
	}
	var config struct {
		Tables map[string]struct{ Columns []any }
	}
	err = errors.Join(err, json.Unmarshal(m.first, &config))
	m.columns = config.Tables[m.name].Columns
	return m, err
}

// config returns the first configuration with further columns, if it lists the table's; and perhaps with the new table,
// and a rule that reads it and hides a tenth of the rows.
func (m *migration) config(rule, table bool, columns []any) []byte {
	var config map[string]any
	_ = json.Unmarshal(m.first, &config) // chooseTable has read it
	tables, rules := config["tables"].(map[string]any), config["rules"].(map[string]any)
	if m.columns != nil {
		tables[m.name].(map[string]any)["columns"] = slices.Concat(m.columns, columns)
	}
	if table {
		tables["lab_table"] = map[string]any{}
	}
	if rule {
		own := maps.Clone(rules[m.name].(map[string]any))
		listed := json.RawMessage(`{"exists": {"from": "lab_table", "on": {"id": "lab_a"}}}`)
		own["read"] = map[string]any{"and": []any{own["read"], []any{"lab_b", "<", 0.9}, listed}}
		rules[m.name] = own
	}
	text, _ := json.Marshal(config) // it came out of JSON
	return text
}

// insist tries again what has lost a deadlock to the workload, as a migration tool would.
func (m *migration) insist(do func() error) error {
	for {
		const deadlock = "40P01"
		err := do()
		if failure, ok := errors.AsType[*pgconn.PgError](err); !ok || failure.Code != deadlock {
			return err
		}
	}
}

// take does a step, and waits until nothing is left to fill, and every group has moved on to a later schema.
func (m *migration) take(ctx context.Context, s step) error {
	const latest = `SELECT (state::json->>'Number')::int8,
		NOT jsonb_path_exists(state::jsonb, '$.Entries.*.Twin ? (@ != null)')
		AND NOT jsonb_path_exists(state::jsonb, '$.Entries.* ? (@.Served == null && @.Note.Wanted != null)'),
		array_to_string(ARRAY(SELECT c->>'name'
			FROM json_array_elements(state::json->'Entries'->%s->'Served'->'columns') c
			WHERE starts_with(c->>'name', 'lab_')), ' ')
		FROM levada.revision ORDER BY version DESC LIMIT 1`
	var before, number int64
	var filled bool
	var columns string
	ask := func() error {
		return query(ctx, m.url, fmt.Sprintf(latest, "'"+m.name+"'"), &number, &filled, &columns)
	}
	if err := ask(); err != nil {
		return err
	}
	before = number
	for _, do := range s.do {
		if err := do(); err != nil {
			return err
		}
	}
	if err := m.awaitCurrent(ctx); err != nil {
		return err
	}
	err := until(ctx, "the tailer had followed it", func() bool {
		return ask() == nil && number > before && filled && columns == s.columns
	})
	for _, node := range m.Nodes {
		err = errors.Join(err, until(ctx, node.Name+" had moved every group on", func() bool {
			stats, _ := node.Stats(ctx)
			return !node.Running() || stats["schema"] >= number && stats["groups_migrating"] == 0
		}))
	}
	return err
}

func (m *migration) unnoticed(w report.Window) error {
	if m.alone && w.Clients > 0 {
		return fmt.Errorf("none but to cost %d clients their sockets", w.Clients)
	}
	return nil
}
