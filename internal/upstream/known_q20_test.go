//go:build knownbugs

package upstream

import "testing"

func TestRareCharactersHaveTheirPlacesInTheRootOrder(t *testing.T) {
	texts := []string{"a", "b", "m", "z", "\x01y", "🅰 x", "𝐜old", "ʃ", "ᵯ", "㐀", "一", "龥"}
	if pairs := outOfOrder(t, texts); pairs != nil {
		t.Errorf("Postgres has these the other way round: %q", pairs)
	}
}
