package trigram

import (
	"slices"
	"testing"
	"unicode"

	"github.com/levada-sync/levada/internal/row"
)

func TestATextHasTheHashesOfItsFragmentsInAnyCase(t *testing.T) {
	for _, c := range []struct {
		text, fragment string
		hashes         int
	}{
		{"The app CRASHES", "Crash", 3},
		{"ab", "ab", 0},
		{"", "", 0},
		{"ÉCOLE", "éc", 1},
		{"300 \u212Aelvin", "kel", 1}, // the Kelvin sign has three bytes, and its lower case one
		{"ok", "\u212A", 0},
		{"İstanbul", "ist", 1},
		{"日本語", "本", 1},
	} {
		has, needs := Append(nil, []byte(c.text)), Of([][]byte{[]byte(c.fragment)})
		if len(needs) != c.hashes || slices.ContainsFunc(needs, func(h Hash) bool { return !slices.Contains(has, h) }) {
			t.Errorf("%q needs %v, and %q has %v", c.fragment, needs, c.text, has)
		}
	}
	if hashes := Of([][]byte{[]byte("ab"), []byte("cd")}); len(hashes) > 0 {
		t.Errorf("two fragments were joined into %v", hashes)
	}
}

func TestEveryWayOfLowercasingGivesTheSameHashes(t *testing.T) {
	for r := rune(0); r <= unicode.MaxRune; r++ {
		if unicode.ToLower(r) == r {
			continue
		}
		word := row.Cell("AB" + string(r) + " " + string(r) + "CD")
		for _, fold := range []row.Fold{row.FoldASCII, row.FoldSimple, row.FoldFull} {
			if lower := fold.Apply(word); !slices.Equal(Append(nil, lower), Append(nil, word)) {
				t.Errorf("%q and %q differ", word, lower)
			}
		}
	}
}
