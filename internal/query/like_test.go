package query

import (
	"math"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
)

// The texts are long enough to be searched a word at a time, and one character becomes ASCII only when folded.
func TestLikeAgreesWithARegularExpression(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	characters := strings.Split("aabbAkK@`%_\\é\u212a", "")
	for range 20_000 {
		var text, pattern, expression string
		for range random.IntN(40) {
			text += characters[random.IntN(len(characters)-2*random.IntN(2))]
		}
		for range random.IntN(7) {
			switch c := characters[random.IntN(len(characters))]; {
			case random.IntN(3) == 0:
				pattern, expression = pattern+"%", expression+".*"
			case c == "_":
				pattern, expression = pattern+c, expression+"."
			case c == "%" || c == `\` || random.IntN(8) == 0:
				pattern, expression = pattern+`\`+c, expression+regexp.QuoteMeta(c)
			default:
				pattern, expression = pattern+c, expression+c
			}
		}
		if random.IntN(2) == 0 {
			pattern, expression = "%"+pattern+"%", ".*"+expression+".*"
		}
		fold, flags, steps := random.IntN(2) == 0, "", Steps{Left: math.MaxInt}
		if fold {
			flags = "(?i)"
		}
		want := regexp.MustCompile(flags + "^" + expression + "$").MatchString(text)
		if got := like([]byte(text), []byte(pattern), fold, &steps); got != want {
			t.Fatalf("%q like %q, folded %v: got %v", text, pattern, fold, got)
		}
	}
}
