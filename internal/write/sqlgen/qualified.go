package sqlgen

import (
	"crypto/sha256"
	"regexp"
	"strconv"
	"sync"

	"github.com/levada-sync/levada/internal/row"
)

// A session's search path is TrustedPath. From levada.enter until the commit it is the app's, for the sake of the app's
// triggers. Any role that may create objects in one of those schemas could then put its own function or operator in the way
// of a built-in one, and have it run as Levada's role. So those statements name the schema of every function and operator.
// Postgres gives all operators that are spelled so one precedence, from left to right and above that of IS, NOT and AND.
const (
	TrustedPath = "pg_catalog, pg_temp"

	eq = " OPERATOR(pg_catalog.=) "
	ne = " OPERATOR(pg_catalog.<>) "
)

// builtin names one of Postgres's own operators.
func builtin(symbol string) string { return " OPERATOR(pg_catalog." + symbol + ") " }

// ownOperator names an operator of a type, which for an extension's is in its schema. Give it operands by asOwn.
func ownOperator(t *row.Type, symbol string) string {
	if t.Namespace != "" {
		return " OPERATOR(" + quote(t.Namespace) + "." + symbol + ") "
	}
	return builtin(symbol)
}

// asOwn casts a value to its extension's type. For a domain over that, another role may have made an operator.
func asOwn(t *row.Type, value string) string {
	if t.Namespace != "" {
		return value + "::" + quote(t.Namespace) + "." + quote(t.Name)
	}
	return value
}

// distinct is IS DISTINCT FROM, which has no way to name its operator.
func distinct(a, b string) string {
	return "coalesce(" + a + ne + b + ", (" + a + " IS NULL)" + ne + "(" + b + " IS NULL))"
}

var (
	// needsNoPath matches what only looks like a function or an operator, and those that have their schema.
	needsNoPath = regexp.MustCompile(`E'(\\.|[^'])*'|'[^']*'|(SET|,) ("[^"]*")+ = |"[^"]*"|/\*.*?\*/|OPERATOR\([^)]*\)|` +
		`(\.|SELECT )\*|\b(coalesce|greatest|(pg_catalog|levada)\.\w+)\(`)
	needsPath = regexp.MustCompile(`[a-z_\d]+\(|[-+*/<>=~!@#%^&|?]|\b(LIKE|ILIKE|IN|BETWEEN|DISTINCT|USING)\b`)
)

// unqualified returns the first part of a statement that Postgres would look up in the search path, or "".
func unqualified(sql string) string {
	return needsPath.FindString(needsNoPath.ReplaceAllString(sql, " "))
}

// qualified has the hashes of the statements that have passed. Under the race detector, checking each again would take a
// write a second, which tests with real timeouts do not have. Only builds with invariants fill it.
var qualified sync.Map

func mustBeQualified(statements []Statement) {
	for _, s := range statements {
		hash := sha256.Sum256([]byte(s.SQL))
		if _, passed := qualified.Load(hash); passed {
			continue
		}
		if part := unqualified(s.SQL); part != "" {
			panic("the search path would decide what " + part + " is in " + s.SQL)
		}
		for i := range s.Args { // Postgres would refuse it, which in a hopeful attempt would show only as a slower write
			if !regexp.MustCompile(`\$` + strconv.Itoa(i+1) + `\b`).MatchString(s.SQL) {
				panic("argument " + strconv.Itoa(i+1) + " is not used in " + s.SQL)
			}
		}
		qualified.Store(hash, true)
	}
}
