package collate

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"unicode/utf16"
)

// testdata/corpus/collation.txt compares the order with Postgres's. The tests here are about its consistency.

// The TypeScript client's test sorts the same texts, and must get the same digest.
func TestEveryCharacterHasThePlaceThatClientsGiveIt(t *testing.T) {
	var texts [][]byte
	for c := rune(1); c < 0x20100; c++ {
		if !utf16.IsSurrogate(c) {
			texts = append(texts, fmt.Appendf(nil, "%c", c), fmt.Appendf(nil, "a%cB", c), fmt.Appendf(nil, "%cกé", c))
		}
	}
	slices.SortFunc(texts, Root().Compare)
	got := fmt.Sprintf("%x\n", sha256.Sum256(bytes.Join(texts, []byte("\n"))))
	if want, err := os.ReadFile("../../../testdata/collation.sha256"); err != nil || got != string(want) {
		t.Errorf("the order has the digest %s, and not %s (%v)", got, want, err)
	}
}

func TestKeysCompareAndPrefixRangesAgree(t *testing.T) {
	pieces := strings.Split("a|A|b| |\x01|é|e|\u0301|\u0323|ß|ss|l|·|ŀ|!|'|’|“|ª|ｶ|\u200b|ﬁ|fi|ก|เ|ข|й|и|가|カ|か|中|😀|\ufffd|\U0010ffff", "|")
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() (text []byte) {
		for range random.IntN(4) {
			text = append(text, pieces[random.IntN(len(pieces))]...)
		}
		return text
	}
	for range 400_000 {
		a, b, root := draw(), draw(), Root()
		x, y := root.AppendKey(nil, a), root.AppendKey(nil, b)
		if order := root.Compare(a, b); order != bytes.Compare(x, y) || (order == 0) != bytes.Equal(a, b) || slices.Contains(x, 0) {
			t.Fatalf("%q and %q compare as %d, and have the keys %x and %x", a, b, order, x, y)
		}
		if low, high := Range(a); root.Compare(slices.Concat(a, b), low) < 0 || root.Compare(slices.Concat(a, b), high) >= 0 {
			t.Fatalf("%q followed by %q is not from %q up to %q", a, b, low, high)
		}
	}
}

func TestLongTextsCompareAsTheirKeysAndTheStartsOfThose(t *testing.T) {
	pieces := strings.Split("a|A|\t|\x01|é|e|\u0301|l|·|ŀ|ก|เ|\ufdfa", "|")
	random, root := rand.New(rand.NewPCG(3, 4)), Root()
	draw := func(runs, longest int) (text string) {
		for range random.IntN(runs) {
			text += strings.Repeat(pieces[random.IntN(len(pieces))], 1+random.IntN(longest))
		}
		return text
	}
	for range 30_000 {
		start, middle := draw(5, 60), draw(5, 60)
		a, b := []byte(start+draw(3, 1)+middle+draw(2, 1)), []byte(start+draw(3, 1)+middle+draw(2, 1))
		key, enough := root.AppendKey(nil, a), random.IntN(200)
		if root.Compare(a, b) != bytes.Compare(key, root.AppendKey(nil, b)) {
			t.Fatalf("%q and %q do not compare as their keys", a, b)
		}
		got := root.AppendKeyStart(nil, a, enough)
		if !bytes.Equal(got[:min(enough, len(got))], key[:min(enough, len(key))]) {
			t.Fatalf("the first %d bytes of the key of %q are not %x", enough, a, got)
		}
	}
}

func BenchmarkOrder(b *testing.B) {
	for name, pair := range map[string][2]string{
		"ascii":    {"The Grand Budapest Hotel", "The Great Dictator"},
		"cyrillic": {"Иван Васильевич меняет профессию", "Иваново детство"},
	} {
		x, y := []byte(pair[0]), []byte(pair[1])
		b.Run("compare "+name, func(b *testing.B) {
			for b.Loop() {
				Root().Compare(x, y)
			}
		})
		b.Run("key "+name, func(b *testing.B) {
			var key []byte
			for b.Loop() {
				key = Root().AppendKey(key[:0], x)
			}
			b.ReportMetric(float64(len(key))/float64(len(x)), "key/text")
		})
	}
}
