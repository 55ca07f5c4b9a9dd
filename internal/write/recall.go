package write

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// Postgres remembers the ids of a client's latest writes that made any. A client asks only for those of its last 500, and of
// the writes that were pending when the asking one was made.
const (
	blocksKept       = 500 + 2*protocol.MaxPendingWrites
	blocksKeptQueued = 20_000 // while a queue is being sent, which has at most 10,000 writes
	forgetIDsEvery   = 256    // writes
)

// firstIDs returns what levada.keep_result needs to know of a mutator's temporary ids. Called is as in mutator.Tables.
func firstIDs(write *protocol.Write, called map[string]string) []byte {
	first := map[string]any{}
	for table, id := range write.FirstIDs() {
		first[table] = id
	}
	if write.Guessed != nil {
		first[""] = namesOfRows(protocol.GuessedRows(write.Guessed), called)
	}
	if len(first) == 0 {
		return nil
	}
	text, _ := json.Marshal(first) // cannot fail
	return text
}

// unstorableTable returns a name that firstIDs would give to Postgres, which may be unable to hold it. Nothing but ASCII without
// U+0000 is sure to fit, or a name that has come from there.
func unstorableTable(write *protocol.Write, schema *row.Schema) (name string, found bool) {
	names := slices.Clone(write.Tables)
	for _, guessed := range protocol.GuessedRows(write.Guessed) {
		names = append(names, guessed.Table)
	}
	for _, name := range names {
		_, known := schema.Lacks[name]
		if strings.ContainsFunc(name, func(r rune) bool { return r == 0 || r > unicode.MaxASCII }) && !known && schema.TableCalled(name) == nil {
			return name, true
		}
	}
	return "", false
}

// namesOfRows returns the argument of levada.match_ids: for each guessed row, its table and what tells it among the
// backend's. That is its label, in parts whose texts are in hexadecimal, since a database need not be able to hold them.
// An earlier release's row has none. If its mutator had read nothing, it followed from the arguments alone, and a backend
// reported such rows in the device's order. So that row has its position in its table.
// A row of a table that has been renamed also has the present name, under which the backend may report it.
func namesOfRows(rows []protocol.GuessedRow, called map[string]string) [][]any {
	if len(rows) > protocol.MaxGeneratedIDs {
		rows = nil
	}
	unordered, counts := map[string]bool{}, map[string]int{}
	for _, row := range rows {
		unordered[row.Table] = unordered[row.Table] || row.Values == nil || row.AfterRead
	}
	names, present := make([][]any, len(rows)), map[string]string{}
	for now, former := range called {
		present[former] = now
	}
	for i, row := range rows {
		if names[i] = []any{row.Table, labelParts(row.Label, i)}; !unordered[row.Table] {
			names[i][1] = counts[row.Table]
		}
		if now, renamed := present[row.Table]; renamed {
			names[i] = append(names[i], now)
		}
		counts[row.Table]++
	}
	return names
}

// labelParts returns nil for a label that no row can have. It may have the ids of so many earlier rows.
func labelParts(label []any, earlier int) (parts []any) {
	length := 0
	for _, part := range label {
		text, isText := part.(string)
		place, isPlace := part.(float64)
		switch length += max(utf8.RuneCountInString(text), 1); {
		case length > protocol.MaxLabelLength:
			return nil
		case isText:
			parts = append(parts, hex.EncodeToString([]byte(text)))
		case isPlace && 0 <= place && place < float64(earlier):
			parts = append(parts, int(place))
		default:
			return nil
		}
	}
	return parts
}

// withBody returns a write with its unresolved body in the place of its own.
func withBody(write protocol.Write, u *protocol.Unresolved) *protocol.Write {
	write.Ops, write.Mutator, write.Args, write.Hints = u.Ops, u.Mutator, u.Args, u.Hints
	write.Block, write.Tables, write.Unresolved, write.Lacks = u.Block, u.Tables, nil, nil
	write.Guessed, write.As = u.Guessed, u.As
	return &write
}

// lacksID is rejected in a write's place. Clients know its words.
var lacksID = protocol.Unresolved{Ops: []protocol.Op{{Delete: "(a write that lacks an id)", Row: map[string]json.RawMessage{}}}}

// withoutForeignIDs puts that in the place of a mutator whose arguments have a temporary id of another client.
func (w *Writer) withoutForeignIDs(ctx context.Context, owner string, p pending, patient bool) (*protocol.Write, error) {
	numbers := protocol.LongNumbers(p.write.Args)
	if len(numbers) == 0 {
		return p.write, nil
	}
	ask := statement{
		sql: "SELECT levada.were_temporary($1, $2)", args: [][]byte{[]byte(owner), []byte("{" + strings.Join(numbers, ",") + "}")},
	}
	r := w.pool.run(ctx, attempt{user: p.user(), patient: patient, statements: []statement{w.history.expectLedger(), ask}})
	if r.err == nil && r.verdict == "t" {
		return withBody(*p.write, &lacksID), nil
	}
	return p.write, r.err
}

// resolve returns the write that is to run. That is its unresolved body, if Postgres has a real id for each temporary one
// in it. Otherwise it is the write itself, whose own operations the client has made so that they are rejected.
func (w *Writer) resolve(ctx context.Context, owner string, p pending, patient bool) (*protocol.Write, error) {
	u := p.write.Unresolved
	if u == nil {
		return w.withoutForeignIDs(ctx, owner, p, patient)
	}
	blocks := slices.Concat([]int64{0}, u.Uses, p.write.Lacks) // never JSON's null
	slices.Sort(blocks)
	list, _ := json.Marshal(blocks) // cannot fail
	recall := statement{sql: "SELECT levada.recall_ids($1, $2)", args: [][]byte{[]byte(owner), list}}
	r := w.pool.run(ctx, attempt{user: p.user(), patient: patient, statements: []statement{w.history.expectLedger(), recall}})
	var real map[string]string
	if r.err == nil {
		r.err = json.Unmarshal([]byte(r.verdict), &real)
	}
	if r.err != nil {
		return p.write, r.err
	}

	missing := false
	replace := func(id []byte) []byte {
		temporary, _ := strconv.ParseInt(string(id), 10, 64) // it has 16 digits
		if _, used := slices.BinarySearch(blocks, temporary/protocol.IDsPerBlock); !used {
			return id
		}
		if !protocol.IsRealID(real[string(id)]) {
			missing = true
			return id
		}
		return []byte(real[string(id)])
	}
	resolved := withBody(*p.write, u)
	resolved.Args, resolved.Ops = protocol.ReplaceIDs(u.Args, replace), slices.Clone(u.Ops)
	for i, op := range resolved.Ops {
		resolved.Ops[i].Row = maps.Clone(op.Row)
		for column, value := range op.Row {
			resolved.Ops[i].Row[column] = protocol.ReplaceIDs(value, replace)
		}
	}
	if missing {
		return p.write, nil
	}
	return resolved, nil
}
