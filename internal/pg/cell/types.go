package cell

import (
	"cmp"
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/row"
)

// Shape is what the SQL function levada.type_shape returns. A domain has the shape of its base type.
type Shape struct {
	Name       string
	Namespace  string // empty for pg_catalog
	Base, Enum bool
	Labels     []string
	Elem       *Shape
	Parts      []Shape // the fields of a composite type, or the bounds' type of a range

	// These show a change that was undone, or that left the type looking as it did.
	Traces   map[string]string `json:",omitempty"` // for each label, the transaction that last named it
	Numbered int               `json:",omitempty"` // how many fields a composite type has ever had

	Modifier     int  // the typmod, or 0 for none
	WholeSeconds bool `json:",omitempty"` // the typmod is 0 itself

	Collation string // set only if it is nondeterministic
	Collated  bool   // Postgres does not order it by its bytes
	Locale    Locale `json:",omitzero"`
	Lowered   string // for citext, what the database's default collation makes of foldProbe
	capitals         // and which capitals that collation knows
	Printed   string // for money, how the database prints -1234.5

	// OwnOrder says that the configuration chooses the order of this text, whatever Postgres's is.
	OwnOrder bool `json:"-"`
}

// foldProbe has the letters on which Postgres's ways of lowercasing differ, those of Turkish and Lithuanian included.
const foldProbe = "IÉİΑΣ Ì"

// capitals is what the SQL function levada.capitals says of a collation's version of Unicode.
type capitals struct {
	Newer string `json:",omitempty"` // what it makes of newCapitals
	Later string `json:",omitempty"` // each capital that it has from after Unicode 15, followed by its small letter

	Unusual row.Letters `json:",omitempty"` // how it differs from row.UsualLetters
}

// newCapitals has a capital from each version of Unicode that brought any, with the version before that one.
var newCapitals = []struct {
	letter rune
	before string
}{
	{0x0370, "5.0.0"}, {0x0524, "5.1.0"}, {0x0526, "5.2.0"}, {0x10c7, "6.0.0"}, {0x037f, "6.3.0"}, {0xa7b4, "7.0.0"},
	{0xa7ae, "8.0.0"}, {0x1c90, "10.0.0"}, {0xa7ba, "11.0.0"}, {0xa7c7, "12.0.0"}, {0x2c2f, "13.0.0"},
}

// PrintsNames reports whether the type's text has names from the catalog, as that of regclass does. A rename changes
// such text with no change to any row, so it cannot be synced.
func (t Shape) PrintsNames() bool {
	return t.Base && t.Namespace == "" && (strings.HasPrefix(t.Name, "reg") || t.Name == "aclitem") ||
		t.Elem != nil && t.Elem.PrintsNames() || slices.ContainsFunc(t.Parts, Shape.PrintsNames)
}

// ownName returns the name of an enum, a composite type or a range. Nodes and clients know the base types by their names, so
// it marks a name that one of those has.
func (t Shape) ownName() string {
	_, taken := row.BaseKinds[t.Name]
	if taken || slices.Contains([]string{"xml", "tsvector", row.Scalar.Name}, t.Name) || strings.HasPrefix(t.Name, row.AppsType) {
		return row.AppsType + t.Name
	}
	return t.Name
}

// lengthWord is what the typmod of a text or a numeric has besides its numbers.
const lengthWord = 4

func (t Shape) Resolve() row.Type {
	kind, known := row.BaseKinds[t.Name]
	switch {
	case t.Enum:
		return row.Type{Kind: row.Enum, Name: t.ownName(), Labels: t.Labels}
	case t.Elem != nil:
		elem := t.Elem.Resolve()
		if elem.Collation = cmp.Or(elem.Collation, t.Collation); elem.Kind == row.Array { // by way of a domain
			elem = row.Type{Kind: row.Other, Name: elem.Name}
		}
		array := row.Type{Kind: row.Array, Name: t.Name, Elem: &elem}
		if elem.Name == "bpchar" {
			if array.ElemWidth = max(t.Modifier-lengthWord, elem.Width); array.ElemWidth > 0 {
				elem.Fold = ""
			}
		}
		return array
	case !t.Base:
		return row.Type{Kind: row.Other, Name: t.ownName()}
	case t.Name == "money" && t.Printed != "-$1,234.50": // a node could not tell whether a value is spelled as it is printed
		return row.Type{Kind: row.Other, Name: t.Name, Namespace: t.Namespace}
	case !known:
		return row.Type{Kind: row.Other, Name: t.Name, Namespace: t.Namespace, Compares: row.ComparisonsOf(t.Name)}
	}
	resolved := row.Type{Kind: kind, Name: t.Name, Namespace: t.Namespace, Collation: t.Collation, Collated: t.Collated}
	resolved.Lower = t.Locale.lower()
	if kind == row.Text && !t.OwnOrder { // a nondeterministic collation ties texts that Levada tells apart
		resolved.Unmatched = cmp.Or(t.Locale.unmatched(t.Collated), t.Collation)
	}
	switch t.Name {
	case "bpchar":
		if resolved.Width = max(t.Modifier-lengthWord, 0); resolved.Width == 0 {
			resolved.Fold = row.FoldSpaces
		}
	case "citext":
		if resolved.Fold = foldThatGives(t.Lowered); resolved.Fold == "" {
			resolved.Collation = "default"
		} else if resolved.Fold != cmp.Or(resolved.Lower, row.FoldSimple) {
			resolved.Lower = row.FoldOther // its patterns go by the column's collation, and all else by the database's
		}
		resolved.Fold = t.adjust(resolved.Fold)
	}
	if lower := t.Locale.adjust(resolved.IgnoringCase()); resolved.Fold == "" && lower != row.FoldSimple {
		resolved.Lower = lower
	}
	return resolved
}

// foldThatGives returns the way of lowercasing that makes this text of foldProbe, if we have it.
func foldThatGives(lowered string) row.Fold {
	for _, fold := range []row.Fold{row.FoldASCII, row.FoldSimple, row.FoldFull} {
		if string(fold.Apply(row.Cell(foldProbe))) == lowered {
			return fold
		}
	}
	return ""
}

// adjust returns a Fold as it is in the collation's version of Unicode.
func (c capitals) adjust(fold row.Fold) row.Fold {
	if fold != row.FoldSimple && fold != row.FoldFull {
		return fold
	}
	for _, capital := range newCapitals {
		if strings.ContainsRune(c.Newer, capital.letter) {
			return fold.AsOf(capital.before).WithLetters(c.Unusual)
		}
	}
	return fold.With(c.Later).WithLetters(c.Unusual)
}
