package tail

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/cell"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/pg/snapshot"
	"github.com/levada-sync/levada/internal/pg/stream"
	"github.com/levada-sync/levada/internal/row"
)

func (d *decoder) drafted() *schema.State {
	if d.draft == nil {
		d.draft = d.state.Draft()
	}
	return d.draft
}

// settle makes the draft the state, and puts its schema in the transaction if that is another.
func (d *decoder) settle() error {
	if d.draft == nil {
		return nil
	}
	changed, err := d.draft.Seal()
	if err != nil {
		return err
	}
	was := d.state.Schema
	d.state, d.draft, d.migrated = d.draft, nil, true
	ops := d.state.PruneOps()
	if changed {
		ops = slices.Insert(ops, 0, row.Op{Kind: row.Migrate, Row: d.state.Schema.TextAfter(was)})
	}
	for _, op := range ops {
		if err := d.piece.add(op); err != nil {
			return err
		}
	}
	return nil
}

// ownChange reads a change of one of our tables. Only its first two columns are read.
func (d *decoder) ownChange(table string, kind byte) error {
	if table == "fill" {
		d.backfilling = true
		return nil
	}
	var values []string
	for i := 0; kind != 'D' && i < min(2, len(d.new.values)); i++ {
		if i == 0 && table != "synced" { // it is no text
			values = append(values, "")
		} else if text, err := d.spelled(d.new.values[i]); err != nil {
			return err
		} else {
			values = append(values, strings.TrimPrefix(text, "\x01")) // a binary jsonb starts so
		}
	}
	switch {
	case table == "synced" && kind == 'D':
		return pg.Ended("a row of levada.synced was deleted")
	case table == "unnoted" && kind == 'D':
		id := d.old.leadingUUID()
		for name, e := range d.drafted().Entries {
			if i := slices.Index(e.Unnoted, id); i >= 0 {
				e = d.draft.Edit(name)
				e.Unnoted = slices.Delete(e.Unnoted, i, i+1)
			}
		}
	case kind == 'D':
	case len(values) < 2 || len(values[1]) == 0:
		return cell.ErrMalformed
	case table == "ended" && kind == 'I':
		return pg.Ended("%s", values[1])
	case table == "unnoted":
		if name := values[1]; d.drafted().Entries[name] != nil {
			e := d.draft.Edit(name)
			e.Unnoted = append(e.Unnoted, d.new.leadingUUID())
			d.draft.Doubt(name, e.Note.Shape.Key) // without which nothing of the table is served
		}
	case table == "touched":
		var c schema.Command
		if err := json.Unmarshal([]byte(values[1]), &c); err != nil {
			return pg.Ended("a row of levada.touched is malformed: %v", err)
		}
		if c.Added != nil {
			d.drafted().Add(c.Added)
		} else {
			d.hideOverlooked(&c)
		}
	case table == "synced":
		var n schema.Note
		if err := json.Unmarshal([]byte(values[1]), &n); err != nil {
			return pg.Ended("a row of levada.synced is malformed: %v", err)
		}
		if n.Number > 0 {
			d.takeNote(values[0], n)
		}
	}
	return nil
}

// leadingUUID returns the hex digits of a tuple's first value, whether it came as text or in binary.
func (t *tuple) leadingUUID() string {
	if t.printed[0] {
		return strings.ReplaceAll(string(t.values[0]), "-", "")
	}
	return hex.EncodeToString(t.values[0])
}

// remap finds a relation's targets. If it is not as the note says, a migration has yet to be noted, and the columns
// that differ are given up until then.
func (d *decoder) remap(oid uint32, r *relation) error {
	for r.mapped != d.state || d.draft != nil {
		if err := d.settle(); err != nil {
			return err
		}
		r.mapped, r.targets = d.state, nil
		if d.state.NamesOf(oid) == nil && d.sure.NamesOf(oid) == nil {
			d.doubtPartitioned(r)
		}
		for _, t := range d.state.TablesOf(oid) {
			e := d.state.Entries[t.Name]
			places, misfits := r.places(t, &e.Note.Shape)
			r.targets = append(r.targets, &target{table: t, places: places})
			if misfits = append(misfits, d.displaced(t, oid, r, places)...); len(misfits) > 0 {
				d.drafted().Doubt(t.Name, misfits)
			}
			unknown := func(c stream.Column) bool { return e.Note.Shape.Named(c.Name).Number == 0 }
			if !e.Outrun && slices.ContainsFunc(r.Columns, unknown) {
				d.drafted().Edit(t.Name).Outrun = true
			}
		}
	}
	return nil
}

// doubtPartitioned takes a relation that no note has shown, and perhaps none will. It may be a new partition.
func (d *decoder) doubtPartitioned(r *relation) {
	for _, t := range d.state.Schema.Tables {
		if e := d.state.Entries[t.Name]; e != nil && r.mayBePartOf(&e.Note.Shape) {
			d.drafted().Doubt(t.Name, e.Note.Shape.Key)
		}
	}
}

func (r *relation) places(t *row.Table, shape *schema.TableShape) (places []int, misfits []string) {
	for i, c := range t.Columns {
		oid, isKey := shape.Named(c.Name).OID, slices.Contains(t.Key, i)
		place := slices.IndexFunc(r.Columns, func(s stream.Column) bool {
			return s.Name == c.Name && s.OID == oid && (s.InIdentity || !isKey)
		})
		places = append(places, place)
		if place < 0 && !c.Generated {
			misfits = append(misfits, c.Name)
		}
	}
	return places, misfits
}

// mayBePartOf goes by the key, since the stream does not name a partition's table, and its other columns may have changed.
func (r *relation) mayBePartOf(shape *schema.TableShape) bool {
	lacks := func(name string) bool {
		return !slices.ContainsFunc(r.Columns, func(c stream.Column) bool { return c.Name == name })
	}
	return shape.Kind == "p" && !slices.ContainsFunc(shape.Key, lacks)
}

// displaced returns the columns whose names the stream has in other places than the note does. Another column may then have
// the name, by a rename that was undone before any look. While a late note is awaited, the note before it counts too. If a
// column has moved between the two, either place may be another column's, unless the whole relation is as that note says.
func (d *decoder) displaced(t *row.Table, oid uint32, r *relation, places []int) (names []string) {
	now, before := d.state.Streamed(t.Name, oid), d.sure.Streamed(t.Name, oid)
	named := func(c stream.Column, name string) bool { return c.Name == name }
	if slices.EqualFunc(r.Columns, now, named) || slices.EqualFunc(r.Columns, before, named) {
		return nil
	}
	for i, c := range t.Columns {
		former := slices.Index(before, c.Name)
		if place := places[i]; place >= 0 && (place != slices.Index(now, c.Name) || former >= 0 && place != former) {
			names = append(names, c.Name)
		}
	}
	return names
}

// misfit gives up a column for a value that a migration explains, or that is too long. The caller must then begin again.
func (d *decoder) misfit(t *row.Table, column int, err error) error {
	// Text in a backfill or from the trigger does not say what its type is, so the column may have been given another.
	retyped := cell.NeedsText(t.Type(column)) || t.Columns[column].Generated
	if errors.Is(err, ErrNeedsText) || errors.Is(err, cell.ErrUnasked) {
		return err
	} else if errors.Is(err, cell.ErrTooLarge) {
		d.oversized(t.Name, t.Columns[column].Name)
	} else if !errors.Is(err, cell.ErrNewLabel) && !errors.Is(err, errNoKey) && !retyped {
		return err
	}
	d.drafted().Doubt(t.Name, []string{t.Columns[column].Name})
	return nil
}

func (d *decoder) truncate(w *stream.Reader) error {
	if err := d.settle(); err != nil {
		return err
	}
	n, truncated := w.Int32(), map[uint32]bool{}
	for w.Take(1); n > 0 && !w.Short; n-- { // after the options
		oid := w.Uint32()
		if r := d.relations[oid]; r != nil && r.Own == "synced" { // the notes that follow may be a backup's
			return pg.Ended("levada.synced was truncated")
		}
		truncated[oid] = true
		d.emptied.changed(oid, true)
	}
	for _, name := range slices.Sorted(maps.Keys(d.state.Entries)) {
		e := d.state.Entries[name]
		emptied := slices.DeleteFunc(slices.Clone(e.Note.Shape.Leaves), func(l schema.LeafShape) bool { return !truncated[l.OID] })
		switch {
		case len(emptied) == 0:
		case len(emptied) < len(e.Note.Shape.Leaves):
			d.drafted().Empty(name, emptied)
		default:
			for _, t := range e.Tables() {
				if err := d.piece.add(row.Op{Kind: row.Truncate, Table: t.ID}); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// chunk reads the records that levada.fill_next made. It passes over those of a backfill that has since begun again.
func (d *decoder) chunk(prefix string, w *stream.Reader) (err error) {
	if err := d.settle(); err != nil {
		return err
	}
	i := slices.IndexFunc(d.state.Schema.Tables, func(t *row.Table) bool {
		return t.Hidden && t.Name != "" && prefix == snapshot.ChunkPrefix(d.epoch, t.Birth)
	})
	if i < 0 {
		return nil
	}
	t := d.state.Schema.Tables[i]
	var oids []uint32
	for _, c := range t.Columns {
		oids = append(oids, d.state.Entries[t.Name].Note.Shape.Named(c.Name).OID)
	}
	for cells := (row.Row{}); len(w.Rest) > 0; cells = cells[:0] {
		width, appendCell := w.Int32(), cell.AppendValue
		printed := width < 0 // see appendPrintedRecord
		if printed {
			width, appendCell = -width, cell.AppendText
		}
		if width != len(oids) {
			return cell.ErrMalformed
		}
		for column, oid := range oids {
			if !printed && cell.NeedsText(t.Type(column)) {
				oid = pgtype.TextOID
			}
			if w.Uint32() != oid {
				d.drafted().Doubt(t.Name, []string{t.Columns[column].Name})
				return nil
			}
			if cells, err = appendCell(cells, t.Type(column), w.Value()); err != nil {
				return d.misfit(t, column, err)
			}
		}
		if w.Short {
			return cell.ErrMalformed
		}
		if err := d.piece.add(row.Op{Kind: row.Backfill, Table: t.ID, Row: cells}); err != nil {
			return err
		}
	}
	return nil
}

// hideTables gives up the tables that have a relation's rows, at a change of it that was too long to read.
func (d *decoder) hideTables(oid uint32) error {
	r := d.relations[oid]
	if r == nil {
		return cell.ErrMalformed
	} else if r.Own != "" {
		return pg.Ended("a row of levada.%s is too long to read", r.Own)
	}
	if err := d.remap(oid, r); err != nil {
		return err
	}
	for _, t := range r.targets {
		d.drafted().Doubt(t.table.Name, d.state.Entries[t.table.Name].Note.Shape.Key)
	}
	return nil
}
