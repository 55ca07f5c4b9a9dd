package core

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf16"

	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// Each temporary id of a mutator stays with its row. The first run that inserts any rows is kept in the write, as Guessed.
// A replay may insert other rows, or the same in another order. It gives a guessed row's id only to the row with its label.

// Guess is a Mutator's transaction.
type Guess struct {
	tx     *replica.Tx
	writes *writes
	write  *pendingWrite

	counts map[string]int   // by table, how many of write.Temporary are taken: by guessed rows, and then by this run's others
	ids    []string         // of the guessed rows, which in the first run are its own
	byName map[rowName]int  // places in ids
	former []formerRow      // the guessed rows that have no label, and whose ids this run has yet to give
	labels map[rowName]bool // that this run has used
	rows   [][2]any         // the first run's, as they are kept
}

type rowName struct{ table, label string }

// formerRow was stored by a release that had no labels. It is the same as a row with all the same values.
type formerRow struct {
	table, id string
	values    map[string]string
}

// guess shows a mutator.
func (ws *writes) guess(w *pendingWrite, mutator Mutator) {
	_ = ws.synced.replica.Try(ws.synced.claims, func(tx *replica.Tx) error { // a failed guess settles nothing; only the ledger does
		tx.Now = w.shownAt
		g := &Guess{tx: tx, writes: ws, write: w, counts: map[string]int{}, byName: map[rowName]int{}, labels: map[rowName]bool{}}
		for _, guessed := range protocol.GuessedRows(w.Guessed) {
			g.expect(guessed)
		}
		err := mutator(g, w.Args)
		if err == nil && len(g.rows) > 0 {
			ws.keepGuessed(w, g.rows)
		}
		if err == nil {
			ws.log.note(w, tx.Edits)
		}
		return err
	})
}

// keepGuessed keeps no rows if they do not fit in the write.
func (ws *writes) keepGuessed(w *pendingWrite, rows [][2]any) {
	ws.driver.out.Save = true
	w.Guessed, _ = json.Marshal(rows) // cannot fail
	if size, err := measure(*w, maxWriteBytes); err != nil || size+ws.growth(w) > maxWriteBytes {
		w.Guessed = noRows
	}
}

var noRows = json.RawMessage("[]")

func (g *Guess) expect(guessed protocol.GuessedRow) {
	id := g.nextID(guessed.Table)
	if guessed.Label != nil {
		g.byName[rowName{guessed.Table, g.join(guessed.Label...)}] = len(g.ids)
	} else if guessed.Values != nil {
		values := map[string]string{}
		for column, part := range guessed.Values {
			values[column] = g.join(part)
		}
		g.former = append(g.former, formerRow{guessed.Table, id, values})
	}
	g.ids = append(g.ids, id)
}

// join spells a label or a value with the temporary ids that this run sees.
func (g *Guess) join(parts ...any) string {
	var text strings.Builder
	for _, part := range parts {
		switch part := part.(type) {
		case string:
			text.WriteString(part)
		case float64:
			if place := int(part); 0 <= place && place < len(g.ids) {
				text.WriteString(g.ids[place])
			}
		case map[string]any:
			text.Write(idOfRead(fmt.Sprint(part["read"])))
		}
	}
	return text.String()
}

// split undoes join, and returns a label as it is kept.
func (g *Guess) split(label string) any {
	var parts []any
	rest := label
	quoted, _ := json.Marshal(label) // cannot fail
	protocol.ReplaceIDs(quoted, func(id []byte) []byte {
		var part any
		if place := slices.Index(g.ids, string(id)); place >= 0 {
			part = place
		} else if g.writes.hasGiven(id) {
			n, _ := strconv.ParseInt(string(id), 10, 64) // it has 16 digits
			part = map[string]string{"read": strconv.FormatInt(n, 36)}
		} else {
			return id
		}
		before, after, _ := strings.Cut(rest, string(id))
		parts, rest = append(parts, before, part), after
		return nil
	})
	if parts == nil {
		return label
	}
	return slices.DeleteFunc(append(parts, rest), func(part any) bool { return part == "" })
}

func (g *Guess) nextID(table string) string {
	w, place := g.write, g.counts[table]
	for g.counts[table]++; place >= len(w.Temporary[table]); {
		w.introduce(table, strconv.FormatInt(g.writes.ids.Draw(), 10))
		g.writes.driver.out.Save = true
	}
	return w.Temporary[table][place]
}

// InsertNew shows an insert whose Serial column is left to Postgres, and returns the row's temporary id. A label has the
// same id in each run.
func (g *Guess) InsertNew(op protocol.Op, label string) (int64, error) {
	name := rowName{op.Insert, label}
	if len(utf16.Encode([]rune(label))) > protocol.MaxLabelLength {
		return 0, fmt.Errorf("a new row's label may have %d characters", protocol.MaxLabelLength)
	} else if g.labels[name] {
		return 0, fmt.Errorf("two new rows of %s have the label %q; give each its own", op.Insert, label)
	}
	g.labels[name] = true
	id := g.idFor(name, op)
	op.Row = maps.Clone(op.Row)
	op.Row[op.Serial] = json.RawMessage(id)
	n, _ := strconv.ParseInt(id, 10, 64) // introduce was given a number
	return n, g.tx.Apply(op)
}

func (g *Guess) idFor(name rowName, op protocol.Op) string {
	if place, guessed := g.byName[name]; guessed {
		return g.ids[place]
	}
	if len(g.former) > 0 {
		values := map[string]string{}
		for column, literal := range op.Row {
			values[column] = brief(literal)
		}
		delete(values, op.Serial)
		same := func(r formerRow) bool { return r.table == name.table && maps.Equal(r.values, values) }
		if i := slices.IndexFunc(g.former, same); i >= 0 {
			id := g.former[i].id
			g.former = slices.Delete(g.former, i, i+1)
			return id
		}
	}
	id := g.nextID(name.table)
	if g.write.Guessed == nil {
		g.rows, g.ids = append(g.rows, [2]any{name.table, g.split(name.label)}), append(g.ids, id)
	}
	return id
}

// brief returns a literal as the values of a formerRow have it.
func brief(literal json.RawMessage) string {
	if exact, _ := row.SpelledJSON(literal); bytes.HasPrefix(exact, []byte(`"`)) {
		literal = exact
	}
	text := string(literal)
	_ = json.Unmarshal(literal, &text) // any other literal than a string stays as it is
	if len(text) <= 24 {
		return text
	}
	return "#" + strconv.FormatUint(uint64(protocol.Hash(0, []byte(text))), 36) + " " + strconv.Itoa(len(text))
}

// Query answers a query from the rows shown.
func (g *Guess) Query(text []byte, params replica.Values) ([]replica.Row, error) {
	return g.tx.Query(text, params)
}

// Apply shows a row operation.
func (g *Guess) Apply(op protocol.Op) error { return g.tx.Apply(unwrapped([]protocol.Op{op})[0]) }

// A label may have the temporary id of a row that its mutator has only read. In digits, that would doom the write if the
// row is not saved. So the part is kept in base 36 until the row has a real id. A quote in a string is escaped, so
// readPart matches no text.
var readPart = regexp.MustCompile(`\{"read":"(\w+)"\}`)

func idOfRead(read string) []byte {
	id, _ := strconv.ParseInt(read, 36, 64) // 0 is no temporary id
	return strconv.AppendInt(nil, id, 10)
}

// readIDs returns the temporary ids of those parts.
func (w *pendingWrite) readIDs() (ids [][]byte) {
	for _, match := range readPart.FindAllSubmatch(w.Guessed, -1) {
		ids = append(ids, idOfRead(string(match[1])))
	}
	return ids
}

// spellReadIDs puts in digits those that have real ids.
func (ws *writes) spellReadIDs(w *pendingWrite) {
	if !readPart.Match(w.Guessed) {
		return
	}
	w.Guessed = readPart.ReplaceAllFunc(w.Guessed, func(part []byte) []byte {
		if id := idOfRead(string(readPart.FindSubmatch(part)[1])); ws.realIDs[string(id)].Real != "" {
			return fmt.Appendf(nil, `"%s"`, id)
		}
		return part
	})
}

// hasGiven reports whether a number is a temporary id of this client.
func (ws *writes) hasGiven(id []byte) bool {
	_, settled := ws.realIDs[string(id)]
	return settled || ws.kept.heldIDs[string(id)] || ws.forgotten.has(id) || anyMakes(ws.pending, id)
}
