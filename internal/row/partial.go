package row

import "slices"

// Restriction is one conjunct of a partial index's predicate. It is met by the values in any of its ranges.
type Restriction struct {
	Column int     `json:"column"`
	Ranges []Range `json:"ranges"`
}

// Range is the values between two cells. A nil cell is NULL, which is the largest value, so "is null" is the range from
// nil to nil, and "> 5" the one from 5 to nil with both ends left out.
type Range struct {
	Low      Cell `json:"low"`
	High     Cell `json:"high"`
	NoLow    bool `json:"no_low,omitempty"`    // it starts before every value
	SkipLow  bool `json:"skip_low,omitempty"`  // Low itself is left out
	SkipHigh bool `json:"skip_high,omitempty"` // High itself is left out
}

// Ranges returns the values that pass a test: "=" (with any number of values), "!=", "<", "<=", ">" or ">=" (with one),
// "is null" or "is not null" (with none). It returns nil for any other test.
func Ranges(test string, values ...Cell) []Range { return AppendRanges(nil, test, values...) }

// AppendRanges adds those Ranges to dst.
func AppendRanges(dst []Range, test string, values ...Cell) []Range {
	switch test {
	case "=":
		for _, v := range values {
			dst = append(dst, Range{Low: v, High: v})
		}
	case "!=":
		return AppendRanges(AppendRanges(dst, "<", values...), ">", values...)
	case "<", "<=":
		return append(dst, Range{NoLow: true, High: values[0], SkipHigh: test == "<"})
	case ">", ">=":
		return append(dst, Range{Low: values[0], SkipLow: test == ">", SkipHigh: true})
	case "is null":
		return append(dst, Range{})
	case "is not null":
		return append(dst, Range{NoLow: true, SkipHigh: true})
	}
	return dst
}

// Allows reports whether every value in a range meets the restriction. It may say no where several ranges together would.
func (r Restriction) Allows(t *Type, inner Range) bool {
	return slices.ContainsFunc(r.Ranges, func(outer Range) bool {
		low, high := t.Compare(outer.Low, inner.Low), t.Compare(inner.High, outer.High)
		return (outer.NoLow || !inner.NoLow && (low < 0 || low == 0 && (inner.SkipLow || !outer.SkipLow))) &&
			(high < 0 || high == 0 && (inner.SkipHigh || !outer.SkipHigh))
	})
}

// Has reports whether a row belongs in the index.
func (x *Index) Has(r Row) bool {
	for _, only := range x.Only {
		if c := r.Cell(only.Column); !only.Allows(x.Table.Type(only.Column), Range{Low: c, High: c}) {
			return false
		}
	}
	return true
}
