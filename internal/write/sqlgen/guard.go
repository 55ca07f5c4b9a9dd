package sqlgen

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// A mutator that acts as its user runs a row write's own statements in the backend's transaction. Their text depends only on
// an operation's shape, so a node makes them before the mutator has chosen its values. protocol/README.md has the format.

// Guard is what a backend needs to run one write's mutator as the user.
type Guard struct {
	Shapes   map[string]Plan `json:"shapes,omitempty"` // it lacks those that the rules forbid outright
	Locks    []string        `json:"locks,omitempty"`  // statements that must come before the transaction's snapshot
	Begin    []Step          `json:"begin,omitempty"`
	End      []Step          `json:"end,omitempty"`
	Stepwise bool            `json:"stepwise,omitempty"` // a run has failed, so the next must be able to say where
	Wears    bool            `json:"wears,omitempty"`    // it may make a temporary trigger, of which a connection keeps something for good

	Texts      map[string]string          `json:"-"` // the SQL of all steps, by name
	Statements map[string][]Statement     `json:"-"` // the steps of each shape, and those of End under ""
	Refusals   map[string]*protocol.Error `json:"-"` // why a shape is lacking
}

// Step is a statement's name, and then its arguments: a text, nil, the place of one of the shape's columns, or a list with a
// text that each write of a transaction must make its own.
type Step []any

// Plan is how to run the operations of one shape, or why they must wait.
type Plan struct {
	Steps []Step `json:"steps,omitempty"`
	Waits string `json:"waits,omitempty"`
	// Pads has the n of each of the shape's arrays of char(n), which the backend needs to bound its values as expansion does.
	Pads map[string]int `json:"pads,omitempty"`

	// These are for a read. Each condition is cut where the row's alias belongs.
	Rows    []string            `json:"rows,omitempty"`
	Columns map[string][]string `json:"columns,omitempty"` // those that a rule may hide
	Lacks   []string            `json:"lacks,omitempty"`   // those that are not synced
	Secret  []string            `json:"secret,omitempty"`  // those that no query may go by
}

// shape is an operation without its values.
type shape struct {
	Verb, Table, Serial string
	Columns             []string
	Keep                []string // as in protocol.Op
	Listed              []string // as in operation
	Snapshot            bool     // its transaction sees nothing that commits after it has begun
}

// hole begins what stands for something that the backend fills in. No client can guess it.
var hole = rand.Text()

// Guard takes shapes as a backend has spelled them. An operation's number is its shape's place among them.
func (p *Policy) Guard(shapes []string, claims query.Values, how Manner) *Guard {
	g := &Guard{Shapes: map[string]Plan{}, Texts: map[string]string{}, Statements: map[string][]Statement{}, Refusals: map[string]*protocol.Error{}}
	relies := &grants{Manner: how, ofBackend: true}
	parsed := make([]*shape, len(shapes))
	for i, key := range shapes {
		if s := new(shape); json.Unmarshal([]byte(key), s) == nil {
			parsed[i] = s
		}
	}
	hasSnapshot := slices.ContainsFunc(parsed, func(s *shape) bool { return s != nil && s.Snapshot })
	relies.Firm = relies.Firm || hasSnapshot
	var written []*row.Table
	for i, key := range shapes {
		if s := parsed[i]; s == nil {
			g.Shapes[key] = Plan{Waits: "the node does not know this kind of operation"}
		} else if t, err := p.tableFor(*s); err != nil {
			g.Shapes[key] = Plan{Waits: err.Error()}
		} else if s.Verb == "read" {
			g.Shapes[key] = p.planRead(t, *s, claims)
		} else if statements, refusal := p.compileShape(i+1, t, *s, claims, relies); refusal != nil {
			g.Refusals[key] = refusal
		} else {
			g.Shapes[key], g.Statements[key] = Plan{Steps: p.steps(g, statements), Pads: padsOf(t, *s)}, statements
			written = append(written, t)
		}
	}
	// The commit may close the cursor of levada.look_back before a look that is left to it.
	if relies.locksBans = hasSnapshot || how.AtCommit && slices.ContainsFunc(relies.relied, relies.looksBack); relies.locksBans {
		g.Locks = relies.lockBans(written)
	}
	var end []Statement
	if how.Compares {
		end = append(end, endRehearsal(how))
	}
	end = relies.appendLastLook(end)
	g.Begin, g.End, g.Statements[""] = p.steps(g, relies.beginning()), p.steps(g, end), end
	return g
}

func padsOf(t *row.Table, s shape) map[string]int {
	pads := map[string]int{}
	for _, name := range s.Columns {
		if width := t.Type(t.Column(name)).ElemWidth; width > 0 {
			pads[name] = width
		}
	}
	return pads
}

// lockBans takes the place of the last look, which sees no revocation from inside a snapshot. A firm write locks the rows that
// grant it, and Postgres fails it if one has changed since the snapshot. These statements keep out what a not exists would find.
func (g *grants) lockBans(written []*row.Table) (locks []string) {
	var tables []*row.Table
	for _, r := range g.relied {
		tables = appendTablesRead(tables, r.rule)
	}
	for _, t := range tables {
		mode := "SHARE"
		if slices.Contains(written, t) { // two that shared the lock would deadlock
			mode = "SHARE ROW EXCLUSIVE"
		}
		locks = append(locks, "LOCK "+tableName(t)+" IN "+mode+" MODE")
	}
	slices.Sort(locks)
	return locks
}

// tableFor fails if the backend's schema and the node's are out of step, or a migration has broken the table's rules.
func (p *Policy) tableFor(s shape) (*row.Table, error) {
	t := p.Schema.Table(s.Table)
	if t == nil {
		return nil, p.Schema.Lacks[s.Table].Explain(fmt.Errorf("no table %q is synced", s.Table))
	}
	for _, column := range s.Columns {
		if s.Verb != "read" && (column == "" || t.Column(column) < 0) {
			return nil, t.Lacks[column].Explain(fmt.Errorf("table %q has no synced column %q", s.Table, column))
		}
	}
	if at := t.Column(s.Serial); s.Serial != "" && (at < 0 || !t.Columns[at].Serial || t.Type(at).Kind != row.Int) {
		return nil, fmt.Errorf("column %q of %q has no sequence", s.Serial, s.Table)
	}
	return t, p.rules.Writes.Migrating(t)
}

func (p *Policy) compileShape(number int, t *row.Table, s shape, claims query.Values, relies *grants) ([]Statement, *protocol.Error) {
	v := slices.Index(verbNames[:], s.Verb)
	if v < 0 {
		return nil, protocol.Errorf(protocol.BadWrite, "the node does not know this kind of operation")
	}
	o := &operation{number: number, verb: verb(v), table: t, asked: protocol.Op{Keep: s.Keep}, relies: relies, blank: true}
	for i, c := range t.Columns {
		if place := slices.Index(s.Columns, c.Name); place >= 0 {
			// The space has a varchar rounded, as if any value might end in one.
			o.columns, o.values = append(o.columns, i), append(o.values, fmt.Appendf(nil, "%s%d ", hole, place))
		}
		if slices.Contains(s.Listed, c.Name) && !o.lacks(i) {
			o.listed = append(o.listed, i)
		}
	}
	if s.Serial != "" {
		o.generated = &generatedID{t.Column(s.Serial), []byte("0")}
	}
	if rejection := cmp.Or(p.permit(o, claims), o.checkKey()); rejection != nil {
		return nil, rejection
	}
	if o.verb == insert && relies.Compares {
		o.read = p.rules.ReadColumns(t, o.columns, claims)
	}
	o.givable, relies.revokes = relies.FailedOp > 0 && p.givable(o), relies.revokes || p.revokes(o)
	statements := o.appendStatements([]Statement{{SQL: p.entrySQL(o.tables(), entry{ofBackend: true}), Op: number, Enters: true}})
	if o.generated != nil {
		statements = append(statements, Statement{SQL: "SELECT" + mark + "levada.real_id('0')::text", Op: number})
	} else if o.verb == upsert {
		statements = append(statements, Statement{SQL: "SELECT" + mark + "(" + notedUpdate + ne + "'')::text", Op: number})
	}
	return statements, nil
}

// steps names statements by their text and the schema, since a prepared statement keeps the types of its arguments.
func (p *Policy) steps(g *Guard, statements []Statement) (steps []Step) {
	for _, s := range statements {
		name := fmt.Sprintf("levada_%.12x", sha256.Sum256(append(p.fingerprint(), s.SQL...)))
		step := append(make(Step, 0, 1+len(s.Args)), name)
		for _, arg := range s.Args {
			step = append(step, stepArgument(arg))
		}
		g.Texts[name], steps = s.SQL, append(steps, step)
	}
	return steps
}

func stepArgument(arg []byte) any {
	rest, isHole := bytes.CutPrefix(arg, []byte(hole))
	if place, isValue := bytes.CutSuffix(rest, []byte(" ")); isHole && isValue {
		n, _ := strconv.Atoi(string(place)) // compileShape has printed it
		return n
	} else if isHole {
		return []string{string(rest)}
	} else if arg == nil {
		return nil
	}
	return string(arg)
}

func fingerprintOf(schema *row.Schema) []byte {
	tables, _ := json.Marshal(schema.Tables) // cannot fail
	sum := sha256.Sum256(fmt.Append(tables, schema.Number))
	return sum[:]
}

// planRead gives the conditions on which the user may read a row, and each of its guarded columns.
func (p *Policy) planRead(t *row.Table, s shape, claims query.Values) Plan {
	spell := func(c *query.Cond) []string {
		b := sqlBuilder{inline: true}
		for _, read := range appendTablesRead(nil, c) { // a policy could hide a ban
			b.add("(SELECT CASE WHEN pg_catalog.row_security_active(", classOf(read), "::oid) THEN levada.expect('row_security') END) IS NULL AND ")
		}
		b.cond(c, subject{table: t, alias: hole})
		return strings.Split("("+string(b.text)+")", hole)
	}
	plan := Plan{Rows: spell(p.rules.Read(t, claims)), Columns: map[string][]string{}}
	for _, name := range s.Columns {
		column := t.Column(name)
		if name == "" || column < 0 {
			plan.Lacks = append(plan.Lacks, name)
			continue
		}
		if t.Columns[column].Guarded {
			plan.Columns[name] = spell(p.rules.ReadFamily(t, column, claims))
		}
		if p.rules.IsSecret(t, column) {
			plan.Secret = append(plan.Secret, name)
		}
	}
	return plan
}
