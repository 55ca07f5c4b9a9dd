package row

import (
	"math/big"
	"math/bits"
	"slices"

	"github.com/levada-sync/levada/internal/row/decimal"
)

// The results of aggregates reach a client as the rows of a table that Postgres does not have, so patches, digests and
// resuming treat them like any other rows. That table has the id of the ledger, whose own rows no client is ever sent.
// protocol/README.md describes its rows, under "Aggregates".
const (
	AggregateTable = LedgerTable

	AggregateOf     = 0 // the aggregate's name, followed by the cells that join it to its parent row
	AggregateGroup  = 1 // the cells of the grouping columns, if there are any
	AggregateRows   = 2 // how many rows the group has; a group without any is not sent
	AggregateValues = 3 // how many of those are not NULL in the aggregated column
	AggregateValue  = 4 // their sum as a numeric, or the cell of the least or greatest; NULL if there is none
)

// Aggregates describes that table.
var Aggregates = NewSchema([]*Table{newAggregates()}).Tables[AggregateTable]

func newAggregates() *Table {
	blob, count := Type{Kind: Bytes, Name: "bytea"}, Type{Kind: Int, Name: "int8"}
	return &Table{Name: "levada.aggregates", Key: []int{AggregateOf, AggregateGroup}, Columns: []Column{
		{Name: "of", Type: blob}, {Name: "group", Type: blob}, {Name: "rows", Type: count}, {Name: "values", Type: count},
		{Name: "value", Type: blob, Nullable: true},
	}}
}

// SentTable returns the table of the rows that patches send under an id.
func (s *Schema) SentTable(id uint32) *Table {
	if id == AggregateTable {
		return Aggregates
	}
	return s.Tables[id].Sent()
}

// Sum adds up integers or numerics exactly, and can take them away again. The zero Sum is 0. It must not be copied.
type Sum struct {
	// Integers are added in 128 bits, which no table can overflow.
	high int64
	low  uint64
	// The finite numerics are added up apart for each number of decimals, so that one value with 16,383 of them does not
	// make all others that long. The parts are in the order of their scales, and none is empty.
	parts []scaled
	// The others are counted.
	nans, infinities, minusInfinities int
}

// Clone returns a sum that shares nothing with this one.
func (s *Sum) Clone() *Sum {
	out := *s
	out.parts = slices.Clone(s.parts)
	for i, part := range s.parts {
		out.parts[i].digits = new(big.Int).Set(part.digits)
	}
	return &out
}

// scaled is the number digits / 10^scale, which is the sum of so many terms.
type scaled struct {
	digits       *big.Int
	scale, terms int
}

// Add adds a cell of the kind Int or Numeric that is not NULL, or takes it away if sign is -1.
func (s *Sum) Add(kind Kind, c Cell, sign int) {
	switch {
	case kind == Int:
		v, carry := c.Int(), uint64(0)
		if sign > 0 {
			s.low, carry = bits.Add64(s.low, uint64(v), 0)
		} else {
			s.low, carry = bits.Sub64(s.low, uint64(v), 0)
		}
		s.high += int64(sign) * (v>>63 + int64(carry))
	case string(c) == "NaN":
		s.nans += sign
	case string(c) == "Infinity":
		s.infinities += sign
	case string(c) == "-Infinity":
		s.minusInfinities += sign
	default:
		term, scale := decimal.Parse(c).Digits()
		i, found := slices.BinarySearchFunc(s.parts, scale, func(p scaled, scale int) int { return p.scale - scale })
		if !found {
			s.parts = slices.Insert(s.parts, i, scaled{digits: new(big.Int), scale: scale})
		}
		part := &s.parts[i]
		if sign > 0 {
			part.digits.Add(part.digits, term)
		} else {
			part.digits.Sub(part.digits, term)
		}
		if part.terms += sign; part.digits.Sign() == 0 && part.terms == 0 {
			s.parts = slices.Delete(s.parts, i, i+1)
		}
	}
}

// shiftDigits multiplies n by a power of ten.
func shiftDigits(n *big.Int, places int) {
	if places > 0 {
		n.Mul(n, new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(places)), nil))
	}
}

// Parts returns how many different numbers of decimals its terms have.
func (s *Sum) Parts() int { return len(s.parts) }

// Digits is about how long the sum of the numerics is.
func (s *Sum) Digits() (digits int) {
	for _, p := range s.parts {
		digits = max(digits, p.scale, p.digits.BitLen()/3)
	}
	return digits
}

// Size is about the memory that the sum points to.
func (s *Sum) Size() (bytes int) {
	const perPart = 80
	for _, p := range s.parts {
		bytes += perPart + p.digits.BitLen()/8
	}
	return bytes
}

// Numeric returns the sum as a numeric's cell, with no trailing zeros after its point.
func (s *Sum) Numeric() Cell { return decimal.Trim(s.Scaled()) }

// Scaled returns the sum as Postgres spells it, with as many decimals as the longest of its terms. An average depends on those.
func (s *Sum) Scaled() Cell {
	switch {
	case s.nans > 0 || s.infinities > 0 && s.minusInfinities > 0:
		return Cell("NaN")
	case s.infinities > 0:
		return Cell("Infinity")
	case s.minusInfinities > 0:
		return Cell("-Infinity")
	}
	total := big.NewInt(s.high)
	total.Lsh(total, 64).Add(total, new(big.Int).SetUint64(s.low))
	scale := 0
	for _, p := range s.parts {
		shiftDigits(total, p.scale-scale)
		total, scale = total.Add(total, p.digits), p.scale
	}
	return decimal.Scaled(total, scale).Append(nil)
}

// Average divides the sum by a positive count, and rounds as Postgres divides numerics: to at least 16 significant digits,
// and to no fewer decimals than the sum has. The result has no trailing zeros.
func (s *Sum) Average(count int64) Cell {
	return decimal.Trim(decimal.Parse(s.Scaled()).Div(decimal.OfInt(count)).Append(nil))
}
