// Package cases says what one random test is: its tables, rules, queries, users and steps, and the rows that its commits
// leave. It reads and writes a case as JSON, and shrinks one that fails. A Case may be read by any goroutine.
package cases

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/levada-sync/levada/internal/ivm"
)

// object is decoded JSON: a query, a row, params or claims. Its numbers are json.Number, so literals stay exact.
type object = map[string]any

// Case is one test, whole. Any step can be left out and the rest still mean something, which lets it shrink.
type Case struct {
	Seed   uint64   `json:"seed,omitempty"` // that it was drawn from
	Tables []*Table `json:"tables"`
	Rules  object   `json:"rules,omitempty"` // read rules, by table
	// Families has the column families, by table.
	Families map[string][]Family `json:"families,omitempty"`
	Queries  []object            `json:"queries"`
	Users    []object            `json:"users"` // the first claims of each client
	Knobs    Knobs               `json:"knobs,omitzero"`
	Steps    []Step              `json:"steps"`
}

// Knobs must not change what any client holds at a version.
type Knobs struct {
	Nodes  int   `json:"nodes,omitempty"`   // beyond the first
	Spare  []int `json:"spare,omitempty"`   // rows past a window's edge, for each node
	Lag    bool  `json:"lag,omitempty"`     // the last node is slow to apply the log
	GapMS  int   `json:"gap_ms,omitempty"`  // the hold of clients with many changes
	HoldMS int   `json:"hold_ms,omitempty"` // that of all clients
	Tick   int   `json:"tick,omitempty"`    // a tick takes so many times more of the log

	RecordMS int     `json:"record_ms,omitempty"` // how soon a record is written; without it, hardly ever
	Crashes  []Crash `json:"crashes,omitempty"`

	Extra   []string `json:"extra,omitempty"`   // the tables that begin with an extra column
	Indexed bool     `json:"indexed,omitempty"` // it is second in their first indexes, which plans prefer
	Linger  bool     `json:"linger,omitempty"`  // groups that no migration holds move on only after the last step

	Lowered uint64 `json:"lowered,omitempty"` // the seed for Lower, of package threshold
	Flush   int    `json:"flush,omitempty"`   // a copy is flushed after every so many ticks
	Breaks  int    `json:"breaks,omitempty"`  // one in so many commits first breaks off, and is undone

	Tuning   ivm.Tuning `json:"tuning,omitzero"`
	Hashes   uint64     `json:"hashes,omitempty"`   // if not 0, there are only so many different hashes
	Unshared bool       `json:"unshared,omitempty"` // each client has views of its own
	Polled   bool       `json:"polled,omitempty"`   // no change is routed
	Slices   bool       `json:"slices,omitempty"`   // work costs so much that even tiny views run in several slices
	// Large, if not 0, is how many changes make a tick large. Anything may then happen between the steps of a tick.
	Large int `json:"large,omitempty"`
	// Room, if not 0, is how many bytes of new queries a patch may have. The others are left loading.
	Room int `json:"room,omitempty"`

	Starve      int  `json:"starve,omitempty"`       // of so many slices of views, one stands still for up to some seconds
	Busy        bool `json:"busy,omitempty"`         // meanwhile, sockets stay busy for several steps
	KeptMS      int  `json:"kept_ms,omitempty"`      // for how long ticks are kept for a view that is behind
	KeptChanges int  `json:"kept_changes,omitempty"` // and how many changes
	KeptBytes   int  `json:"kept_bytes,omitempty"`

	// Budgets. With either of the first two, any query may be refused as over budget. For the third, see excuse.
	Rows      int `json:"rows,omitempty"`
	Bytes     int `json:"bytes,omitempty"`
	UserBytes int `json:"user_bytes,omitempty"`

	// A query may be refused as overloaded only when one of these is reached.
	NodeBytes int `json:"node_bytes,omitempty"`
	WaitMS    int `json:"wait_ms,omitempty"`
}

// Crash comes in the middle of a step's work, after so many events of the whole run. An event is a message, a tick, the
// start or the end of a task's slice, or a record's write.
type Crash struct {
	After  int `json:"after"`
	Victim int `json:"victim,omitempty"` // if even, it picks a node; if odd, a client
	Back   int `json:"back,omitempty"`   // as in a Step
}

// Table is a table in Postgres's terms.
type Table struct {
	Name    string   `json:"name"`
	Columns []Column `json:"columns"`
	Key     []string `json:"key"`
	Indexes []Index  `json:"indexes,omitempty"`
}

// Index is an order, as in the configuration. With Only, which has tests of literals, it is partial.
type Index struct {
	Order [][]string `json:"order"`
	Only  [][]any    `json:"only,omitempty"`
}

// Column has a type by its name in Postgres, with [] for an array. A type with labels is an enum.
type Column struct {
	Name     string   `json:"name"`
	Type     string   `json:"type"`
	Labels   []string `json:"labels,omitempty"`
	Nullable bool     `json:"nullable,omitempty"`
	Computed bool     `json:"-"` // by a query
}

// Step is one thing that a user or a backend does.
type Step struct {
	Do     string `json:"do"`
	Client int    `json:"client,omitempty"`
	N      int    `json:"n,omitempty"` // which query, which opening, which node, or how many milliseconds
	Back   int    `json:"back,omitempty"`
	Values object `json:"values,omitempty"`
	Ops    []Op   `json:"ops,omitempty"`

	Migration *Migration `json:"migration,omitempty"` // of a commit
	Stall     *Stall     `json:"stall,omitempty"`     // likewise
	// Noise seeds the delays, reorderings and losses that follow the step. Without it, all work is then finished.
	Noise uint32 `json:"noise,omitempty"`
	// Pace, with Noise, has all work finished but what is starved, and then so many milliseconds pass.
	Pace int `json:"pace,omitempty"`
	// Until, without Noise, has the step last at least until that time. Twins keep their clocks together by it.
	Until time.Duration `json:"-"`
}

// What a step does.
const (
	DoCommit    = "commit"    // Ops
	DoOpen      = "open"      // query N with the params Values
	DoClose     = "close"     // the client's Nth open query
	DoClaims    = "claims"    // a new token with Values
	DoWait      = "wait"      // N milliseconds
	DoReconnect = "reconnect" // to node N
	DoReturn    = "return"    // the client closes all its queries, opens one as for DoOpen, and loses its socket before any answer
	DoReload    = "reload"    // the client starts again from its saved state, on node N
	DoCrash     = "crash"     // node N loses everything, and comes back with a copy from Back commits ago
	DoWrite     = "write"     // Ops, as the client's write
	DoReject    = "reject"    // the same, but it will be rejected
)

// Op puts a row whether or not its key exists, deletes one, or empties a table.
type Op struct {
	Table    string `json:"table"`
	Put      object `json:"put,omitzero"`
	Delete   object `json:"delete,omitzero"` // with Put, it is the old key of an update
	Truncate bool   `json:"truncate,omitempty"`
}

// ParseCase reads a case from its JSON.
func ParseCase(text []byte) (*Case, error) {
	c := new(Case)
	if err := Decode(text, c); err != nil {
		return nil, err
	}
	for _, t := range c.Tables {
		for _, column := range t.Columns {
			if column.Name == "" || column.Palette() == nil || !slices.Equal(column.Labels, column.Palette().Labels) {
				return nil, fmt.Errorf("column %q of %s has no name, or a type with no palette", column.Name, t.Name)
			}
		}
	}
	return c, nil
}

// JSON returns the case with one line for each table, query and step.
func (c *Case) JSON() []byte {
	var fields map[string]json.RawMessage
	_ = json.Unmarshal(Encode(c), &fields) // it was just encoded
	var lines []string
	for _, name := range []string{"seed", "tables", "rules", "families", "queries", "users", "knobs", "steps"} {
		var items []json.RawMessage
		text := string(fields[name])
		if json.Unmarshal(fields[name], &items) == nil && len(items) > 1 {
			text = "["
			for _, item := range items {
				text += "\n  " + string(item) + ","
			}
			text = strings.TrimSuffix(text, ",") + "]"
		}
		if text != "" {
			lines = append(lines, fmt.Sprintf("%q: %s", name, text))
		}
	}
	return []byte("{" + strings.Join(lines, ",\n ") + "}\n")
}

func Decode(text []byte, into any) error {
	d := json.NewDecoder(bytes.NewReader(text))
	d.UseNumber()
	return d.Decode(into)
}

func Encode(v any) json.RawMessage {
	var text bytes.Buffer
	e := json.NewEncoder(&text)
	e.SetEscapeHTML(false)
	if err := e.Encode(v); err != nil {
		panic(err) // only decoded JSON and this package's own types come here
	}
	return bytes.TrimSpace(text.Bytes())
}

func RawValues(values object) map[string]json.RawMessage {
	raw := make(map[string]json.RawMessage, len(values))
	for name, v := range values {
		raw[name] = Encode(v)
	}
	return raw
}

// Fields returns v as an object, which is empty if v is absent.
func Fields(v any) object { o, _ := v.(object); return o }

// Items returns v as a list, which is empty if v is absent.
func Items(v any) []any { l, _ := v.([]any); return l }

func Names(o object) []string { return slices.Sorted(maps.Keys(o)) }

// Table takes a name, or what Top has in the place of one.
func (c *Case) Table(name any) *Table {
	if t, ok := name.(*Table); ok {
		return t
	}
	return c.Tables[slices.IndexFunc(c.Tables, func(t *Table) bool { return t.Name == name })]
}

func (t *Table) Position(name any) int {
	return slices.IndexFunc(t.Columns, func(c Column) bool { return c.Name == name })
}

func (t *Table) Column(name any) *Column { return &t.Columns[t.Position(name)] }

// Sorting is one column of an order.
type Sorting struct {
	Column           *Column
	Desc, NullsFirst bool
}

// Order returns a query's order, with the key to break ties.
func (t *Table) Order(q object) (order []Sorting) {
	add := func(words ...any) {
		if !slices.ContainsFunc(order, func(s Sorting) bool { return s.Column.Name == words[0] }) {
			last := words[len(words)-1]
			order = append(order, Sorting{t.Column(words[0]), words[1] == "desc", last == "desc" || last == "nulls first"})
		}
	}
	for _, words := range Items(q["order"]) {
		add(Items(words)...)
	}
	for _, name := range t.Key {
		add(name, "asc")
	}
	return order
}

// CursorOf returns a query's cursor, and whether the rows that tie with it pass.
func CursorOf(q object) (cursor object, inclusive bool) {
	if q["start"] != nil {
		return Fields(q["start"]), true
	}
	return Fields(q["after"]), false
}

// Limit returns a query's limit, or -1.
func Limit(q object) int {
	if number, ok := q["limit"].(json.Number); ok {
		n, _ := number.Int64()
		return int(n)
	}
	return -1
}

// Binding gives a query's params and claims their values.
type Binding struct{ Params, Claims object }

func (b Binding) Value(v any) any {
	source, ok := v.(object)
	if !ok {
		return v
	}
	if name, ok := source["param"].(string); ok {
		return b.Params[name]
	}
	return claimIn(b.Claims, source["auth"].(string))
}

// claimIn follows a name such as "app.org" into nested claims, by the longest name at each level.
func claimIn(claims object, name string) any {
	if value, ok := claims[name]; ok {
		return value
	}
	for dot := strings.LastIndex(name, "."); dot >= 0; dot = strings.LastIndex(name[:dot], ".") {
		if inner, ok := claims[name[:dot]]; ok {
			return claimIn(Fields(inner), name[dot+1:])
		}
	}
	return nil
}

// lacksClaim reports whether a part of a rule names, at any depth, a claim that is missing, NULL or has a NULL in it.
func (b Binding) lacksClaim(part any) bool {
	if _, ok := Fields(part)["auth"].(string); ok {
		return slices.Contains(b.List(part), nil)
	}
	for name, inner := range Fields(part) {
		if name != "related" && b.lacksClaim(inner) { // the relations of a subquery decide nothing
			return true
		}
	}
	return slices.ContainsFunc(Items(part), b.lacksClaim)
}

// failClosed returns a rule in which each part that a lacking claim could make true is replaced by what denies. The
// rest of the rule then means what it does in SQL.
func (b Binding) failClosed(rule any, negated bool) any {
	c := Fields(rule)
	switch {
	case !b.lacksClaim(rule):
		return rule
	case c["not"] != nil:
		return object{"not": b.failClosed(c["not"], !negated)}
	case c["and"] != nil || c["or"] != nil:
		word, parts := Names(c)[0], []any{}
		for _, part := range Items(c[word]) {
			parts = append(parts, b.failClosed(part, negated))
		}
		return object{word: parts}
	case c["exists"] != nil && !negated && !b.lacksClaim([]any{Fields(c["exists"])["after"], Fields(c["exists"])["start"]}):
		q := maps.Clone(Fields(c["exists"]))
		q["where"] = b.failClosed(Where(q), false)
		return object{"exists": q}
	case c == nil && (Items(rule)[1] == "in" || Items(rule)[1] == "overlaps" && !negated):
		return rule
	}
	return negated
}

// List returns the values of an "in". Anything but a list, NULL included, is a list of one.
func (b Binding) List(v any) (values []any) {
	list, ok := b.Value(v).([]any)
	if !ok {
		return []any{b.Value(v)}
	}
	for _, item := range list {
		values = append(values, b.Value(item))
	}
	return values
}

// RulesJSON returns the rules as the configuration has them. Anybody may write anything.
func (c *Case) RulesJSON() json.RawMessage {
	rules := object{}
	for name, read := range c.Rules {
		all := object{"columns": "all"}
		rules[name] = object{"read": read, "write": true, "delete": true, "insert": all, "update": all}
	}
	for name, families := range c.Families {
		if len(families) > 0 {
			own := object{"families": families}
			maps.Copy(own, Fields(rules[name]))
			rules[name] = own
		}
	}
	return Encode(rules)
}

func KeyOf(t *Table, values object) object {
	key := object{}
	for _, name := range t.Key {
		key[name] = values[name]
	}
	return key
}

func Number(n int) json.Number { return json.Number(strconv.Itoa(n)) }

func Where(q object) any {
	if q["where"] == nil {
		return true
	}
	return q["where"]
}

func JoinMapped[T any](list []T, f func(T) string) string {
	texts := make([]string, len(list))
	for i, item := range list {
		texts[i] = f(item)
	}
	return strings.Join(texts, ", ")
}

// Stall is how the nodes stand still after a commit, for longer than a grace period.
type Stall struct {
	Partway bool `json:"partway,omitempty"` // they do not get the last piece of the commit
	Shut    bool `json:"shut,omitempty"`    // they hydrate no view, and if it is also rough they repair none
	Rough   bool `json:"rough,omitempty"`   // it begins in the midst of other work
}

const (
	Grace = 2 * time.Second
	Epoch = "oracle"
)
