package core

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strconv"

	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// Each temporary id of a mutator stays with its row. The first run that inserts any rows is kept in the write, as Guessed.
// A replay may insert other rows, or the same in another order, so its ids follow from a match with those.

// Guess is a Mutator's transaction.
type Guess struct {
	tx     *replica.Tx
	writes *writes
	write  *pendingWrite

	guessed []protocol.GuessedRow
	counts  map[string]int   // of those, by table
	given   map[string][]int // the places in write.Temporary of this run's ids
	made    []madeRow
	rows    []protocol.GuessedRow // the same, as they would be kept
	byID    map[string]int        // places in those
	hasRead bool
}

var errMisplaced = errors.New("a row has the temporary id of another")

// guess shows a mutator. If its order changes from run to run, no row gets the id of a guessed one.
func (ws *writes) guess(w *pendingWrite, mutator Mutator) {
	guessed, counts := protocol.GuessedRows(w.Guessed), map[string]int{}
	for _, row := range guessed {
		counts[row.Table]++
	}
	for tries, err := 0, errMisplaced; err == errMisplaced; tries++ {
		err = ws.held.replica.Try(ws.held.claims, func(tx *replica.Tx) error {
			tx.Now = w.shownAt
			g := &Guess{tx: tx, writes: ws, write: w, guessed: guessed, counts: counts, given: map[string][]int{}, byID: map[string]int{}}
			if err := mutator(g, w.Args); err != nil || len(g.rows) == 0 || tries == 2 {
				return err
			}
			text, _ := json.Marshal(g.rows) // cannot fail
			if w.Guessed == nil {
				ws.keepGuessed(w, text)
				return nil
			} else if w.places == nil && bytes.Equal(text, w.Guessed) {
				return nil
			}
			due, wrong := g.duePlaces()
			if !wrong {
				return nil
			} else if w.places = due; tries > 0 {
				clear(w.places)
			}
			return errMisplaced
		})
	}
}

// keepGuessed leaves out what does not fit in the write.
func (ws *writes) keepGuessed(w *pendingWrite, text json.RawMessage) {
	ws.driver.out.Save = true
	for _, w.Guessed = range []json.RawMessage{text, protocol.WithoutValues(text), noRows} {
		if size, err := measure(*w); err == nil && size+ws.growth(w) <= maxBodyBytes {
			return
		}
	}
}

var noRows = json.RawMessage("[]")

// duePlaces returns what pendingWrite.places should have been for this run, and whether that makes a difference.
func (g *Guess) duePlaces() (due map[string][]int, wrong bool) {
	places, before := slices.Repeat([]int{-1}, len(g.made)), map[string]int{}
	found := matchRows(g.guessed, g.made)
	for i, row := range g.guessed {
		if made, ok := found[i]; ok {
			places[made] = before[row.Table]
		}
		before[row.Table]++
	}
	due = map[string][]int{}
	for i, row := range g.made {
		had := g.given[row.table][len(due[row.table])]
		wrong = wrong || had != places[i] && (had < g.counts[row.table] || places[i] >= 0)
		due[row.table] = append(due[row.table], places[i])
	}
	return due, wrong
}

// NewID returns the temporary id of the next row that the mutator inserts into a table. A row has the same in each run
// that is shown.
func (g *Guess) NewID(table string) int64 {
	w, earlier := g.write, g.given[table]
	place := len(earlier)
	if due := w.places[table]; place < len(due) && due[place] >= 0 {
		place = due[place]
	} else if w.places != nil {
		place = slices.Max(append([]int{g.counts[table] - 1}, earlier...)) + 1
	}
	for place >= len(w.Temporary[table]) {
		if g.writes.lastID == 0 {
			g.writes.lastID = FirstTemporaryID(g.writes.driver.random.Uint64())
		}
		g.writes.lastID++
		w.introduce(table, strconv.FormatInt(g.writes.lastID, 10))
		g.writes.driver.out.Save = true
	}
	text := w.Temporary[table][place]
	g.given[table], g.byID[text] = append(earlier, place), len(g.made)
	g.made = append(g.made, madeRow{table, text, map[string]string{}})
	g.rows = append(g.rows, protocol.GuessedRow{Table: table, Values: map[string]any{}})
	id, _ := strconv.ParseInt(text, 10, 64) // introduce was given a number
	return id
}

// Query answers a query from the rows shown.
func (g *Guess) Query(text []byte, params replica.Values) ([]replica.Row, error) {
	g.hasRead = true
	return g.tx.Query(text, params)
}

// Apply shows a row operation.
func (g *Guess) Apply(op protocol.Op) error {
	for column, literal := range op.Row {
		protocol.ReplaceIDs(literal, func(id []byte) []byte {
			if at, own := g.byID[string(id)]; own && column != op.Serial {
				g.rows[at].Distinct = true
			}
			return id
		})
	}
	if at, own := g.byID[string(op.Row[op.Serial])]; own {
		g.describe(at, op)
	}
	return g.tx.Apply(op)
}

func (g *Guess) describe(at int, op protocol.Op) {
	guess, passed, naming := &g.rows[at], []string{}, []string{}
	for _, column := range slices.Sorted(maps.Keys(op.Row)) {
		if column == op.Serial {
			continue
		}
		literal := op.Row[column]
		text := brief(literal)
		g.made[at].values[column], guess.Values[column] = text, text
		// Another write's temporary id is replaced by the real one. The write must not come to wait for one that it has only read.
		protocol.ReplaceIDs(literal, func(id []byte) []byte {
			if parent, own := g.byID[text]; own {
				guess.Values[column] = float64(parent)
			} else if string(id) != text || !bytes.Contains(g.write.Args, id) {
				delete(guess.Values, column)
				guess.Distinct = true
			}
			return id
		})
		c := g.tx.Column(op.Insert, column)
		if c.Type.Kind == row.Text && text != "" && text != "null" && bytes.Contains(g.write.Args, literal) {
			passed = append(passed, column)
		}
		isMoment := c.Type.Kind == row.Date || c.Type.Kind == row.Timestamp // which a backend spells otherwise
		if c.Type.Kind == row.Text || c.Type.Kind == row.Enum || c.Refers && !isMoment {
			naming = append(naming, column)
		}
	}
	// What was read may have decided which row this is. Its text from the arguments names it, or else all its text and parents do.
	if g.hasRead && len(passed) > 0 {
		guess.Firm = passed
	} else if g.hasRead {
		guess.Firm = naming
	}
}
