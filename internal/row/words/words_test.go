package words

import (
	"crypto/sha256"
	"fmt"
	"os"
	"strings"
	"testing"
	"unicode"
	"unicode/utf16"
)

// testdata/corpus/search.txt has examples, and lab/oracle compares every character with the SQL.

// The TypeScript client's test splits the same texts, and must get the same digest.
func TestEveryCharacterIsSplitAsClientsSplitIt(t *testing.T) {
	digest := sha256.New()
	for c := rune(1); c < 0x31000; c++ {
		if !utf16.IsSurrogate(c) {
			digest.Write(List(nil).Append(fmt.Appendf(nil, "%[1]c A%[1]c%[1]cb Σ%[1]c", c)))
		}
	}
	want, err := os.ReadFile("../../../testdata/words.sha256")
	if got := fmt.Sprintf("%x\n", digest.Sum(nil)); err != nil || got != string(want) {
		t.Errorf("the words have the digest %s, and not %s (%v)", got, want, err)
	}
}

func TestNoLetterIsToldFromItsOtherCase(t *testing.T) {
	for c := range rune(0x31000) {
		capital, small := List(nil).Append([]byte(string(c))), List(nil).Append([]byte(string(unicode.ToLower(c))))
		if string(capital) != string(small) {
			t.Errorf("%U has the words %q, and its small letter has %q", c, capital, small)
		}
	}
}

func TestSearchesThatMeanTheSameHaveTheSameNeedles(t *testing.T) {
	for search, want := range map[string]string{
		"Quick bro":         `[" quick " " bro"]`,
		"b a, B; À  prefix": `[" prefix" " a " " b "]`,
		"a":                 `[" a"]`,
		" ?! ":              `[]`,
	} {
		if got := fmt.Sprintf("%q", Needles([]byte(search))); got != want {
			t.Errorf("%q has the needles %s, and not %s", search, got, want)
		}
	}
}

func BenchmarkAppend(b *testing.B) {
	for name, text := range map[string]string{"ascii": "The quick brown fox, ", "cyrillic": "Съешь же ещё этих булок, "} {
		b.Run(name, func(b *testing.B) {
			long, list := []byte(strings.Repeat(text, 20)), List(nil)
			for b.SetBytes(int64(len(long))); b.Loop(); {
				list = list[:0].Append(long)
			}
		})
	}
}
