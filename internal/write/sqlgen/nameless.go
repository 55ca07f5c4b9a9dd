package sqlgen

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"strconv"
	"strings"

	"github.com/levada-sync/levada/protocol"
)

// A condition that installation 42's client has made or stored names no writes, and its own write has no protocol.Write.As.
// Its basis says what it was made on. If one of its user's writes to the row has been rejected since, it may have been
// made on that. And it was made on the earlier writes of its own run and of protocol.Write.Follows, unless it is a retry, which
// repeats a rejected write.

func isNameless(w Write) bool { return w.As == "" && w.Key == "" && w.Basis != "" }

func noteOf(owner string, what any) string {
	text, _ := json.Marshal([]any{owner, what}) // cannot fail
	sum := sha256.Sum256(text)
	return `\x` + hex.EncodeToString(sum[:16])
}

// spelledRow names the operation's row. A condition spells a key as its replica does, and so like any other condition.
func (o *operation) spelledRow() [][]byte {
	name := [][]byte{[]byte(o.table.Name)}
	for i, column := range o.columns {
		if o.isKey(column) {
			name = append(name, o.values[i])
		}
	}
	return name
}

// NoteRejected returns the statements that go with a write's rejection.
func (p *Policy) NoteRejected(w Write) []Statement {
	if !isNameless(w) {
		return nil
	}
	var notes []string
	var size expansion
	types := protocol.ValueTypes{}
	for i, op := range w.Ops {
		if op.Expect == "" && i >= mostTraced {
			types.Next(op)
		} else if o, rejection := p.parse(0, types.Next(op), &size); rejection == nil {
			notes = append(notes, noteOf(w.Owner, o.spelledRow()))
		}
	}
	if len(notes) == 0 {
		return nil
	}
	var b sqlBuilder
	b.add("SELECT", mark, "levada.note_unsaved(", b.texts(append(notes, noteOf(w.Owner, w.Ops))), "::bytea[])")
	return []Statement{{SQL: string(b.text), Args: b.args}}
}

// mayBeOnUnsaved returns the SQL of the first test for a nameless write's condition.
func (c *condition) mayBeOnUnsaved(b *changeBuilder) string {
	return "levada.unsaved_since(" + b.arg([]byte(noteOf(c.owner, c.spelledRow()))) + ", " + c.seenArg(b) + ")"
}

// presumed returns the SQL of the names that such a condition would have had.
func (c *condition) presumed(b *changeBuilder) string {
	run, _, _ := strings.Cut(c.name, ".")
	return "levada.pending_of_run(" + b.rowName() + ", " + b.arg([]byte(c.owner)) + ", " +
		b.texts(append([]string{run}, c.follows...)) + ", " + c.seenArg(b) + ", " + b.arg([]byte(c.contents)) + ")"
}

func (c *condition) seenArg(b *changeBuilder) string {
	return b.arg(strconv.AppendUint(nil, c.seen, 10))
}
