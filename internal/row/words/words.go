// Package words says what the words of a text are, for a search by words. "L'Été, STRAẞE 5" has the words l, ete, strasse
// and 5. packages/client/src/view/words.ts finds exactly the same words, and so does the SQL in docs/search.md.
//
// The classes of characters are fixed ranges and not Unicode's categories, because those differ between the versions of
// Unicode that Go, each browser and Postgres have. For the same reason, the few blocks that still gain cases and
// decompositions are not decomposed, and are lowercased by a fixed table.
//
// Any goroutine may use the package.
package words

import (
	"bytes"
	"cmp"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/levada-sync/levada/internal/row"
)

const (
	// separators are spaces, punctuation, symbols and emoji.
	separators = "[\x00-/:-@[-`{-\u00a9\u00ab\u00ac\u00ae-\u00b4\u00b6-\u00b9\u00bb-\u00bf" +
		"\u00d7\u00f7\u0589\u05be\u060c\u061b\u061f\u06d4\u0964\u0965\u1361-\u1368" +
		"\u2000-\u2070\u2072-\u207e\u2080-\u208f\u209d-\u2101\u2116-\u2118\u211e-\u2123\u2139-\u213b\u214a-\u214d" +
		"\u214f-\u215f\u2189-\u2bff\u2e00-\u2e7f\u2fe0-\u3004\u3008-\u3020\u302a-\u3030\u303d-\u303f\u30fb" +
		"\ua700-\ua716\ua720\ua721\ufe00-\ufe6f" +
		"\U0001cc00-\U0001d3ff\U0001d800-\U0001deff\U0001e95e-\U0001edff\U0001eebc-\U0001ffff]+"
	// rare are the letters that are not decomposed, and are lowercased only by rareCapitals.
	rare = "[\u1c80-\u1c8f\ua7cb-\ua7ff\U00010000-\U0001cbff\U0001df00-\U0001e8ff\U0001ee00-\U0001eebb" +
		"\U0002f800-\U0002ffff]"
	// signs are letters that serve as symbols, such as µ, Ⅳ, 々 and the radicals of Chinese. Each is a word.
	signs = "[\u00aa\u00b5\u00ba\u2071\u207f\u2090-\u209c\u2102-\u2115\u2119-\u211d\u2124-\u2138\u213c-\u2149\u214e\u2160-\u2188" +
		"\u2e80-\u2fdf\u3005-\u3007\u3021-\u3029\u3031-\u303c\ua717-\ua71f]"
	// accents are ignored. They include the vowel points of Hebrew and Arabic, and the soft hyphen.
	accents = "[\u00ad\u0300-\u036f\u0591-\u05c7\u0640\u064b-\u065f\u0670\ufeff]"
	// ideographs are each a word, since Chinese and Japanese have no spaces.
	ideographs = "[\u3400-\u9fff\U00020000-\U0003ffff]"
)

// respelled lists the letters that Unicode does not decompose, each with the plain ones that people type for it.
var respelled = []string{
	"ß", "ss", "æ", "ae", "œ", "oe", "ð", "d", "đ", "d", "ħ", "h", "ı", "i", "ł", "l", "ø", "o", "ς", "σ",
}

// rareCapitals has runs of capitals, as of Unicode 17, each with the distance to its small letters.
var rareCapitals = []struct{ first, last, step, distance rune }{
	{0x1c89, 0x1c89, 1, 1}, {0xa7cb, 0xa7cb, 1, -42343}, {0xa7cc, 0xa7da, 2, 1}, {0xa7dc, 0xa7dc, 1, -42561},
	{0xa7f5, 0xa7f5, 1, 1}, {0x10400, 0x10427, 1, 40}, {0x104b0, 0x104d3, 1, 40}, {0x10570, 0x10595, 1, 39},
	{0x10c80, 0x10cb2, 1, 64}, {0x10d50, 0x10d65, 1, 32}, {0x118a0, 0x118bf, 1, 32}, {0x16e40, 0x16e5f, 1, 32},
	{0x16ea0, 0x16eb8, 1, 27},
}

func lowerRare(c rune) rune {
	for _, run := range rareCapitals {
		if run.first <= c && c <= run.last && (c-run.first)%run.step == 0 {
			return c + run.distance
		}
	}
	return c
}

// folder has what each character stands for in a word. A space stands for the end of a word.
type folder struct {
	separators, rare, signs, accents, ideographs *regexp.Regexp
	respell                                      *strings.Replacer

	// pages has the characters in blocks of 256. Most nodes never meet most blocks, so each is made when it is first needed.
	pages [(unicode.MaxRune + 1) >> 8]struct {
		once  sync.Once
		folds *[256]string
	}
}

var loaded = sync.OnceValue(func() *folder {
	compile := regexp.MustCompile
	return &folder{
		separators: compile(separators), rare: compile(rare), accents: compile(accents),
		signs: compile(signs), ideographs: compile(ideographs), respell: strings.NewReplacer(respelled...),
	}
})

func (f *folder) fold(c rune) string {
	page := &f.pages[c>>8]
	page.once.Do(func() {
		page.folds = new([256]string)
		for i := range page.folds {
			text := string(c&^0xff + rune(i))
			if f.rare.MatchString(text) {
				text = strings.Map(lowerRare, text)
			} else {
				text = norm.NFKD.String(f.signs.ReplaceAllString(f.separators.ReplaceAllString(text, " "), " $0 "))
				text = f.respell.Replace(f.accents.ReplaceAllString(strings.ToLower(text), ""))
			}
			page.folds[i] = f.separators.ReplaceAllString(f.ideographs.ReplaceAllString(text, " $0 "), " ")
		}
	})
	return page.folds[c&0xff]
}

var foldASCII = func() (table [utf8.RuneSelf]byte) {
	for b := range table {
		if table[b] = ' '; unicode.IsLetter(rune(b)) || unicode.IsDigit(rune(b)) {
			table[b] = byte(unicode.ToLower(rune(b)))
		}
	}
	return table
}()

// List is words with one space before, between and after them, as in " l ete ". With no words it is " ".
type List []byte

// Append adds the words of a text to a list, which may be empty.
func (l List) Append(text []byte) List {
	if len(l) == 0 {
		l = append(l, ' ')
	}
	for f := loaded(); len(text) > 0; {
		if text[0] < utf8.RuneSelf {
			l, text = l.appendASCII(text)
			continue
		}
		c, size := utf8.DecodeRune(text)
		for _, b := range []byte(f.fold(c)) {
			if b != ' ' || l[len(l)-1] != ' ' {
				l = append(l, b)
			}
		}
		text = text[size:]
	}
	if l[len(l)-1] != ' ' {
		l = append(l, ' ')
	}
	return l
}

// appendASCII takes a text up to its first character that is not ASCII, and returns the rest.
func (l List) appendASCII(text []byte) (_ List, rest []byte) {
	end, last := len(l), l[len(l)-1]
	l = slices.Grow(l, len(text))[:end+len(text)]
	for i, b := range text {
		if b >= utf8.RuneSelf {
			return l[:end], text[i:]
		}
		b = foldASCII[b]
		if l[end] = b; b != ' ' || last != ' ' {
			end++
		}
		last = b
	}
	return l[:end], nil
}

// OfRow returns the words of some columns of a row. It uses room's memory if that is enough.
func OfRow(room []byte, r row.Row, columns []row.Sort) List {
	l := List(room[:0])
	for _, c := range columns {
		l = l.Append(r.Cell(c.Column))
	}
	return l
}

// Starts yields the rest of the list from the start of each word: "l ete " and "ete ".
func (l List) Starts(yield func([]byte) bool) {
	for rest := l[1:]; len(rest) > 0 && yield(rest); {
		rest = rest[bytes.IndexByte(rest, ' ')+1:]
	}
}

// Needles returns what a List must contain, byte for byte, to match a search. For "Quick bro" they are " quick " and
// " bro". The longest, which is likeliest to be rare, comes first. Searches that mean the same have the same needles.
func Needles(search []byte) (needles []row.Cell) {
	l := List(nil).Append(search)
	for rest := l[:len(l)-1]; len(rest) > 0; {
		end := bytes.IndexByte(rest[1:], ' ') + 1
		if end == 0 {
			end = len(rest)
		}
		needles, rest = append(needles, row.Cell(rest[:min(end+1, len(rest))])), rest[end:]
	}
	slices.SortFunc(needles, func(a, b row.Cell) int { return cmp.Or(len(b)-len(a), bytes.Compare(a, b)) })
	return slices.CompactFunc(needles, func(a, b row.Cell) bool { return bytes.Equal(a, b) })
}
