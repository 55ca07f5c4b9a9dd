// Package sqlgen turns a write's row operations, and the rules that govern them, into the SQL of one transaction.
//
// The statements can all be sent at once: each check ends the transaction if its rule fails, and comes before any
// constraint could tell a stranger about other rows. Values only ever become arguments, and no name depends on the search
// path. The package does no I/O. Any goroutine may use a Policy.
package sqlgen

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/invariants"
	"github.com/levada-sync/levada/protocol"
)

// Policy is a schema as writes have it, and its rules. Writes run in Postgres, so they need not wait for a backfill.
type Policy struct {
	Of     *row.Schema // from which it was made
	Schema *row.Schema // as it will be after its backfills

	rules    *permit.Rules
	lookups  permit.Lookups
	cascades cascades
	active   sync.Map // has each use of a table that was found not to be inert
	entries  sync.Map // the SQL of each entry that has been needed; the rules allow only so many

	fingerprint func() []byte // of the schema
}

// NewPolicy returns the policy of a node's schema.
func NewPolicy(schema *row.Schema) *Policy {
	p := &Policy{Of: schema, Schema: schema.Backfilled()}
	p.fingerprint = sync.OnceValue(func() []byte { return fingerprintOf(p.Schema) })
	p.rules, _ = permit.RulesOf(p.Schema) // the engine tells the operator of any that do not fit
	p.cascades, p.lookups = cascadesOf(p.Schema, p.rules.Writes), p.rules.Writes.Lookups()
	return p
}

// Write is a client's write, and what the ledger needs for its result.
type Write struct {
	*protocol.Write
	Claims query.Values
	Client string
	Origin string // as the ticket has it
	Owner  string // likewise
}

// Statement is SQL with its arguments in text form. Its first cell, if it returns any, is its verdict.
type Statement struct {
	SQL   string
	Args  [][]byte
	Op    int // which of the write's operations it belongs to, from 1; 0 for the ledger's
	Write int // which of the transaction's writes it runs or ends, from 1; otherwise 0

	Early   bool       // it runs the deferred triggers before the commit
	Enters  bool       // it comes from operation.enter
	Guards  bool       // it tests a session or sets its claims, so its failure says nothing of the write
	Relies  bool       // a rule of the write has read other rows by now
	Upserts bool       // it is an upsert's change
	Table   *row.Table // the operation's, if it is its check, its change or a look at that
	Partial bool       // the change goes on in the next statement, so the check's verdict stands

	refusals []*protocol.Error // that its verdict may name
	assumes  *use              // set if it fails with VerdictActive unless that is inert
	inserts  *operation        // set if it is the change of an insert or an upsert, and may make a row
}

// Refusal returns the reason that one of the statement's verdicts stands for, or nil if that names none.
func (s Statement) Refusal(verdict string) *protocol.Error {
	place, ok := strings.CutPrefix(verdict, verdictRefusal)
	if i, err := strconv.ParseUint(place, 10, 16); ok && err == nil && int(i) < len(s.refusals) {
		return s.refusals[i]
	}
	return nil
}

// Verdicts of statements, besides the protocol's codes.
const (
	VerdictOK = "ok"
	// The row that the statement's snapshot shows, or one that granted the write, was gone once its lock was free.
	VerdictRaced = "raced"
	// A BEFORE trigger returned NULL, and left the row without the change.
	VerdictSkipped = "skipped"
	// It skipped an insert beside a row that has its key, and Manner.Compares is not set.
	VerdictUncompared = "uncompared"
	// The rule needs a value that Postgres or a trigger makes, so the row can be checked only after Postgres has accepted it.
	// Until then the user may be anybody, and no error may say more than a failed rule would.
	VerdictUnchecked = "unchecked"
	// Unchecked, but the rule holds on a stand-in for the table. A failure that may be due to other rows is told as a nameless constraint's.
	VerdictLikely = "likely"
	// Forbidden, in the way of an unchecked operation that fails: a trigger has skipped one, or has kept an upsert from
	// meeting its hidden row.
	VerdictBlind = "blind"
	// The rule holds, but a column may not be written. The place of the reason in statement.refusals follows.
	verdictRefusal = "refusal "
)

// ApplicationName is the name under which a node's writes connect.
const ApplicationName = "levada-write"

// mark tells our statements from the app's in pg_stat_statements, which drops a comment that comes first.
const mark = " /* " + ApplicationName + " */ "

// Awaits returns why a write must wait for a later schema, if it must. A rejection would lose it for good.
func (p *Policy) Awaits(ops []protocol.Op) error {
	if _, err := p.rules.Session(nil); err != nil {
		return err
	}
	for _, op := range ops {
		name := op.Table()
		t := p.Schema.TableCalled(name)
		if t == nil {
			if absence := p.Schema.Lacks[name]; absence.Passing {
				return absence.Explain(fmt.Errorf("no table %q is synced", name))
			}
			return nil // it is rejected in any case
		}
		for column := range op.Row {
			if absence := t.Lacks[column]; absence.Passing {
				return absence.Explain(fmt.Errorf("table %q has no synced column %q", name, column))
			}
		}
		if err := p.rules.Writes.Migrating(t); err != nil {
			return err
		}
	}
	return nil
}

// Compile returns the statements of a transaction, or why one of its writes is rejected whatever the database holds. The
// claim opens it, and takes their ids in the ledger. Only Manner.Hopeful allows several writes; those of a client are adjacent.
func (p *Policy) Compile(claim Statement, how Manner, writes ...Write) ([]Statement, *protocol.Error) {
	t := transaction{policy: p, grants: grants{Manner: how}, statements: append(make([]Statement, 0, 4+4*len(writes)), claim)}
	if how.LockWait > 0 {
		t.statements = append(t.statements, Statement{
			SQL: "SELECT" + mark + "pg_catalog.set_config('lock_timeout', $1, true)", Args: [][]byte{fmt.Append(nil, how.LockWait.Milliseconds())},
		})
	}
	t.guardSessions(writes)
	var results []result
	for i, w := range writes {
		ids := temporaryIDs{prefix: strings.Repeat(strconv.Itoa(i)+".", min(i, 1))}
		from := len(t.statements)
		if i == 0 || !sameClaims(w, writes[i-1]) {
			t.statements, t.timed = append(t.statements, how.timed(showClaims(w.Claims, t.entered != nil))), true
		}
		if rejection := t.add(w, &ids); rejection != nil {
			return nil, rejection
		}
		for ; from < len(t.statements); from++ {
			t.statements[from].Write = i + 1
		}
		if len(ids.inserted) > 0 || how.Compares {
			results = append(results, ids.result(w))
		}
	}
	if how.Compares {
		t.statements = append(t.statements, endRehearsal(how))
	}
	if len(results) > 0 {
		t.statements = append(t.statements, report(results))
	}
	statements := t.end()
	if invariants.Enabled {
		mustBeQualified(statements[1:])
	}
	return statements, nil
}

// timed has a SELECT also limit the next statements to what is left until the deadline, if there is one.
func (m Manner) timed(s Statement) Statement {
	if m.Deadline > 0 {
		s.SQL += ", levada.keep_deadline(" + strconv.FormatInt(m.Deadline.Milliseconds(), 10) + ")"
	}
	return s
}

// transaction is what has been compiled so far. To the rules it is one write: each operation is judged in its turn, and
// what they all rely on must hold to the end.
type transaction struct {
	policy     *Policy
	grants     grants
	statements []Statement
	last       *operation
	entered    []*row.Table // nil while the search path is the trusted one
	uses       []use
	traces     []*trace
	followed   int  // so many of those are of operations
	timed      bool // the deadline has been looked at since the last operation

	guarded        bool // there is a session rule
	inSession      bool // its tables are those that were entered last
	sessionInDoubt bool // an operation may have changed one of those
}

func (t *transaction) add(w Write, ids *temporaryIDs) *protocol.Error {
	if len(w.Ops) == 0 && !w.Barrier {
		return protocol.Errorf(protocol.BadWrite, "a write needs ops or a mutator")
	}
	if t.sessionInDoubt {
		t.guardSession(w.Claims)
	}
	var size expansion
	var plainInserts []*operation
	var labels labelChecks
	p, how, types := t.policy, t.grants.Manner, protocol.ValueTypes{}
	if rejection := t.addConditions(w, &size); rejection != nil {
		return rejection
	}
	atStart := t.lookAhead(w)
	for place, op := range w.Ops {
		if op.Expect != "" {
			types.Next(op)
			continue
		}
		number := 1
		if t.last != nil {
			number += t.last.number
		}
		o, rejection := p.parse(number, types.Next(op), &size)
		if rejection == nil {
			rejection = ids.resolve(o)
		}
		if rejection == nil {
			rejection = cmp.Or(p.permit(o, w.Claims), o.checkKey())
		}
		if rejection != nil {
			return rejection
		}
		if o.verb == insert && how.Compares { // only then, since it would wait for the tables of its read rule
			o.read = p.rules.ReadColumns(o.table, o.columns, w.Claims)
		}
		if how.Deadline > 0 && !t.timed {
			t.statements = append(t.statements, how.timed(Statement{SQL: "SELECT" + mark + "NULL", Guards: true}))
		}
		t.timed = false
		o.givable, o.inert = how.FailedOp > 0 && p.givable(o), how.Hopeful
		o.relies, t.grants.revokes = &t.grants, t.grants.revokes || p.revokes(o)
		t.sessionInDoubt = t.sessionInDoubt || t.guarded && (!o.inert || slices.Contains(p.rules.SessionTables(), o.table))
		t.enter(o)
		if u := o.use(); !slices.Contains(t.uses, u) {
			t.uses = append(t.uses, u)
		}
		t.statements = labels.add(o).appendTo(t.statements)
		t.refuseForeignIDs(o, w.Owner, ids.foreignIn(op))
		if !o.inert {
			t.follow(o, w, atStart[place])
		}
		t.statements, t.last = o.appendStatements(t.statements), o
		if o.makesPlainID() {
			plainInserts = append(plainInserts, o)
		}
	}
	t.statements = labels.appendTo(t.statements)
	for _, o := range plainInserts {
		t.statements = append(t.statements, o.statement((*changeBuilder).checkTold))
	}
	return nil
}

// enter readies an operation's tables, unless the last operation has.
func (t *transaction) enter(o *operation) {
	if tables := o.tables(); t.inSession || !slices.Equal(tables, t.entered) || t.last.use() != o.use() || t.last.inert != o.inert {
		t.statements, t.entered, t.inSession = append(t.statements, t.policy.enter(o, tables, t.entered == nil)), tables, false
	}
}

// RejectOp returns a rejection that names an operation by its number, unless that is 0.
func RejectOp(number int, code protocol.Code, format string, args ...any) *protocol.Error {
	if number == 0 {
		return protocol.Errorf(code, format, args...)
	}
	return protocol.Errorf(code, "op %d: %s", number, fmt.Sprintf(format, args...))
}
