package capture

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/lab/check/pgdata"
)

// Stamp is a commit's version and time.
type Stamp struct {
	Version uint64
	Micros  int64
}

const (
	migrationPrefix = "levada-lab-migration"
	VisibleMark     = "migrated"
	SettingsName    = "levada.synced"
)

// VisibleSQL commits a mark which says that the migration or the configuration before it can now be seen.
const VisibleSQL = "SELECT pg_logical_emit_message(true, '" + MarkPrefix + "', '" + VisibleMark + "')"

// Migration is a change of tables that Migrate made. Neither DDL nor the values that it gives are in Postgres's stream.
type Migration struct {
	Replay  string              // SQL that makes the same change in another database
	Catalog pgdata.Catalog      // afterwards
	Tables  []string            // that it made or dropped, or whose columns it changed
	Altered []pgdata.ColumnName // by their names before and after
	Began   Stamp               // its own commit
	Rows    []Change            // all that those have afterwards
	Unheard bool                // Levada has no event trigger
}

// announcement is what Migrate puts in its commit for the capture.
type announcement struct {
	Migration
	Texts map[string][][]*string // Rows by table, each with its stored columns
}

// Migrate runs DDL in one transaction, in such a way that every capture of the database can follow it. The SQL must not
// insert, update or delete rows, and only one call may be under way.
func Migrate(ctx context.Context, url, sql string) error {
	conn, err := pgdata.Connect(ctx, url, "BEGIN")
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	before, err := pgdata.LoadCatalog(ctx, conn)
	if err != nil {
		return err
	}
	if _, err := conn.Exec(ctx, sql); err != nil {
		return fmt.Errorf("%s: %w", sql, err)
	}
	m := announcement{Migration{Replay: sql}, map[string][][]*string{}}
	if m.Catalog, err = pgdata.LoadCatalog(ctx, conn); err != nil {
		return err
	}
	for _, t := range m.Catalog {
		more := ""
		if old, _ := before.Table(t.Name); old == nil {
			_, err = conn.Exec(ctx, fmt.Sprintf(publishSQL, pgdata.Quote(SlotPrefix), pgdata.Quote(t.SQL)))
		} else {
			more, err = fillSQL(ctx, conn, old, t)
		}
		m.Replay += more
		if err != nil {
			return err
		}
	}
	if err := m.survey(ctx, conn, before); err != nil {
		return err
	}
	text, _ := json.Marshal(m) // it has only strings, numbers and lists
	const emit = "SELECT pg_logical_emit_message(true, $1, $2::text)"
	if _, err := conn.Exec(ctx, emit, migrationPrefix, text); err != nil {
		return err
	}
	if _, err = conn.Exec(ctx, "COMMIT"); err == nil {
		_, err = conn.Exec(ctx, VisibleSQL)
	}
	return err
}

// survey reads the tables that the open transaction has altered, and so has locked.
func (a *announcement) survey(ctx context.Context, conn *pgx.Conn, before pgdata.Catalog) error {
	for _, t := range before {
		if kept, _ := a.Catalog.Table(t.Name); kept == nil {
			a.alter(t, nil)
			a.Tables = append(a.Tables, t.Name)
		}
	}
	for _, t := range a.Catalog {
		var altered []int
		err := conn.QueryRow(ctx, `SELECT ARRAY(SELECT attnum FROM pg_attribute
			WHERE attrelid = $1::text::regclass AND attnum > 0 AND xmin = pg_current_xact_id()::xid)`,
			t.SQL).Scan(&altered)
		if err == nil && len(altered) > 0 && !t.Own {
			if old, _ := before.Table(t.Name); old != nil {
				a.alter(old, altered)
			}
			a.alter(t, altered)
			a.Tables = append(a.Tables, t.Name)
			a.Texts[t.Name], err = allRows(ctx, conn, t)
		}
		if err != nil {
			return err
		}
	}
	return conn.QueryRow(ctx, "SELECT NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'levada_ddl')").
		Scan(&a.Unheard)
}

// alter notes the columns with these numbers, or all.
func (a *announcement) alter(t *pgdata.Table, numbers []int) {
	for _, c := range t.Columns {
		named := pgdata.ColumnName{Table: t.Name, Name: c.Name}
		if (numbers == nil || slices.Contains(numbers, c.Number)) && !slices.Contains(a.Altered, named) {
			a.Altered = append(a.Altered, named)
		}
	}
}

// allRows has Postgres print values as it does in its stream, which a cast to text does not.
func allRows(ctx context.Context, conn *pgx.Conn, t *pgdata.Table) (rows [][]*string, err error) {
	var names []string
	for _, c := range t.Stored() {
		names = append(names, c.SQL())
	}
	results, err := conn.PgConn().Exec(ctx, "SELECT "+strings.Join(names, ", ")+" FROM "+t.SQL).ReadAll()
	if err != nil {
		return nil, err
	}
	for _, values := range results[0].Rows {
		texts := make([]*string, len(values))
		for i, value := range values {
			if value != nil {
				texts[i] = new(string(value))
			}
		}
		rows = append(rows, texts)
	}
	return rows, nil
}

// readMigration takes an announcement, and puts it in the order of the catalog before it.
func readMigration(text []byte, before pgdata.Catalog) (*Migration, error) {
	var a announcement
	if err := json.Unmarshal(text, &a); err != nil {
		return nil, err
	}
	m := a.Migration
	m.Catalog = catalogAfter(before, a.Catalog)
	for _, announced := range a.Catalog {
		t, _ := m.Catalog.Table(announced.Name) // followedBy keeps every table
		stored := announced.Stored()
		for _, texts := range a.Texts[t.Name] {
			c := Change{Table: t.Index, Op: opMigrate, Values: make([]string, len(t.Columns)),
				Marks: bytes.Repeat([]byte{MarkUnchanged}, len(t.Columns))}
			for i, text := range texts {
				position := t.Position(stored[i].Name)
				c.Marks[position] = MarkNull
				if text != nil {
					c.Values[position], c.Marks[position] = *text, MarkText
				}
			}
			for _, position := range t.Key {
				c.Key = append(c.Key, c.Values[position])
			}
			m.Rows = append(m.Rows, c)
		}
	}
	return &m, nil
}

// Postpone moves a migration that no event trigger told of to the first commit that certainly came after a SELECT could
// see it: one that changes its tables, the tailer's note of them, or else Migrate's mark. Until then its tables have
// not changed, so every state in between can be judged exactly, as if the migration were yet to come.
func (c *Capture) Postpone(tx *Transaction) {
	if tx.Migration != nil && tx.Migration.Unheard {
		tx.Migration, c.unheard = c.unheard, tx.Migration
		return
	}
	follows := func(change Change) bool {
		name := c.Catalog[change.Table].Name
		if name == SettingsName && len(change.Key) > 0 {
			name = change.Key[0]
		}
		return slices.Contains(c.unheard.Tables, name)
	}
	if c.unheard != nil && (slices.Contains(tx.Marks, VisibleMark) || slices.ContainsFunc(tx.Changes, follows)) {
		tx.Migration, c.unheard = c.unheard, nil
	}
}

const publishSQL = `DO $$ DECLARE name text; BEGIN
	FOR name IN SELECT pubname FROM pg_publication p WHERE starts_with(pubname, %s) AND NOT EXISTS
		(SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = %[2]s::regclass) LOOP
		EXECUTE format('ALTER PUBLICATION %%I ADD TABLE %%s', name, %[2]s);
	END LOOP; END $$`

// fillSQL spells out the values of added columns, since a default such as random() gives others each time.
func fillSQL(ctx context.Context, conn *pgx.Conn, before, t *pgdata.Table) (string, error) {
	var fields, set, sameKey []string
	for position, c := range t.Columns {
		isKey, value := slices.Contains(t.Key, position), fmt.Sprintf("(v->>%d)::%s", len(fields), c.Type.SQL)
		switch {
		case isKey:
			sameKey = append(sameKey, fmt.Sprintf("%s::%s = %s", c.SQL(), c.Type.SQL, value))
		case before.Position(c.Name) < 0 && !c.Generated && !c.Identity:
			set = append(set, c.SQL()+" = "+value)
		default:
			continue
		}
		fields = append(fields, c.SQL()+"::text")
	}
	if len(set) == 0 {
		return "", nil
	}
	var rows string
	err := conn.QueryRow(ctx, fmt.Sprintf("SELECT coalesce(json_agg(ARRAY[%s]), '[]')::text FROM %s",
		strings.Join(fields, ", "), t.SQL)).Scan(&rows)
	return fmt.Sprintf(";\nUPDATE %s SET %s FROM json_array_elements(%s) AS lab_fill (v) WHERE %s",
		t.SQL, strings.Join(set, ", "), pgdata.Quote(rows), strings.Join(sameKey, " AND ")), err
}

// catalogAfter returns a later catalog in the order of this one, so that a table's index and a column's position mean the
// same all through a history. What is gone keeps its place, without a name.
func catalogAfter(c pgdata.Catalog, later pgdata.Catalog) pgdata.Catalog {
	next := make(pgdata.Catalog, len(c))
	for i, old := range c {
		next[i] = &pgdata.Table{Index: i, Own: true}
		if t, _ := later.Table(old.Name); t != nil {
			next[i] = tableAfter(old, t)
		}
	}
	for _, t := range later {
		if old, _ := c.Table(t.Name); old == nil {
			next = append(next, tableAfter((&pgdata.Table{Index: len(next)}), t))
		}
	}
	return next
}

func tableAfter(t *pgdata.Table, later *pgdata.Table) *pgdata.Table {
	next := *later
	next.Index, next.Columns, next.Key = t.Index, nil, nil
	for _, old := range t.Columns {
		c := &pgdata.Column{Generated: true} // and so never in the stream
		if i := slices.IndexFunc(later.Columns, func(c *pgdata.Column) bool { return c.Number == old.Number }); i >= 0 {
			c = later.Columns[i]
		}
		next.Columns = append(next.Columns, c)
	}
	for _, c := range later.Columns {
		if next.Position(c.Name) < 0 {
			next.Columns = append(next.Columns, c)
		}
	}
	for _, position := range later.Key {
		next.Key = append(next.Key, next.Position(later.Columns[position].Name))
	}
	return &next
}
