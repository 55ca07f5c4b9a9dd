package reference

import (
	"encoding/json"
	"maps"
	"math"
	"math/big"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/levada-sync/levada/lab/oracle/cases"
)

// This file is docs/expressions.md, for the palettes' values. Postgres checks the rest (TestExpressionsAreAsInPostgres).

// Widened returns a row with a query's computed columns. It is only for reading values.
func (r *Evaluator) Widened(q object, of *cases.Record) *cases.Record {
	computed := cases.Fields(q["computed"])
	if computed == nil {
		return of
	}
	asked := subquery{reflect.ValueOf(computed).UnsafePointer(), of}
	if r.found[asked] == nil {
		wide := &cases.Record{Table: r.TableOf(q), Values: maps.Clone(of.Values)}
		for name, column := range computed {
			value := evaluate(cases.Fields(column)["expr"], of, r.Value(cases.Fields(column)["zone"]))
			if value != nil && wide.Table.Column(name).Type == "numeric" {
				value = trimmed(spell(value))
			}
			wide.Values[name] = value
		}
		r.found[asked] = []*cases.Record{wide}
	}
	return r.found[asked][0]
}

func trimmed(number string) string {
	exact, finite := new(big.Rat).SetString(number)
	if !finite {
		return number
	}
	decimals, _ := exact.FloatPrec()
	return exact.FloatString(decimals)
}

func evaluate(expr any, on *cases.Record, zone any) any {
	words := cases.Items(expr)
	if words == nil {
		return expr
	} else if words[0] == "col" {
		return on.Values[words[1].(string)]
	}
	var args []any
	for _, word := range words[1:] {
		args = append(args, evaluate(word, on, zone))
	}
	switch name := words[0].(string); {
	case name == "coalesce":
		return args[max(slices.IndexFunc(args, func(v any) bool { return v != nil }), 0)]
	case slices.Contains(args, nil):
		return nil
	case slices.Contains(cases.Units, words[0]):
		if on.Table.TypeOf(words[1]).Type != "timestamptz" {
			zone = "UTC"
		}
		return bucket(name, args[0].(string), zone)
	case name == "number" || name == "text" || name == "boolean":
		return jsonAs(name, args[0], args[1:])
	default:
		return arithmetic(name, spell(args[0]), spell(args[1]))
	}
}

func jsonAs(name string, part any, keys []any) any {
	for _, key := range keys {
		part = cases.Fields(part)[key.(string)]
	}
	if number, ok := part.(json.Number); ok && name == "number" {
		return trimmed(number.String())
	} else if _, ok := part.(string); ok && name == "text" {
		return part
	} else if _, ok := part.(bool); ok && name == "boolean" {
		return part
	}
	return nil
}

func bucket(unit, moment string, zone any) any {
	if zone == nil {
		return nil
	}
	at, err := time.Parse(time.RFC3339, moment)
	if err != nil {
		if at, err = time.Parse(time.DateOnly, moment); err != nil {
			return moment // an infinity
		}
	}
	location, err := time.LoadLocation(zone.(string))
	cases.Must(err)
	year, month, day := at.In(location).Date()
	starts := map[string]func(time.Time) bool{
		"day":     func(time.Time) bool { return true },
		"week":    func(t time.Time) bool { return t.Weekday() == time.Monday },
		"month":   func(t time.Time) bool { return t.Day() == 1 },
		"quarter": func(t time.Time) bool { return t.Day() == 1 && t.Month()%3 == 1 },
		"year":    func(t time.Time) bool { return t.YearDay() == 1 },
	}[unit]
	for at = time.Date(year, month, day, 0, 0, 0, 0, time.UTC); !starts(at); {
		at = at.AddDate(0, 0, -1)
	}
	return at.Format(time.DateOnly)
}

func decimalsOf(number string) int {
	_, fraction, _ := strings.Cut(number, ".")
	return len(fraction)
}

// arithmetic takes and gives numbers as Postgres prints them.
func arithmetic(op, a, b string) any {
	x, isFinite := new(big.Rat).SetString(a)
	y, isFiniteToo := new(big.Rat).SetString(b)
	switch {
	case op == "/" && isFiniteToo && y.Sign() == 0:
		return nil
	case op == "round" && !isFinite:
		return a
	case op == "round":
		return x.FloatString(int(y.Num().Int64()))
	case !isFinite || !isFiniteToo:
		m, _ := strconv.ParseFloat(a, 64)
		n, _ := strconv.ParseFloat(b, 64)
		result := map[string]float64{"+": m + n, "-": m - n, "*": m * n, "/": m / n}[op]
		if math.IsNaN(result) {
			return "NaN"
		}
		return map[float64]string{math.Inf(1): "Infinity", math.Inf(-1): "-Infinity", 0: "0"}[result]
	case op == "+":
		return x.Add(x, y).FloatString(max(decimalsOf(a), decimalsOf(b)))
	case op == "-":
		return x.Sub(x, y).FloatString(max(decimalsOf(a), decimalsOf(b)))
	case op == "*":
		return x.Mul(x, y).FloatString(decimalsOf(a) + decimalsOf(b))
	}
	weight, first := firstGroup(x)
	otherWeight, otherFirst := firstGroup(y)
	if first <= otherFirst {
		weight--
	}
	return x.Quo(x, y).FloatString(max(16-4*(weight-otherWeight), decimalsOf(a), decimalsOf(b)))
}

// firstGroup returns the place and the value of the first digit in base 10,000.
func firstGroup(number *big.Rat) (weight int, digit int64) {
	n, base := new(big.Rat).Abs(number), big.NewRat(10_000, 1)
	for ; n.Cmp(base) >= 0; weight++ {
		n.Quo(n, base)
	}
	for ; n.Sign() != 0 && n.Cmp(big.NewRat(1, 1)) < 0; weight-- {
		n.Mul(n, base)
	}
	return weight, new(big.Int).Quo(n.Num(), n.Denom()).Int64()
}
