package row

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/levada-sync/levada/internal/row/collate"
)

func lowerASCII(b byte) byte {
	if 'A' <= b && b <= 'Z' {
		return b + 'a' - 'A'
	}
	return b
}

// compare orders two texts by their bytes in lower case. It allocates nothing if they differ before any non-ASCII byte.
func (f Fold) compare(a, b Cell) int {
	if f == FoldSpaces {
		return bytes.Compare(f.Apply(a), f.Apply(b))
	}
	for i := range min(len(a), len(b)) {
		if a[i]|b[i] >= utf8.RuneSelf {
			return bytes.Compare(f.Apply(a), f.Apply(b)) // from the start, since a sigma depends on what precedes it
		}
		if order := cmp.Compare(lowerASCII(a[i]), lowerASCII(b[i])); order != 0 {
			return order
		}
	}
	return cmp.Compare(len(a), len(b))
}

// Canonical reports whether equal values of the type have equal cells. That is not so for 0 and -0, for 1.0 and 1.00,
// for "Ann" and "ann" as citext, or for the intervals "1 day" and "24:00:00". Cells of those types must be compared by
// Equal or Compare, or by their sort keys.
func (t *Type) Canonical() bool {
	return t.Kind != Float && t.Kind != Numeric && t.Fold == "" && t.Compares != ByOrder
}

// CompareCost estimates the work of comparing two cells, in comparisons of small ones, beyond the first.
func (t *Type) CompareCost(a, b Cell) int {
	switch {
	case t.Fold != "":
		return (len(a) + len(b)) / 2
	case t.Collated:
		return max(len(a)+len(b)-128, 0) / 2
	case t.Compares == ByOrder:
		return intervalCost
	case t.Canonical():
		return min(len(a), len(b)) / 128
	}
	return (len(a) + len(b)) / 8
}

// ForLike returns the text that Postgres matches a pattern against: citext in lower case, and char(n) with its padding.
// The pattern must be lowercased by the type's Fold too.
func (t *Type) ForLike(c Cell) Cell {
	if t.Width > 0 {
		return append(slices.Clip(c), bytes.Repeat([]byte{' '}, max(t.Width-utf8.RuneCount(c), 0))...)
	}
	return t.Fold.Apply(c)
}

// IgnoringCase returns how ilike lowercases the text and the pattern.
func (t *Type) IgnoringCase() Fold { return cmp.Or(t.Fold, t.Lower, FoldSimple) }

// AppsType comes before the Name of a type of the app's that would otherwise be taken for a built-in one.
const AppsType = "app."

// CatalogName returns the type's name in Postgres.
func (t *Type) CatalogName() string { return strings.TrimPrefix(t.Name, AppsType) }

// Padded reports whether the type is a char(n), whose cells leave out the spaces that Postgres pads it with.
func (t *Type) Padded() bool { return t.Name == "bpchar" && t.Fold != FoldSpaces }

// PlainText reports whether the type is text that a pattern matches byte for byte.
func (t *Type) PlainText() bool { return t.Kind == Text && t.Fold == "" && t.Name != "bpchar" }

// PrefixRange returns two cells of a PlainText type such that all which start with the prefix are at least low, and
// less than high. High may not be UTF-8.
func (t *Type) PrefixRange(prefix Cell) (low, high Cell) {
	if t.Collated {
		low, high = collate.Range(prefix)
		return append(Cell{}, low...), high // an empty text is not NULL
	}
	high = slices.Clone(prefix)
	high[len(high)-1]++ // no byte of UTF-8 is 0xff
	return prefix, high
}

// The checks below return why a use of a column is refused, as the end of a sentence that starts with its name. What
// they allow gives the answer that Postgres gives, unless the configuration has asked for another order of text.

// CheckOrder is for ordering by a column, and for its min and max.
func (t *Type) CheckOrder() error {
	if t.Unmatched != "" {
		return fmt.Errorf(`is ordered by the locale %q, which Levada cannot reproduce: to sort it in Levada's own order `+
			`(apple, Banana, Éclair), set "text_order": "levada" in the configuration; to sort it by its bytes, list it `+
			`under its table's "byte_order"`, t.Unmatched)
	}
	return t.CheckGroup()
}

// CheckGroup is for grouping by a column. SQL gives groups in no certain order, so any order of text will do.
func (t *Type) CheckGroup() error {
	if t.Compares == ByEquality {
		return fmt.Errorf("is of type %s, which can be tested for equality but has no order in Levada", t.Name)
	} else if !t.Ordered() || t.Kind == Other && t.Compares == "" {
		return fmt.Errorf("is of type %s, which cannot be compared", t.Name)
	}
	return nil
}

// CheckEquality is for =, != and in.
func (t *Type) CheckEquality() error {
	if t.Collation != "" {
		return fmt.Errorf("is compared by the collation %q, whose equality Levada cannot reproduce: "+
			"use a deterministic collation and, to ignore case, citext or a column that holds lower(...)", t.Collation)
	} else if t.Compares == ByEquality {
		return nil
	}
	return t.CheckGroup()
}

// CheckRange is for <, <=, > and >=.
func (t *Type) CheckRange() error { return cmp.Or(t.CheckEquality(), t.CheckOrder()) }

// ErrOrderInRule refuses a rule that would mean one thing on a node, which judges reads, and another in Postgres, which
// judges writes.
var ErrOrderInRule = errors.New(`is text that Levada and Postgres put in different orders, so a rule cannot test it ` +
	`with <, <=, >, >= or a cursor: use =, in or like; or, to compare its bytes, list it under its table's "byte_order"`)

// CheckRangeInRule is CheckRange for a rule.
func (t *Type) CheckRangeInRule() error {
	if t.Collated {
		return cmp.Or(t.CheckEquality(), ErrOrderInRule)
	}
	return t.CheckRange()
}

// CheckLike is for like and ilike. The second must pass CheckIgnoringCase too.
func (t *Type) CheckLike() error {
	switch {
	case t.Kind != Text:
		return fmt.Errorf("is of type %s, and a pattern needs a text column", t.Name)
	case t.Name == "bpchar" && t.Width == 0:
		return fmt.Errorf("is a %s with no length, which cannot be tested by a pattern: make it text", t.Name)
	case t.Fold != "": // every pattern of citext ignores case
		return cmp.Or(t.CheckEquality(), t.CheckIgnoringCase())
	}
	return t.CheckEquality()
}

// CheckIgnoringCase is for ilike, on text or on a part of a jsonb value.
func (t *Type) CheckIgnoringCase() error {
	if t.Lower == FoldOther {
		return errors.New("is lowercased by its collation in a way that Levada cannot reproduce: " +
			"keep lower(...) in a generated column of the type text, and test that with like")
	}
	return nil
}

// CheckElements is for contains and overlaps.
func (t *Type) CheckElements() error {
	if t.Kind == Array {
		return t.Elem.CheckEquality()
	} else if t.Name != "jsonb" {
		return fmt.Errorf("is of type %s, and only an array or a jsonb value has elements", t.Name)
	}
	return nil
}

// CheckJoin is for joining a column to one of another type. Both must have passed CheckEquality.
func (t *Type) CheckJoin(other *Type) error {
	pair := func(a, b string) bool { return t.Name == a && other.Name == b || t.Name == b && other.Name == a }
	switch {
	case pair("bpchar", "varchar"):
		return fmt.Errorf("(%s) cannot be joined to a column of type %s, since Postgres would ignore the trailing "+
			"spaces of the varchar: give both columns one type", t.Name, other.Name)
	case (t.Fold == FoldSpaces) != (other.Fold == FoldSpaces):
		return fmt.Errorf("(%s) cannot be joined to a column of type %s, since only one of them is a bpchar with no "+
			"length: give both columns one type", t.Name, other.Name)
	case t.Fold != other.Fold:
		return fmt.Errorf("(%s) cannot be joined to a column of type %s, since only one of them ignores case: "+
			"give both columns one type", t.Name, other.Name)
	case !t.ComparesAs(other):
		return fmt.Errorf("(%s) cannot be joined to a column of type %s", t.Name, other.Name)
	}
	return nil
}

// CheckComparison is for comparing a column with another of the same row, each of which has passed the check for that test.
func (t *Type) CheckComparison(other *Type, ordered bool) error {
	isExact := func(t *Type) bool { return t.Kind == Int || t.Kind == Numeric }
	isMoment := func(t *Type) bool { return t.Kind == Date || t.Kind == Timestamp }
	switch {
	case isExact(t) && isExact(other):
	case isMoment(t) && isMoment(other) && t.Name != other.Name && (t.Name == "timestamptz" || other.Name == "timestamptz"):
		return fmt.Errorf("their types are %s and %s, for which Postgres's answer depends on the session's time zone", t.Name, other.Name)
	case t.CheckJoin(other) != nil, t.Kind == Enum && t.Name != other.Name:
		return fmt.Errorf("their types are %s and %s: give both one type", t.Name, other.Name)
	case ordered && t.Collated != other.Collated:
		return errors.New(`only one of them is in the order of its bytes: give both one collation, and list both or neither under "byte_order"`)
	}
	return nil
}

// ComparesAs reports whether cells of the two types can be compared with each other, by either type's methods. The two
// agree on what is equal. They agree on the order, and on sort keys, only if both or neither are Collated.
func (t *Type) ComparesAs(other *Type) bool {
	return t.Kind == other.Kind && t.Fold == other.Fold && slices.Equal(t.Labels, other.Labels) &&
		(t.Kind != Other || t.Name == other.Name)
}
