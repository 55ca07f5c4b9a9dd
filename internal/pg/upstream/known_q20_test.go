//go:build knownbugs

package upstream

import "testing"

func TestRareCharactersHaveTheirPlacesInTheRootOrder(t *testing.T) {
	texts := []string{"a", "\x01a", "A", "ᵃ", "b", "ꞗ", "z", "㐀", "一", "龥"}
	if pairs := outOfOrder(t, texts); pairs != nil {
		t.Errorf("Postgres has these the other way round: %q", pairs)
	}
}
