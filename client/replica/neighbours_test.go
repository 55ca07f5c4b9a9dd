package replica

import (
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

// A host may read a cursor's bare numbers as doubles.
func TestTheValuesNearALongNumericAreNoDoubles(t *testing.T) {
	numeric := &row.Type{Kind: row.Numeric}
	for _, near := range neighbours(numeric, row.Cell("0."+strings.Repeat("0", 1499)+"1")) {
		if near[0] != '"' && string(near) != "0" {
			t.Errorf("%s is a bare number", near)
		}
	}
}
