package sqlgen

import (
	"encoding/json"
	"regexp"
	"slices"
	"strconv"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// An insert can leave its id to Postgres. Its client shows the row under a temporary id meanwhile, and the later
// operations of the same write may use that id. A write is sent to Postgres whole, so the real id is passed from one
// statement to the next inside Postgres: levada.note_id keeps it, and levada.real_id finds it.
//
// The temporary ids of earlier writes have been replaced before a write comes here.

// MaxResultBytes bounds one write's result in the ledger. Once the results that a client has not acknowledged take half
// of this, its next write waits for the acknowledgement.
const MaxResultBytes = 128 << 10

// clientIDDigits is the length of the temporary ids of our own clients. A shorter one would occur among digits by chance.
const clientIDDigits = 16

// temporaryIDs are those that a write's operations have introduced so far, in decimal.
type temporaryIDs struct {
	known    map[string]bool
	inserted [][2]string // a table and a temporary id with its prefix, in the order of the inserts
	prefix   string      // keeps them apart from those of the transaction's other writes
}

// longNumber matches at least every number from LeastClientID on.
var longNumber = regexp.MustCompile(`\d{13,}`)

// occurIn reports whether a value has one of the ids. An id may touch other digits there, as in an encoded URL.
func (ids *temporaryIDs) occurIn(value []byte) bool {
	for _, digits := range longNumber.FindAll(value, -1) {
		if ids.known[string(digits)] {
			return true
		}
		for ; len(digits) >= clientIDDigits; digits = digits[1:] {
			if ids.known[string(digits[:clientIDDigits])] {
				return true
			}
		}
	}
	return false
}

// holdsID reports whether a type keeps every integer exactly. A queued write may find an id's column retyped to any such.
func holdsID(t *row.Type) bool {
	return t.Kind == row.Int || t.Kind == row.Numeric || t.Kind == row.Text
}

// resolve marks those of the operation's values that are temporary ids, and then takes the value of the generated
// column, if it names one, as a new temporary id.
func (ids *temporaryIDs) resolve(o *operation) *protocol.Error {
	op := o.asked
	bad := func(format string, args ...any) *protocol.Error {
		return RejectOp(o.number, protocol.BadWrite, format, args...)
	}
	for i := 0; i < len(o.columns) && len(ids.known) > 0; i++ {
		switch c := &o.table.Columns[o.columns[i]]; {
		case holdsID(&c.Type) && ids.known[string(o.values[i])]:
			o.references, o.values[i] = append(o.references, o.columns[i]), append([]byte(ids.prefix), o.values[i]...)
		case ids.occurIn(o.values[i]), ids.occurIn(op.Row[c.Name]): // Postgres's spelling of a float has other digits
			return bad("column %q is not an integer, so it can take a temporary id only in a later write", c.Name)
		}
	}
	generated := op.Serial
	if generated == "" {
		return nil
	}
	column := o.table.Column(generated)
	place := slices.Index(o.columns, column)
	if o.verb != insert || place < 0 || !o.isKey(column) || !holdsID(o.table.Type(column)) {
		return bad("only an insert can have Postgres make an id, and only for an integer column of the key")
	}
	temporary := string(o.values[place])
	if id, _ := strconv.ParseInt(temporary, 10, 64); id < LeastClientID || ids.known[temporary] {
		return bad("column %q needs a temporary id of 2^40 or more, and another for each row", generated)
	}
	if len(ids.inserted) == protocol.MaxGeneratedIDs {
		return bad("a write may have Postgres make %d ids", protocol.MaxGeneratedIDs)
	}
	if ids.known == nil {
		ids.known = map[string]bool{}
	}
	ids.known[temporary], ids.inserted = true, append(ids.inserted, [2]string{op.Insert, ids.prefix + temporary})
	o.generated = &generatedID{column, []byte(ids.prefix + temporary)}
	o.columns, o.values = slices.Delete(o.columns, place, place+1), slices.Delete(o.values, place, place+1)
	return nil
}

// ErrForeignID rejects a write with a temporary id that another of its user's clients has made.
var ErrForeignID = protocol.Errorf(protocol.MissingID, "it uses a temporary id that its client does not know; pass on only real ids")

// foreignIn returns the numbers of an operation that could be temporary ids of other writes.
func (ids *temporaryIDs) foreignIn(op protocol.Op) (numbers []string) {
	for _, value := range op.Row {
		numbers = append(numbers, protocol.LongNumbers(value)...)
	}
	slices.Sort(numbers)
	return slices.DeleteFunc(slices.Compact(numbers), func(number string) bool { return ids.known[number] })
}

// refuseForeignIDs adds the test of those, if there are any.
func (t *transaction) refuseForeignIDs(o *operation, owner string, numbers []string) {
	if len(numbers) > 0 {
		t.statements = append(t.statements, o.statement(func(b *changeBuilder) {
			b.add("SELECT levada.expect(CASE WHEN levada.were_temporary(", b.arg([]byte(owner)), ", ", b.texts(numbers), ") THEN ",
				b.refusal(ErrForeignID), " ELSE ", sqlOK, " END)")
		}))
	}
}

// generatedID is the column of an insert that Postgres fills in, and the temporary id that stands for its value.
type generatedID struct {
	column    int
	temporary []byte
}

func (o *operation) generates(column int) bool {
	return o.generated != nil && o.generated.column == column
}

// noteID adds to the RETURNING list of an insert the call that keeps its real id.
func (b *changeBuilder) noteID() {
	if g := b.generated; g != nil && !b.mute() {
		id := b.row.column(g.column)
		if b.table.Type(g.column).Kind == row.Int {
			b.add(", levada.note_id(", b.arg(g.temporary), ", ", id, ")")
		} else {
			b.noteTextID(textOf(id))
		}
	}
}

// noteTextID is noteID for the text of a key that a migration has given another type. It refuses one that no client can be told.
func (b *changeBuilder) noteTextID(text string) {
	if t := b.table.Type(b.generated.column); t.Kind == row.Numeric {
		text = "pg_catalog.regexp_replace(" + text + ", '[.]0+$', '')"
	} else if t.Name == "bpchar" {
		text = "pg_catalog.rtrim(" + text + ")"
	}
	refusal := b.refusal(RejectOp(b.number, protocol.BadWrite,
		"no temporary id can stand for the key that Postgres now makes: it may have 64 characters of ASCII, but no quote or backslash"))
	b.add(", (SELECT levada.note_key(", b.arg(b.generated.temporary), ", CASE WHEN levada.told_id(made) IS NULL THEN levada.expect(", refusal,
		") ELSE made END) FROM pg_catalog.unnest(ARRAY[", text, "]) made)")
}

// realID returns the SQL of the id that a temporary one stands for, as a value for a column.
func (b *rowBuilder) realID(temporary string, column int) string {
	if b.table.Type(column).Kind == row.Int {
		return "levada.real_id(" + temporary + ")"
	}
	return b.readAs("levada.real_key("+temporary+")", column)
}

// makesPlainID reports whether Postgres makes the id with no sequence of the column's, as after a migration that the write has missed.
func (o *operation) makesPlainID() bool {
	return o.generated != nil && !o.table.Columns[o.generated.column].Serial
}

// A trigger may have copied such an id from a hidden row, whatever the default. So the user must be able to read the new
// row, either at once or after the write's last operation. The setting lists the temporary ids that are still in doubt.
const (
	doubtedSetting = "'levada.doubted_ids'"
	doubtedIDs     = "pg_catalog.current_setting(" + doubtedSetting + ", true)"
)

// doubtID follows the insert.
func (b *changeBuilder) doubtID() {
	b.add("SELECT CASE WHEN levada.default_of(", b.target(), ", ", b.arg([]byte(b.table.Columns[b.generated.column].Name)), ")")
	b.add(ne, "'NULL' AND NOT ", b.hasBeforeRow(true), " OR ")
	b.madeRowIsReadable()
	b.add(" THEN ", sqlOK, " WHEN pg_catalog.set_config(", doubtedSetting, ", pg_catalog.concat(", doubtedIDs, ", ", b.listedID(), "), true)")
	b.add(ne, "'' THEN ", sqlOK, " END")
}

// checkTold follows the write's last operation.
func (b *changeBuilder) checkTold() {
	b.add("SELECT levada.expect(CASE WHEN ")
	b.madeRowIsReadable()
	b.add(" THEN ", sqlOK, " ELSE ", b.refusal(RejectOp(b.number, protocol.Forbidden,
		"an id that a trigger makes is told only to a user who may read its row")), " END)")
	b.add(" WHERE pg_catalog.strpos(", doubtedIDs, ", ", b.listedID(), ")", ne, "0")
}

func (b *changeBuilder) listedID() string {
	return b.arg([]byte("("+string(b.generated.temporary)+")")) + "::text"
}

// madeRowIsReadable adds the test of the read rule. If the key was partly left to defaults, all rows that match the rest must pass.
func (b *changeBuilder) madeRowIsReadable() {
	known := slices.DeleteFunc(slices.Clone(b.table.Key), func(column int) bool { return b.lacks(column) && !b.generates(column) })
	b.add("(SELECT pg_catalog.bool_and(")
	b.cond(b.read, b.row)
	b.add(" IS TRUE) FROM ", b.name, " r WHERE ")
	b.list(known, " AND ", b.hasGiven)
	b.add(")")
}

// result is what levada.keep_results needs to know of a write that has made ids, or whose insert may be skipped.
type result struct {
	Client   string           `json:"client"`
	ID       uint64           `json:"id"`
	Origin   string           `json:"origin,omitempty"`
	Inserted [][2]string      `json:"inserted,omitempty"`
	FirstIDs map[string]int64 `json:"first_ids,omitempty"`
	// Own has the temporary ids of those inserts, if they have no block but are a device's.
	Own []string `json:"own,omitempty"`
}

func (ids *temporaryIDs) result(w Write) result {
	r := result{Client: w.Client, ID: w.ID, Origin: w.Origin, Inserted: ids.inserted, FirstIDs: w.FirstIDs()}
	for _, insert := range ids.inserted {
		if id := insert[1][len(ids.prefix):]; r.FirstIDs == nil && w.Key == "" && protocol.IsTemporaryID([]byte(id)) {
			r.Own = append(r.Own, id)
		}
	}
	return r
}

// report follows the last write. It puts the ids that the writes have made in the ledger, as protocol.Results.
func report(results []result) Statement {
	list, _ := json.Marshal(results) // cannot fail
	return Statement{SQL: "SELECT" + mark + "levada.keep_results($1)", Args: [][]byte{list}}
}
