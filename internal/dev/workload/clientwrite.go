package workload

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/levada-sync/levada/protocol"
)

// ClientWrite is a kind of write that clients make through their node.
type ClientWrite struct {
	Name   string        `json:"name"`
	Pane   string        `json:"pane"`
	PerS   float64       `json:"per_s"`
	Expect string        `json:"expect"` // "rejected" if the rules must refuse it
	Ops    []protocol.Op `json:"ops"`
	// Follows names an earlier kind. This one is then made straight after each write of that kind, and never alone.
	Follows string `json:"follows"`

	followers   []*ClientWrite
	temporaries []string  // the names of the temporary ids that this write and its followers introduce
	cells       [][]*cell // of each op, by column name, so that one seed gives the same draws
}

// cell says how one column of an op gets its value. With no other field set, it is the literal.
type cell struct {
	Param  string    `json:"param"`
	Auth   string    `json:"auth"`
	New    string    `json:"new"`
	Random *[2]int64 `json:"random"`
	Words  *int      `json:"words"`
	Now    bool      `json:"now"`

	temporary string // the name of a temporary id

	table, column string
	literal       json.RawMessage
	layout        string // of Now
}

// Values are a pane's params or a token's claims, by name.
type Values = map[string]json.RawMessage

func (v *validator) clientWrite(place string, write *ClientWrite, earlier []*ClientWrite, panes map[string]*Pane) {
	if write == nil || len(write.Ops) == 0 || write.PerS < 0 {
		v.fail(place, "needs ops, and per_s must not be negative")
		return
	}
	if write.Expect != "" && write.Expect != "rejected" {
		v.fail(place+".expect", `can only be "rejected"`)
	}
	leader := write
	if write.Follows != "" {
		i := slices.IndexFunc(earlier, func(w *ClientWrite) bool { return w != nil && w.Name == write.Follows })
		if i < 0 || earlier[i].Follows != "" || earlier[i].Pane != write.Pane || write.PerS != 0 {
			v.fail(place+".follows", "must name an earlier write that has the same pane and follows none; leave out per_s")
			return
		}
		leader = earlier[i]
		leader.followers = append(leader.followers, write)
	}
	v.params = nil
	if pane := panes[write.Pane]; pane != nil {
		v.params = pane.params
	} else if write.Pane != "" {
		v.fail(place+".pane", "there is no pane %q", write.Pane)
		return
	}
	for i, op := range write.Ops {
		at := fmt.Sprintf("%s.ops[%d]", place, i)
		tables := slices.DeleteFunc([]string{op.Insert, op.Update, op.Upsert, op.Delete},
			func(t string) bool { return t == "" })
		if len(tables) != 1 || op.Row == nil {
			v.fail(at, `needs a row, and exactly one of "insert", "update", "upsert" and "delete"`)
			continue
		}
		v.names = append(v.names, name{at, tables[0], ""})
		if op.Serial != "" {
			id := temporaryName(op.Row[op.Serial])
			if op.Insert == "" || id == "" || slices.Contains(leader.temporaries, id) {
				v.fail(at+".serial", `must be a column of an insert, with the value {"temporary": NAME} and a new name`)
			}
			leader.temporaries = append(leader.temporaries, id)
		}
		var cells []*cell
		for _, column := range slices.Sorted(maps.Keys(op.Row)) {
			v.column(at+".row."+column, tables[0], column)
			c := v.cell(at+".row."+column, op.Row[column])
			if id := temporaryName(op.Row[column]); id != "" && leader.temporaries != nil {
				if c.temporary = id; !slices.Contains(leader.temporaries, id) {
					v.fail(at+".row."+column, "no earlier insert has the temporary id %q", id)
				}
			}
			c.table, c.column = tables[0], column
			cells = append(cells, c)
		}
		write.cells = append(write.cells, cells)
	}
}

// temporaryName returns the NAME of {"temporary": NAME}, and "" for any other value.
func temporaryName(text json.RawMessage) (name string) {
	if object, _ := decode(text).(map[string]any); len(object) == 1 {
		name, _ = object["temporary"].(string)
	}
	return name
}

// cell reads an op's value. An object that is none of the special forms is a literal for a json column.
func (v *validator) cell(place string, text json.RawMessage) *cell {
	object, _ := decode(text).(map[string]any)
	special := func(key string) bool { return object[key] != nil }
	if len(object) != 1 || !slices.ContainsFunc([]string{"param", "auth", "new", "random", "words", "now"}, special) {
		return &cell{literal: text}
	}
	c := &cell{layout: "2006-01-02T15:04:05.999999Z"}
	err := json.Unmarshal(text, c)
	switch {
	case err == nil && c.Param+c.Auth != "":
		v.value(place, object)
	case err == nil && (c.New == "bigint" || c.New == "uuid" || c.Now):
	case err == nil && (c.Random != nil && c.Random[0] <= c.Random[1] || c.Words != nil && *c.Words >= 0):
	default:
		v.fail(place, `%s is none of {"new": "bigint" or "uuid"}, {"random": [LOW, HIGH]}, {"words": COUNT}, `+
			`{"now": true}, {"param": NAME} and {"auth": CLAIM}`, text)
	}
	return c
}

// InChain reports whether the write must be made by Chain, since it has temporary ids, has followers or is one.
func (w *ClientWrite) InChain() bool {
	return w.temporaries != nil || w.followers != nil || w.Follows != ""
}

// Chain draws a write and then each of its followers, with the same temporary ids.
func (w *ClientWrite) Chain(random *rand.Rand, now time.Time, params, claims Values) iter.Seq2[*ClientWrite, []protocol.Op] {
	return func(yield func(*ClientWrite, []protocol.Op) bool) {
		ids := Values{}
		for _, name := range w.temporaries {
			ids[name] = strconv.AppendInt(nil, between(random, 5e15, 9e15-1), 10) // the range that clients take for temporary
		}
		for _, next := range append([]*ClientWrite{w}, w.followers...) {
			if !yield(next, next.draw(random, now, params, claims, ids)) {
				return
			}
		}
	}
}

// Make draws the ops of one write that is not InChain, by a client with these claims whose pane has these params.
func (w *ClientWrite) Make(random *rand.Rand, now time.Time, params, claims Values) []protocol.Op {
	return w.draw(random, now, params, claims, nil)
}

func (w *ClientWrite) draw(random *rand.Rand, now time.Time, params, claims, temporaryIDs Values) []protocol.Op {
	high, low := random.Uint64(), random.Uint64()
	ops := slices.Clone(w.Ops)
	for i := range ops {
		ops[i].Row = make(Values, len(w.cells[i]))
		for _, c := range w.cells[i] {
			value := c.literal
			switch {
			case c.temporary != "":
				value = temporaryIDs[c.temporary]
			case c.Param != "":
				value = params[c.Param]
			case c.Auth != "":
				value = claims[c.Auth]
			case c.New == "bigint":
				value = strconv.AppendUint(nil, 1<<40+low%(1<<53-1<<40), 10)
			case c.New == "uuid":
				value = newUUID(high, low)
			case c.Random != nil:
				value = strconv.AppendInt(nil, between(random, c.Random[0], c.Random[1]), 10)
			case c.Words != nil:
				value = words(random, *c.Words)
			case c.Now:
				value = strconv.AppendQuote(nil, now.UTC().Format(c.layout))
			}
			if value == nil {
				value = json.RawMessage("null")
			}
			ops[i].Row[c.column] = value
		}
	}
	return ops
}

// between draws from low to high, both included.
func between(random *rand.Rand, low, high int64) int64 {
	if span := uint64(high-low) + 1; span != 0 {
		return low + int64(random.Uint64N(span))
	}
	return int64(random.Uint64())
}

func newUUID(high, low uint64) json.RawMessage {
	b := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, high), low)
	b[6], b[8] = b[6]&0x0f|0x40, b[8]&0x3f|0x80
	return fmt.Appendf(nil, `"%x-%x-%x-%x-%x"`, b[:4], b[4:6], b[6:8], b[8:10], b[10:])
}

var vocabulary = strings.Fields(`the and for with from about after before again water stone field garden terrace
	channel valley morning evening rain spring gate share path bridge mill harvest fern moss laurel slope cloud
	carry open close measure follow repair wait turn slow clear steep narrow água manhã Straße 水路`)

func words(random *rand.Rand, count int) json.RawMessage {
	text := []byte{'"'}
	for i := range count {
		if i > 0 {
			text = append(text, ' ')
		}
		text = append(text, vocabulary[random.IntN(len(vocabulary))]...)
	}
	return append(text, '"')
}
