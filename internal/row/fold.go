package row

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/rangetable"
)

// Fold is a way of lowercasing text. Postgres compares citext after lowercasing it by the database's default collation,
// so which way applies depends on the database. If that has an older Unicode than ours, the name is followed by a space
// and the capitals that it leaves as they are. If it has a newer one, the name is followed by two spaces and each further
// capital with its small letter. After a third space comes how its Letters differ from UsualLetters.
// For ilike, Postgres goes by the column's collation.
//
// Two texts that Postgres tells apart must never fold alike, since they can be the keys of two rows.
type Fold string

// The ways in which Postgres lowercases. The zero Fold leaves text as it is.
const (
	FoldASCII  Fold = "ascii"  // only A to Z: the locale C
	FoldSimple Fold = "simple" // Unicode's mapping of single characters: the C library's UTF-8 locales
	FoldFull   Fold = "full"   // Unicode's full mapping, with a dot kept on İ and a final sigma: ICU
	FoldBytes  Fold = "bytes"  // only A to Z, and to a pattern each byte is a character: SQL_ASCII; only for Type.Lower
	FoldOther  Fold = "other"  // a way that Levada does not have, such as Turkish; only for Type.Lower
)

// FoldSpaces lowercases nothing, and leaves out trailing spaces. A bpchar without a length stores those, and is
// compared without them. It is only for Type.Fold.
const FoldSpaces Fold = "spaces"

// Lowercases reports whether the Fold changes the case of letters.
func (f Fold) Lowercases() bool { return f != "" && f != FoldSpaces }

// AsOf returns the Fold as an earlier version of Unicode, such as "9.0.0", has it.
func (f Fold) AsOf(version string) Fold {
	known, kept := rangetable.Assigned(version), []rune{' '}
	for _, cases := range unicode.CaseRanges {
		for r := rune(cases.Lo); r <= rune(cases.Hi); r++ {
			if lower := unicode.ToLower(r); lower != r && !(unicode.Is(known, r) && unicode.Is(known, lower)) {
				kept = append(kept, r)
			}
		}
	}
	return f + Fold(kept)
}

// With returns the Fold as a later version of Unicode has it, which adds these pairs of a capital and its small letter.
func (f Fold) With(pairs string) Fold {
	if pairs == "" {
		return f
	}
	return f + "  " + Fold(pairs)
}

// WithLetters returns the Fold for a database whose Letters differ so from UsualLetters. It comes after AsOf and With.
func (f Fold) WithLetters(difference Letters) Fold {
	way, kept, added, _ := f.parts()
	if way != FoldFull {
		return f
	}
	return way + Fold(strings.TrimRight(" "+kept+" "+added+" "+string(difference), " "))
}

func (f Fold) parts() (way Fold, kept, added string, difference Letters) {
	name, rest, _ := strings.Cut(string(f), " ")
	kept, rest, _ = strings.Cut(rest, " ")
	added, rest, _ = strings.Cut(rest, " ")
	return Fold(name), kept, added, Letters(rest)
}

// Added returns the letters, capital and small, that the Fold pairs and our own version of Unicode does not.
func (f Fold) Added() string {
	_, _, added, _ := f.parts()
	return added
}

// small returns the letter that follows a capital among some pairs, or the character itself if it is no capital of theirs.
func small(pairs string, r rune) rune {
	for pairs != "" {
		capital, n := utf8.DecodeRuneInString(pairs)
		letter, m := utf8.DecodeRuneInString(pairs[n:])
		if pairs = pairs[n+m:]; capital == r {
			return letter
		}
	}
	return r
}

// Apply returns text as it is compared. It returns the same slice if there is plainly nothing to change.
func (f Fold) Apply(text Cell) Cell {
	if f == FoldSpaces {
		return text[:len(bytes.TrimRight(text, " "))] // an empty text is not NULL
	}
	changeable := func(b byte) bool { return lowerASCII(b) != b || b >= utf8.RuneSelf && f != FoldASCII }
	if f == "" || !slices.ContainsFunc(text, changeable) {
		return text
	}
	way, kept, added, difference := f.parts()
	lower := make(Cell, 0, len(text))
	for at, size := 0, 0; at < len(text); at += size {
		var r rune
		switch r, size = utf8.DecodeRune(text[at:]); {
		case size == 1 || f == FoldASCII:
			lower, size = append(lower, lowerASCII(text[at])), 1
		case r == 'İ' && way == FoldFull:
			lower = append(lower, "i\u0307"...)
		case r == 'Σ' && way == FoldFull:
			lower = utf8.AppendRune(lower, usualLettersBut(difference).smallSigma(text[:at], text[at+size:]))
		case added != "" && !unicode.IsGraphic(r): // which our Unicode lacks
			lower = utf8.AppendRune(lower, small(added, r))
		case unicode.ToLower(r) == r || strings.ContainsRune(kept, r):
			lower = append(lower, text[at:at+size]...)
		default:
			lower = utf8.AppendRune(lower, unicode.ToLower(r))
		}
	}
	return lower
}

// IsSimpleFor reports whether the Fold surely makes of a text what FoldSimple does. It is quick.
func (f Fold) IsSimpleFor(text Cell) bool {
	if f == FoldFull {
		return !bytes.Contains(text, []byte("İ")) && !bytes.Contains(text, []byte("Σ"))
	}
	return f == FoldSimple || isASCII(text)
}

func isASCII(text []byte) bool {
	var all uint64
	for ; len(text) >= 8; text = text[8:] {
		all |= binary.LittleEndian.Uint64(text)
	}
	for _, b := range text {
		all |= uint64(b)
	}
	return all&0x8080808080808080 == 0
}
