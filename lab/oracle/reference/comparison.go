package reference

import (
	"cmp"
	"math/big"

	"github.com/levada-sync/levada/lab/oracle/cases"
)

// compareColumns judges a test of one column against another.
func compareColumns(on *cases.Record, name, op, other string) truth {
	left, right, a, b := on.Table.Column(name), on.Table.Column(other), on.Values[name], on.Values[other]
	switch {
	case op == "is not":
		return -compareColumns(on, name, "is", other)
	case op == "is" && (a == nil || b == nil):
		return truthOf(a == nil && b == nil)
	case a == nil || b == nil:
		return unknown
	case right.Computed:
		return meets(op, right.Compare(a, b))
	case left.Palette() == right.Palette():
		return meets(op, left.Compare(a, b))
	}
	// One is an integer, and the other a numeric.
	beyond := map[string]int{"-Infinity": -1, "NaN": 1}
	if order := cmp.Compare(beyond[spell(a)], beyond[spell(b)]); order != 0 {
		return meets(op, order)
	}
	x, _ := new(big.Rat).SetString(spell(a))
	y, _ := new(big.Rat).SetString(spell(b))
	return meets(op, x.Cmp(y))
}
