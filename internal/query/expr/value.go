package expr

import (
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/row/decimal"
	"github.com/levada-sync/levada/internal/row/zone"
)

// formula implements row.Formula.
type formula struct {
	root *part
	zone *zone.Rules
}

// Value gives a numeric without trailing zeros, so that equal values have equal cells.
func (f formula) Value(r row.Row, from []int) row.Cell {
	e := evaluation{r, from, f.zone}
	if f.root.of.Kind != row.Numeric {
		return e.cell(f.root)
	} else if n, ok := e.number(f.root); ok {
		return decimal.Trim(n.Append(make([]byte, 0, 16)))
	}
	return nil
}

// evaluation is of one row.
type evaluation struct {
	row  row.Row
	from []int
	zone *zone.Rules
}

// cell takes any part but arithmetic, or a coalesce of numerics.
func (e *evaluation) cell(p *part) row.Cell {
	switch p.op {
	case column:
		return e.row.Cell(e.from[p.from])
	case constant:
		return p.constant
	case bucket:
		return e.bucket(string(p.constant), &p.args[0].of, e.cell(p.args[0]))
	case inJSON:
		return scalarAs(p.of.Kind, e.cell(p.args[0]).At(p.path).Scalar())
	}
	for _, arg := range p.args {
		if c := e.cell(arg); c != nil {
			return c
		}
	}
	return nil
}

// scalarAs returns NULL for a JSON value of another type.
func scalarAs(kind row.Kind, scalar row.Cell) row.Cell {
	switch t, value := row.Unwrap(scalar); {
	case t != nil && t.Kind == kind:
		return value
	case kind == row.Bool && string(scalar) == "true":
		return row.Cell{1}
	case kind == row.Bool && string(scalar) == "false":
		return row.Cell{0}
	}
	return nil
}

// number takes a part that is an integer or a numeric, and reports false for NULL.
func (e *evaluation) number(p *part) (n decimal.Number, ok bool) {
	switch {
	case p.op == round:
		n, ok = e.number(p.args[0])
		return n.Round(int(p.constant.Int())), ok
	case p.op >= add && p.op <= divide:
		return e.arithmetic(p)
	case p.op == coalesce:
		for i := 0; i < len(p.args) && !ok; i++ {
			n, ok = e.number(p.args[i])
		}
		return n, ok
	}
	switch c := e.cell(p); {
	case c == nil || len(c) > MaxDigits:
		return n, false
	case p.of.Kind == row.Int:
		return decimal.OfInt(c.Int()), true
	default:
		return decimal.Parse(c), true
	}
}

func (e *evaluation) arithmetic(p *part) (_ decimal.Number, ok bool) {
	a, hasA := e.number(p.args[0])
	b, hasB := e.number(p.args[1])
	switch {
	case !hasA || !hasB || p.op == divide && b.IsZero():
		return a, false
	case p.op == add:
		return a.Add(b), true
	case p.op == subtract:
		return a.Sub(b), true
	case p.op == multiply:
		return a.Mul(b), true
	}
	return a.Div(b), true
}

const secondsPerDay = 24 * 60 * 60

// The years 1 and 10000 start on these days. Postgres can fail to find a bucket near the ends of its own range.
const firstDay, endDay = -730_119, 2_921_940

// bucket returns the first day of the unit of time that has a date or a timestamp.
func (e *evaluation) bucket(unit string, of *row.Type, c row.Cell) row.Cell {
	if c == nil || of.Name == "timestamptz" && e.zone == nil {
		return nil
	} else if c.Int() == row.Infinity || c.Int() == row.MinusInfinity {
		return c
	}
	day, second := c.Int(), floorDiv(c.Int(), 1e6)
	if of.Kind == row.Timestamp {
		day = floorDiv(second, secondsPerDay)
	}
	if day < firstDay || day >= endDay {
		return nil
	} else if of.Name == "timestamptz" {
		day = floorDiv(second+e.zone.Offset(second), secondsPerDay)
	}
	first, _ := bucketOf(unit, day)
	return row.AppendInt(nil, first)
}

// bucketOf returns the first day of the unit of time that has a day, and a day of the unit after that.
func bucketOf(unit string, day int64) (first, later int64) {
	const aMonday = 2
	switch unit {
	case "day":
		return day, day + 1
	case "week":
		first = aMonday + 7*floorDiv(day-aMonday, 7)
		return first, first + 7
	}
	year, month, _ := time.Unix(zone.Epoch+day*secondsPerDay, 0).UTC().Date()
	days := int64(31)
	if unit == "quarter" {
		month, days = month-(month-1)%3, 92
	} else if unit == "year" {
		month, days = time.January, 366
	}
	first = (time.Date(year, month, 1, 0, 0, 0, 0, time.UTC).Unix() - zone.Epoch) / secondsPerDay
	return first, first + days
}

// Near implements row.Formula. No zone is a whole day from UTC, so a moment can only be in the bucket before or the one
// after.
func (f formula) Near(value row.Cell) (cells []row.Cell) {
	day := value.Int()
	if day < firstDay-400 || day > endDay+400 { // no bucket is that far out, in any zone
		return []row.Cell{value}
	}
	days := []int64{day}
	f.root.has(func(p *part) bool {
		if !p.takesZone() {
			return false
		}
		unit := string(p.constant)
		first, later := bucketOf(unit, day)
		next, _ := bucketOf(unit, later)
		if _, most := f.zone.Offsets((day-1)*secondsPerDay, day*secondsPerDay); most > 0 {
			first, _ = bucketOf(unit, day-1)
		}
		if least, _ := f.zone.Offsets(next*secondsPerDay, (next+1)*secondsPerDay); least < 0 {
			days = append(days, next)
		}
		days = append(days, first)
		return false
	})
	slices.Sort(days)
	for _, day := range slices.Compact(days) {
		cells = append(cells, row.AppendInt(nil, day))
	}
	return cells
}

func floorDiv(a, b int64) int64 {
	if a%b < 0 {
		return a/b - 1
	}
	return a / b
}
