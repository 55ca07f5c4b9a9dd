package row

import (
	"bytes"
	"strings"
	"testing"
)

func TestTheBoundsOfAPartIncludeEveryPartThatPassesAndNoneOfAnotherType(t *testing.T) {
	long := `"` + strings.Repeat("é", 30)
	huge, tiny := "1"+strings.Repeat("0", 400), "0."+strings.Repeat("0", 400)+"1"
	ascending := [][]string{
		{"-" + huge, "-1.5", "-1", "-" + tiny, "0", tiny, "0.5", "1", "1.00000000000000001", "2", "10", huge, huge + "0"},
		{`""`, `"1"`, `"A"`, `"a"`, `"ab"`, long + `"`, long + `a"`, long + `b"`, `"日"`},
		{"true", "null", "[1]", `{"b": 1}`},
	}
	by := Sort{Path: NewPath([]string{"a", ""})}
	cell := func(part string) Cell { return Cell(`{"a": {"": ` + part + `}}`) }
	for kind, bounds := range ascending[:2] {
		for i, bound := range bounds {
			for _, atMost := range []bool{false, true} {
				low, high := PartBounds(Cell(bound).At(nil).Scalar(), atMost)
				for otherKind, parts := range ascending {
					for j, part := range parts {
						key := by.AppendKey(nil, nil, cell(part))
						within := bytes.Compare(key, low) >= 0 && (bytes.Compare(key, high) < 0 || bytes.HasPrefix(key, high))
						passes := kind == otherKind && (i == j || atMost == (j < i))
						if far := kind != otherKind || max(i-j, j-i) > 2; within != passes && (passes || far) {
							t.Errorf("%.50s is within the bounds of %.50s (at most: %t): %t", part, bound, atMost, within)
						}
						if new(Type{Kind: JSON}).SortKeyLen(append(key, 1), false) != len(key) {
							t.Errorf("the key %q has no clear end", key)
						}
					}
				}
			}
		}
	}
}
