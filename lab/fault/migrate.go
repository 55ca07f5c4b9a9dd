package fault

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/lab/check/capture"
	"github.com/levada-sync/levada/lab/report"
)

// mostMigrated bounds the rows of the table that is migrated, since Postgres stops its writers while it rewrites it.
const mostMigrated = 100_000

// migration is a run of changes to tables and to the configuration, which leaves them much as they were.
type migration struct {
	*Stage
	name, table string                             // that gets further columns; the second is quoted
	first       []byte                             // the configuration
	listed      map[string]struct{ Columns []any } // by it, for each table
	synced      map[string][]any                   // at first, for each table whose new columns must be named
	made        int                                // DDL so far
}

// migrate takes the most written table that is small enough through every kind of migration, on columns that no query
// names; but every row carries them, and for a while a rule reads one. It then changes columns of the workload's own.
func migrate(ctx context.Context, s *Stage) error {
	s = new(*s)
	s.migrating = true
	if err := s.At(ctx, 0.05); err != nil { // so that there are writes to choose by
		return err
	}
	var m *migration
	err := s.insist(ctx, func() (err error) { m, err = chooseTable(ctx, s); return err })
	if err != nil {
		return err
	}
	epoch, err := s.epoch(ctx, "")
	var steps []step
	err = errors.Join(err, s.Injure(ctx, 0.05, "try migrations, and roll them back", m.unnoticed, func() error {
		return s.insist(ctx, func() error {
			own, err := m.ownSteps(ctx)
			steps = append(m.addedSteps(ctx), own...)
			return err
		})
	}))
	for i := 0; i < len(steps) && err == nil; i++ {
		err = s.Injure(ctx, 0.05+0.85*float64(i)/float64(len(steps)), steps[i].name, m.unnoticed,
			func() error { return m.take(ctx, steps[i]) })
	}
	if after, _ := s.epoch(ctx, ""); err == nil && after != epoch && !s.excuseEpoch() {
		err = fmt.Errorf("a migration ended epoch %s", epoch)
	}
	return err
}

// step is one injury.
type step struct {
	name  string
	moves []move
}

// move is what is done before waiting for the nodes to follow.
type move struct {
	do      func() error
	columns string // those that addedSteps has added, and the table is then served with
}

// ddl leaves its number in the catalog, which tells whether an attempt that was cut off has committed.
func (m *migration) ddl(ctx context.Context, sql string) func() error {
	return func() error {
		m.made++
		number := fmt.Sprintf("'lab migration %d'", m.made)
		return m.insist(ctx, func() error {
			var done bool
			err := query(ctx, m.url,
				"SELECT obj_description('public'::regnamespace, 'pg_namespace') IS NOT DISTINCT FROM "+number, &done)
			if err != nil || done {
				return err
			}
			return capture.Migrate(ctx, m.url, sql+"; COMMENT ON SCHEMA public IS "+number)
		})
	}
}

// unstoredSQL lists the tables whose stored rules or columns are not a configuration's.
const unstoredSQL = `SELECT coalesce(string_agg(name, ', '), '') FROM (SELECT %s::jsonb AS file) f,
	LATERAL (SELECT * FROM jsonb_each(file->'tables') t (name, listed) FULL JOIN levada.synced USING (name)) s
	WHERE NOT starts_with(name, 'levada.') AND (
		nullif(note->'wanted'->'rules', 'null') IS DISTINCT FROM file->'rules'->name OR
		ARRAY(SELECT jsonb_array_elements_text(nullif(note->'wanted'->'columns', 'null')) ORDER BY 1) <>
		ARRAY(SELECT jsonb_array_elements_text(listed->'columns') ORDER BY 1))`

// apply proves that the configuration was stored as it was given, since the checker goes by what is stored.
func (m *migration) apply(ctx context.Context, config []byte) func() error {
	sql := fmt.Sprintf(unstoredSQL, "'"+strings.ReplaceAll(string(config), "'", "''")+"'")
	return func() error {
		return m.insist(ctx, func() error {
			var unstored string
			if err := cmp.Or(m.Apply(ctx, config), query(ctx, m.url, sql, &unstored)); err != nil {
				return err
			} else if unstored != "" {
				return fmt.Errorf("levada apply stored other rules or columns than it was given, for %s", unstored)
			}
			return query(ctx, m.url, capture.VisibleSQL)
		})
	}
}

func inTurn(parts ...func() error) func() error {
	return func() (err error) {
		for i := 0; i < len(parts) && err == nil; i++ {
			err = parts[i]()
		}
		return err
	}
}

func (m *migration) addedSteps(ctx context.Context) []step {
	ddl := func(format string) func() error { return m.ddl(ctx, fmt.Sprintf(format, m.table)) }
	sql := func(statements ...string) func() error { // which may run twice
		return func() error {
			return m.insist(ctx, func() (err error) {
				for i := 0; i < len(statements) && err == nil; i++ {
					err = query(ctx, m.url, statements[i])
				}
				return err
			})
		}
	}
	apply := func(rule, table bool, columns ...any) func() error {
		return m.apply(ctx, m.config(m.name, rule, table, columns))
	}
	one := func(name, columns string, parts ...func() error) step {
		return step{name + " (" + m.name + ")", []move{{columns: columns, do: inTurn(parts...)}}}
	}
	update := sql(fmt.Sprintf("UPDATE %s SET lab_a = lab_a + 1 WHERE lab_b < 0.02", m.table))
	return []step{
		one("add a column with a default", "lab_a",
			ddl("ALTER TABLE %s ADD lab_a int NOT NULL DEFAULT 7"), apply(false, false, "lab_a")),
		one("add a column that must be filled", "lab_a lab_b",
			ddl("ALTER TABLE %s ADD lab_b float8 DEFAULT random()"), apply(false, false, "lab_a", "lab_b"), update),
		one("add an index and a table", "lab_a lab_b",
			sql("DROP INDEX IF EXISTS lab_index",
				fmt.Sprintf("CREATE INDEX CONCURRENTLY lab_index ON %s (lab_b)", m.table)),
			ddl("CREATE TABLE lab_table (id int PRIMARY KEY) /* beside %s */"),
			sql("INSERT INTO lab_table SELECT generate_series(0, 999) ON CONFLICT DO NOTHING"),
			apply(false, true, "lab_a", "lab_b")),
		one("tighten the rules", "lab_a lab_b", apply(true, true, "lab_a", "lab_b"), update),
		one("restore the rules", "lab_a lab_b", apply(false, false, "lab_a", "lab_b")),
		one("rename and retype columns", "lab_c lab_b", ddl("ALTER TABLE %s RENAME lab_a TO lab_c; "+
			"ALTER TABLE %[1]s ALTER lab_b TYPE int8 USING floor(lab_b * 1000)"), apply(false, false, "lab_c", "lab_b")),
		one("drop the columns and the table", "", ddl("ALTER TABLE %s DROP lab_b, DROP lab_c; DROP TABLE lab_table"),
			m.apply(ctx, m.first)),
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
	m.listed = config.Tables
	return m, errors.Join(err, query(ctx, s.url, `SELECT jsonb_object_agg(name, ARRAY(SELECT jsonb_object_keys(note->'admitted')))
		FROM levada.synced WHERE note ? 'admitted' AND NOT note->'wanted' ? 'sync_new_columns'`, &m.synced))
}

// config returns the first configuration with a list of one table's columns and further ones; and perhaps with the new
// table, a read rule that reads it and hides a tenth of the rows, and a write rule that allows nothing.
func (m *migration) config(name string, rule, table bool, columns []any) []byte {
	var config map[string]any
	_ = json.Unmarshal(m.first, &config) // chooseTable has read it
	tables, rules := config["tables"].(map[string]any), config["rules"].(map[string]any)
	if listed := m.synced[name]; listed != nil {
		tables[name].(map[string]any)["columns"] = slices.Concat(listed, columns)
	}
	if table {
		tables["lab_table"] = map[string]any{}
	}
	if rule {
		own := maps.Clone(rules[m.name].(map[string]any))
		listed := json.RawMessage(`{"exists": {"from": "lab_table", "on": {"id": "lab_a"}}}`)
		own["read"] = map[string]any{"and": []any{own["read"], []any{"lab_b", "<", 0.9}, listed}}
		own["write"], rules[m.name] = false, own
	}
	text, _ := json.Marshal(config) // it came out of JSON
	return text
}

// take pauses between a step's moves, for so long that clients come and go while each is in force.
func (m *migration) take(ctx context.Context, s step) error {
	for i, next := range s.moves {
		if i > 0 {
			m.Hold(ctx, 0, 1.5*m.random.Float64())
		}
		if err := m.make(ctx, next); err != nil {
			return err
		}
	}
	return nil
}

// make does a move, and waits until nothing is left to fill, and every group has moved on to a later schema.
func (m *migration) make(ctx context.Context, next move) error {
	// A row of levada.revision may have only the entries that have changed.
	const latest = `SELECT id, number,
		NOT jsonb_path_exists(entries, '$.*.Twin ? (@ != null)')
		AND NOT jsonb_path_exists(entries, '$.* ? (@.Served == null && @.Note.Wanted != null)'),
		array_to_string(ARRAY(SELECT c->>'name'
			FROM jsonb_array_elements(nullif(entries->%s->'Served'->'columns', 'null')) c
			WHERE c->>'name' ~ '^lab_.$'), ' ')
		FROM levada.epoch, (
			SELECT max((s->>'Number')::int8) number, jsonb_object_agg(key, value ORDER BY version) entries
			FROM levada.revision, CAST(state AS jsonb) s, jsonb_each(coalesce(s->'Entries', s->'Changed'))
			WHERE version >= (SELECT max(version) FROM levada.revision WHERE NOT partial)) latest
		WHERE id IS NOT NULL`
	var number int64
	var filled bool
	var epoch, columns string
	ask := func() error {
		return query(ctx, m.url, fmt.Sprintf(latest, "'"+m.name+"'"), &epoch, &number, &filled, &columns)
	}
	if err := until(ctx, "there was a schema", func() bool { return ask() == nil }); err != nil {
		return err
	}
	before, first := number, epoch
	m.cues.Add(1)
	if err := next.do(); err != nil {
		return err
	}
	if err := m.awaitCurrent(ctx); err != nil {
		return err
	}
	err := until(ctx, "the tailer had followed it", func() bool {
		return ask() == nil && (number > before || epoch != first) && filled && columns == next.columns
	})
	for _, node := range m.Nodes {
		err = errors.Join(err, until(ctx, node.Name+" had moved every group on", func() bool {
			stats, _ := node.Stats(ctx)
			moved := func() bool { return stats["schema"] >= number && stats["groups_migrating"] == 0 }
			return !node.Running() || moved() || !m.alone && ask() == nil && moved() // a new epoch counts anew
		}))
	}
	return err
}

func (m *migration) unnoticed(w report.Window) error {
	if m.alone && w.Clients > 0 {
		return fmt.Errorf("it cost %d clients their sockets", w.Clients)
	}
	return nil
}
