package cell

import (
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

// A machine need not have these locales, so they are given as the catalog would have them.
func TestLocalesOfTheCLibraryHaveAnOrderOfTheirOwn(t *testing.T) {
	for name, lower := range map[string]row.Fold{
		"en_US.UTF-8": "", "en_US.utf8": "", "English_United States.1252": "", "tr_TR.UTF-8": row.FoldOther,
	} {
		shape := Shape{Name: "text", Base: true, Collated: true,
			Locale: Locale{Provider: providerLibc, Order: name, Letters: name, Encoding: "UTF8"}}
		if got := shape.Resolve(); got.Unmatched != name || got.Lower != lower {
			t.Errorf("%s: the type is %+v", name, got)
		}
	}
}
