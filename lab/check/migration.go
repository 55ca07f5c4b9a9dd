package check

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"

	"github.com/jackc/pgx/v5"
)

const (
	migrationPrefix = "levada-lab-migration"
	settingsName    = "levada.synced"
)

// migration is what Migrate puts in its commit for the capture. DDL itself is not in Postgres's stream.
type migration struct {
	Replay  string  // SQL that makes the same change in another database
	Catalog catalog // afterwards
}

// Migrate runs DDL in one transaction, in such a way that every capture of the database can follow it. The SQL must not
// insert, update or delete rows, and only one call may be under way.
func Migrate(ctx context.Context, url, sql string) error {
	conn, err := connect(ctx, url, "BEGIN")
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	before, err := loadCatalog(ctx, conn)
	if err != nil {
		return err
	}
	if _, err := conn.Exec(ctx, sql); err != nil {
		return fmt.Errorf("%s: %w", sql, err)
	}
	m := migration{Replay: sql}
	if m.Catalog, err = loadCatalog(ctx, conn); err != nil {
		return err
	}
	for _, t := range m.Catalog {
		more := ""
		if old, _ := before.table(t.Name); old == nil {
			_, err = conn.Exec(ctx, fmt.Sprintf(publishSQL, quote(SlotPrefix), quote(t.SQL)))
		} else {
			more, err = fillSQL(ctx, conn, old, t)
		}
		if m.Replay += more; err != nil {
			return err
		}
	}
	text, _ := json.Marshal(m) // it has only strings, numbers and lists
	const emit = "SELECT pg_logical_emit_message(true, $1, $2::text)"
	if _, err := conn.Exec(ctx, emit, migrationPrefix, text); err != nil {
		return err
	}
	_, err = conn.Exec(ctx, "COMMIT")
	return err
}

const publishSQL = `DO $$ DECLARE name text; BEGIN
	FOR name IN SELECT pubname FROM pg_publication p WHERE starts_with(pubname, %s) AND NOT EXISTS
		(SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = %[2]s::regclass) LOOP
		EXECUTE format('ALTER PUBLICATION %%I ADD TABLE %%s', name, %[2]s);
	END LOOP; END $$`

// fillSQL spells out the values of added columns, since a default such as random() gives others each time.
func fillSQL(ctx context.Context, conn *pgx.Conn, before, t *table) (string, error) {
	var fields, set, sameKey []string
	for position, c := range t.Columns {
		isKey, value := slices.Contains(t.Key, position), fmt.Sprintf("(v->>%d)::%s", len(fields), c.Type.SQL)
		switch {
		case isKey:
			sameKey = append(sameKey, fmt.Sprintf("%s::%s = %s", c.sql(), c.Type.SQL, value))
		case before.position(c.Name) < 0 && !c.Generated && !c.Identity:
			set = append(set, c.sql()+" = "+value)
		default:
			continue
		}
		fields = append(fields, c.sql()+"::text")
	}
	if len(set) == 0 {
		return "", nil
	}
	var rows string
	err := conn.QueryRow(ctx, fmt.Sprintf("SELECT coalesce(json_agg(ARRAY[%s]), '[]')::text FROM %s",
		strings.Join(fields, ", "), t.SQL)).Scan(&rows)
	return fmt.Sprintf(";\nUPDATE %s SET %s FROM json_array_elements(%s) AS lab_fill (v) WHERE %s",
		t.SQL, strings.Join(set, ", "), quote(rows), strings.Join(sameKey, " AND ")), err
}

// followedBy returns a later catalog in the order of this one, so that a table's index and a column's position mean the
// same all through a history. What is gone keeps its place, without a name. A rename or a new type makes a new column.
func (c catalog) followedBy(later catalog) catalog {
	next := make(catalog, len(c))
	for i, old := range c {
		next[i] = &table{Index: i, Own: true}
		if t, _ := later.table(old.Name); t != nil {
			next[i] = old.followedBy(t)
		}
	}
	for _, t := range later {
		if old, _ := c.table(t.Name); old == nil {
			next = append(next, (&table{Index: len(next)}).followedBy(t))
		}
	}
	return next
}

func (t *table) followedBy(later *table) *table {
	next := *later
	next.Index, next.Columns, next.Key, next.First = t.Index, nil, nil, cmp.Or(t.First, len(later.Columns))
	for _, old := range t.Columns {
		c, _ := later.column(old.Name)
		if c == nil || c.Declared != old.Declared {
			c = &column{Generated: true} // and so never in the stream
		}
		next.Columns = append(next.Columns, c)
	}
	for _, c := range later.Columns {
		if next.position(c.Name) < 0 {
			next.Columns = append(next.Columns, c)
		}
	}
	for _, position := range later.Key {
		next.Key = append(next.Key, next.position(later.Columns[position].Name))
	}
	return &next
}

// era is a stretch of the history with one catalog and one set of read rules.
type era struct {
	from    uint64 // its first version
	catalog catalog
	rules   map[string]*condition
}

func (k *checker) eraAt(version uint64) *era {
	return k.eras[sort.Search(len(k.eras), func(i int) bool { return k.eras[i].from > version })-1]
}

// readEra starts an era at a commit that migrates, or that stores rules.
func (k *checker) readEra(tx *transaction) (err error) {
	next := *k.eras[len(k.eras)-1]
	rules := rulesIn(tx, next.catalog)
	if rules == nil && tx.Migration == nil {
		return nil
	}
	if next.from = tx.End; tx.Migration != nil {
		next.catalog = tx.Migration.Catalog
	}
	if rules != nil {
		var stored map[string]*condition
		text, _ := json.Marshal(rules) // they came out of JSON
		stored, err = parseRules(text)
		next.rules = maps.Clone(next.rules)
		maps.Copy(next.rules, stored)
	}
	k.eras = append(k.eras, &next)
	return err
}

// rulesIn returns the rules that a commit stores, by table; null for one that has none.
func rulesIn(tx *transaction, tables catalog) (rules map[string]json.RawMessage) {
	for _, c := range tx.Changes {
		if c.Table >= len(tables) || tables[c.Table].Name != settingsName || c.Values == nil {
			continue
		}
		var note struct {
			Wanted struct{ Rules json.RawMessage }
		}
		name, i := tables[c.Table].position("name"), tables[c.Table].position("note")
		if min(name, i) >= 0 && json.Unmarshal([]byte(c.Values[i]), &note) == nil {
			if rules == nil {
				rules = map[string]json.RawMessage{}
			}
			rules[c.Values[name]] = note.Wanted.Rules
		}
	}
	return rules
}
