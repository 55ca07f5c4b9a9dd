package write

import (
	"errors"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/write/ledger"
	"github.com/levada-sync/levada/internal/write/sqlgen"
	"github.com/levada-sync/levada/protocol"
)

// outcome is what one attempt at a write came to. At most one field is set; with none, the write was saved.
type outcome struct {
	retry     error           // nothing is known, or it may go differently next time
	rejection *protocol.Error // it was rolled back, and would be again
	ledger    string          // the id was not claimed, and this is the ledger's verdict

	mayLackTable bool // goes with a rejection that may be for want of a table
}

func forbidden(number int) *protocol.Error {
	return sqlgen.RejectOp(number, protocol.Forbidden, "the table's write rule does not allow it")
}

// judge reads the result of a write's statements.
func judge(statements []sqlgen.Statement, r result) outcome {
	var failure *pgconn.PgError
	if r.err == nil {
		return outcome{}
	}
	if r.overran {
		return outcome{retry: ownFailure{error: r.err, told: "took too long in Postgres"}}
	}
	if r.failed < 0 || !errors.As(r.err, &failure) || transient(failure) {
		if failure != nil && r.failed > 0 && suspicious(failure) {
			told := "failed in Postgres (SQLSTATE " + failure.Code + "); its log says why"
			return outcome{retry: ownFailure{error: r.err, told: told, anybodys: true}}
		}
		return outcome{retry: r.err}
	}
	verdict := raisedVerdict(r.err)
	if r.failed == 0 {
		if verdict == "" {
			return outcome{retry: r.err} // the ledger's own trouble is never the write's fault
		}
		if verdict == string(protocol.Restored) {
			return outcome{rejection: ledger.ErrRestored}
		} else if verdict == ledger.VerdictHeld {
			return outcome{rejection: ledger.ErrHeld}
		}
		return outcome{ledger: verdict}
	}
	if why := passingVerdicts[verdict]; why != nil {
		return outcome{retry: why}
	}
	if verdict == sqlgen.VerdictNoSession {
		return outcome{retry: errNoSession}
	} else if r.failed < len(statements) && statements[r.failed].Guards {
		return outcome{retry: r.err}
	}
	op := 0 // a deferred constraint fails at the commit, which belongs to no operation
	if r.failed < len(statements) {
		op = statements[r.failed].Op
		if statements[r.failed].Enters && failure.Code == "42501" {
			return outcome{retry: errNotOwner}
		}
		if why := statements[r.failed].Refusal(verdict); why != nil {
			return outcome{rejection: why}
		}
	}
	switch {
	case r.verdict == sqlgen.VerdictLikely && !(r.failed < len(statements) && failsByItself(failure, statements[r.failed].Table)):
		return outcome{rejection: sqlgen.RejectOp(op, protocol.Constraint, "a constraint or a trigger refused it")}
	case verdict == string(protocol.Forbidden), verdict == sqlgen.VerdictBlind, r.verdict == sqlgen.VerdictUnchecked:
		return outcome{rejection: forbidden(op)}
	case r.hidden && collides(r.err) && !nested(failure): // where ON CONFLICT would have met that row
		return outcome{rejection: forbidden(op)}
	case verdict == sqlgen.VerdictSkipped:
		return outcome{rejection: sqlgen.RejectOp(op, protocol.Constraint, "a trigger skipped it")}
	case verdict == sqlgen.VerdictTooLarge:
		return outcome{rejection: sqlgen.TooLarge(op)}
	case verdict == string(protocol.NotFound):
		return outcome{rejection: sqlgen.RejectOp(op, protocol.NotFound, "there is no such row")}
	}
	return outcome{rejection: explain(op, failure)}
}

// failsByItself reports whether a row of a table has failed a CHECK or a NOT NULL, which Postgres tests before it looks at other rows.
func failsByItself(failure *pgconn.PgError, t *row.Table) bool {
	return t != nil && failure.Routine == "ExecConstraints" && !nested(failure) &&
		strings.TrimPrefix(failure.SchemaName+"."+failure.TableName, "public.") == t.Name
}

// unchecked reports whether the user may be a stranger to the operation that ran last.
func (r result) unchecked() bool {
	return r.verdict == sqlgen.VerdictUnchecked || r.verdict == sqlgen.VerdictLikely
}

// raisedVerdict returns the verdict for which levada.expect has ended a transaction, or "".
func raisedVerdict(err error) string {
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && failure.Code == verdictState {
		return strings.TrimPrefix(failure.Message, "levada: ")
	}
	return ""
}

// mayMissPartition reports whether a statement may have failed only for lack of a partition. One that waits for ATTACH PARTITION
// goes on with the partitions from before it, and so misses the rows that were moved there. The next attempt has them.
func mayMissPartition(failed sqlgen.Statement, r result) bool {
	switch protocol.Code(raisedVerdict(r.err)) {
	case protocol.NotFound:
		return true
	case protocol.Forbidden:
		return failed.Relies
	}
	failure, ok := errors.AsType[*pgconn.PgError](r.err)
	return ok && failure.Routine == "ExecPartitionCheckEmitError" && !r.unchecked()
}

// transient reports whether an error may say more about the moment than about the write.
// packages/server/src/failure.ts judges a mutator's errors in the same way as this function and the next.
func transient(failure *pgconn.PgError) bool {
	if strings.HasPrefix(failure.Message, "invalid memory alloc request size") {
		return false // a value that would take over 1 GB, which Postgres reports as an internal error
	}
	if usesOwnTable(failure) || unreadable(failure) {
		return false
	}
	switch class(failure) {
	case "08", "26", "40", "53", "57", "58", "72", "F0", "XX":
		return failure.Code != "08P01" && failure.Code != "40002" || failure.SeverityUnlocalized != "ERROR"
	}
	return slices.Contains([]string{"25006", "42P05", "55006", "55P03"}, failure.Code) || keyless(failure) ||
		failure.SeverityUnlocalized != "ERROR"
}

// usesOwnTable reports whether the write's own session was using a table that its trigger truncates or alters.
func usesOwnTable(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && failure.Routine == "CheckTableNotInUse"
}

// inArgument matches the context that Postgres gives an error while it reads an argument, in any language.
var inArgument = regexp.MustCompile(`\$\d+ = '\.\.\.'$`)

// unreadable reports whether a type has refused the text of a value. An extension may give that any code, and most often that
// of an internal error. The same step can also fail for a lock, a limit, a library that does not load, or a dropped type.
func unreadable(failure *pgconn.PgError) bool {
	passing := slices.Contains([]string{"40", "53", "57"}, class(failure)) || failure.Code == "55P03" ||
		failure.File == "dfmgr.c" || strings.HasPrefix(failure.Message, "cache lookup failed")
	return failure.SeverityUnlocalized == "ERROR" && inArgument.MatchString(failure.Where) && !passing
}

// suspicious reports whether a transient error of one of the write's own statements is its fault, if it keeps coming.
// That holds for what the app's triggers raise, but never for a lock. The claim has just shown that the server takes writes.
func suspicious(failure *pgconn.PgError) bool {
	if failure.SeverityUnlocalized != "ERROR" || failure.Code == "55P03" || failure.Code == "40P01" {
		return false
	}
	return raised(failure) || keyless(failure) && nested(failure) ||
		slices.Contains([]string{"25006", "26000", "42P05", "53200", "53400", "55006", "XX000"}, failure.Code)
}

// raised reports whether an error comes from PL/pgSQL's RAISE, which may give it any code.
func raised(failure *pgconn.PgError) bool { return failure.Routine == "exec_stmt_raise" }

// raisedByApp reports whether the app's own code has refused a write. That leaves no row to judge but the given one.
func raisedByApp(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && raised(failure) && failure.Code != verdictState
}

// repeatableState returns an error's SQLSTATE, or "" for a collision: even on a stand-in, that tells of a stored row.
func repeatableState(err error) string {
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && !collides(err) {
		return failure.Code
	}
	return ""
}

func timedOut(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && failure.Code == "57014"
}

// lacksPrivilege reports whether Postgres has denied the write's own statement, which it does whatever the rows are.
func lacksPrivilege(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && failure.Code == "42501" && !nested(failure)
}

// nested reports whether an error comes from a trigger or a cascade, and not from the write's own statement.
func nested(failure *pgconn.PgError) bool { return failure.Where != "" }

// keyless reports whether Postgres missed a table's key, as it does while a migration replaces that key.
func keyless(failure *pgconn.PgError) bool {
	return failure.Code == "55000" && failure.Routine == "CheckCmdReplicaIdentity" ||
		failure.Code == "42P10" && failure.Routine == "infer_arbiter_indexes" && !nested(failure)
}

// misfits reports whether an error may come from a statement that was made for the schema before a migration.
// Any may, unless a rule, a constraint or a trigger has judged the write.
func misfits(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && failure.Code != verdictState && class(failure) != "23" && !raised(failure)
}

// missesName reports whether Postgres did not find a table, a schema, or a type or function that is dropped with those.
func missesName(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && slices.Contains([]string{"42P01", "3F000", "42704", "42883"}, failure.Code)
}

// collides reports whether an upsert that passed its check may have failed for a row that came meanwhile. That row can
// have its unique values, or be judged in a snapshot which lacks the rows that were committed with it.
func collides(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && (failure.Code == "23505" || failure.Code == "23P01" || failure.Code == verdictState)
}

func class(failure *pgconn.PgError) string { return failure.Code[:min(2, len(failure.Code))] }

// explain uses only names from the schema. Postgres's own text can quote any row, and so can a trigger's.
func explain(op int, failure *pgconn.PgError) *protocol.Error {
	switch {
	case failure.Code == "23502" && failure.ColumnName != "":
		return sqlgen.RejectOp(op, protocol.Constraint, "column %q needs a value", failure.ColumnName)
	case class(failure) == "23" && failure.ConstraintName != "":
		return sqlgen.RejectOp(op, protocol.Constraint, "it violates the constraint %q", failure.ConstraintName)
	case failure.Code == "42501":
		return sqlgen.RejectOp(op, protocol.Forbidden, "Postgres does not let Levada's role do it: see GRANT and row security")
	case failure.Code == "428C9":
		return sqlgen.RejectOp(op, protocol.BadWrite, "a generated column cannot be written")
	case unreadable(failure) && class(failure) != "23" && !raised(failure):
		return sqlgen.RejectOp(op, protocol.BadWrite, "a value does not fit its column (SQLSTATE %s)", failure.Code)
	}
	switch class(failure) {
	case "22", "54":
		return sqlgen.RejectOp(op, protocol.BadWrite, "a value does not fit its column (SQLSTATE %s)", failure.Code)
	case "0A", "3F", "42":
		return sqlgen.RejectOp(op, protocol.BadWrite, "Postgres cannot run it (SQLSTATE %s); its log says why", failure.Code)
	}
	return sqlgen.RejectOp(op, protocol.Constraint, "a constraint or a trigger refused it (SQLSTATE %s)", failure.Code)
}

var errLapsed = errors.New("another commit took away its right while it was under way")

var errNotOwner = errors.New("a table that the write or its rule needs is denied to Levada's role: " +
	"GRANT the table's owner to that role")

// passingVerdicts are those that make a write wait and run again, with the reason that the operator is told.
var passingVerdicts = map[string]error{
	sqlgen.VerdictRaced:  errors.New("another commit took away its row or one that its rule read, and may have inserted another"),
	sqlgen.VerdictLapsed: errLapsed,
	sqlgen.VerdictClosed: errors.New("its delete cascades into a table that a migration has closed to writes for now"),
	"retyped":            errors.New("a migration has changed a column's type, and this node has yet to hear of it"),
	"relabelled":         errors.New("a migration has changed an enum's labels, and this node has yet to hear of it"),
	"renamed":            errors.New("a migration has given a column's name to another, and this node has yet to hear of it"),
	"not_owner":          errNotOwner,
	"row_security": errors.New("row-level security would hide rows from a write or its rule: " +
		"give Levada's role BYPASSRLS, and let the rules hide them"),
}

// refusesForm reports whether Postgres would not run one of the write's own statements in the form that it has.
func refusesForm(r result) bool {
	failure, ok := errors.AsType[*pgconn.PgError](r.err)
	if !ok || nested(failure) {
		return false
	}
	// The second error comes only if no row has the key, which a further attempt would tell a stranger.
	return failure.Code == "0A000" && failure.Routine == "RewriteQuery" ||
		failure.Code == "55000" && failure.Routine == "ExecCheckIndexConstraints" && !r.unchecked()
}

// untranslatable reports whether Postgres refused a text because the database's encoding lacks one of its characters.
func untranslatable(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && (class(failure) == "22" || class(failure) == "0A")
}

func toASCII(r rune) rune {
	switch {
	case r <= unicode.MaxASCII:
		return r
	case r == '‘', r == '’':
		return '\''
	case r == '“', r == '”':
		return '"'
	}
	return '?'
}
