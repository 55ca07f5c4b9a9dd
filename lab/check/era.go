package check

import (
	"encoding/json"
	"maps"
	"slices"
	"sort"

	"github.com/levada-sync/levada/lab/check/capture"
	"github.com/levada-sync/levada/lab/check/pgdata"
	"github.com/levada-sync/levada/lab/check/translate"
)

// era is a stretch of the history with one catalog and one set of rules.
type era struct {
	from    uint64 // its first version
	catalog pgdata.Catalog
	rules   map[string]translate.Rule
	wanted  map[string]*wanted // of the tables whose settings have been stored since the start

	altered []pgdata.ColumnName // by what began it, or left unsynced by that
	began   capture.Stamp       // that commit, which is before from if no event trigger told of it
	visible int64               // a time by which every SELECT could see that commit, or 0
}

// wanted is what the configuration says of a table. It is nil for one that it does not list.
type wanted struct {
	Columns []string // none stands for all
	Rules   json.RawMessage
}

func (w *wanted) lists(column string) bool {
	return w != nil && (len(w.Columns) == 0 || slices.Contains(w.Columns, column))
}

func (k *checker) eraAt(version uint64) *era {
	return k.eras[sort.Search(len(k.eras), func(i int) bool { return k.eras[i].from > version })-1]
}

// unheardAt says that Postgres had a migration by this version that the history places later.
func (k *checker) unheardAt(version uint64) bool {
	return slices.ContainsFunc(k.eras, func(e *era) bool { return e.began.Version <= version && version < e.from })
}

// readEra starts an era at a commit that migrates, or that stores rules.
func (k *checker) readEra(tx *capture.Transaction) error {
	last := k.eras[len(k.eras)-1]
	if stored := settingsIn(tx, last.catalog); stored != nil || tx.Migration != nil {
		next := &era{from: tx.End, catalog: last.catalog, began: capture.Stamp{Version: tx.End, Micros: tx.Micros}}
		if m := tx.Migration; m != nil {
			next.catalog, next.altered, next.began = k.inByteOrder(m.Catalog), slices.Clone(m.Altered), m.Began
			next.catalog.Follow(last.catalog)
		}
		if err := next.configure(last, stored); err != nil {
			return err
		}
		k.eras = append(k.eras, next)
	}
	if slices.Contains(tx.Marks, capture.VisibleMark) {
		k.eras[len(k.eras)-1].visible = tx.Micros
	}
	return nil
}

// inByteOrder gives a catalog's columns that order where the configuration asks for it.
func (k *checker) inByteOrder(tables pgdata.Catalog) pgdata.Catalog {
	for _, t := range tables {
		for _, c := range t.Columns {
			if slices.Contains(k.config.ByteOrder[t.Name], c.Name) { // a dropped column has no name, and no type
				c.Type.Collated = false
			}
		}
	}
	return tables
}

func (e *era) configure(before *era, stored map[string]*wanted) error {
	e.rules, e.wanted = maps.Clone(before.rules), map[string]*wanted{}
	maps.Copy(e.wanted, before.wanted)
	for name, w := range stored {
		var r translate.Rule
		if w != nil && !pgdata.IsNull(w.Rules) {
			if err := json.Unmarshal(w.Rules, &r); err != nil {
				return err
			}
		}
		e.rules[name], e.wanted[name] = r, w
		t, _ := e.catalog.Table(name)
		for i := 0; t != nil && i < len(t.Columns); i++ {
			if c := t.Columns[i].Name; !w.lists(c) || slices.Contains(r.Secret, c) {
				e.altered = append(e.altered, pgdata.ColumnName{Table: name, Name: c})
			}
		}
	}
	return nil
}

// settingsIn returns what a commit stores of the configuration, by table.
func settingsIn(tx *capture.Transaction, tables pgdata.Catalog) (stored map[string]*wanted) {
	for _, c := range tx.Changes {
		if c.Table >= len(tables) || tables[c.Table].Name != capture.SettingsName || c.Values == nil {
			continue
		}
		var note struct{ Wanted *wanted }
		name, i := tables[c.Table].Position("name"), tables[c.Table].Position("note")
		if min(name, i) >= 0 && json.Unmarshal([]byte(c.Values[i]), &note) == nil {
			if stored == nil {
				stored = map[string]*wanted{}
			}
			stored[c.Values[name]] = note.Wanted
		}
	}
	return stored
}
