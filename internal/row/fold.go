package row

import (
	"bytes"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/rangetable"
)

// Fold is a way of lowercasing text. Postgres compares citext after lowercasing it by the database's default collation,
// so which way applies depends on the database. If that has an older Unicode than ours, the name is followed by a space
// and the capitals that it leaves as they are. If it has a newer one, the name is followed by two spaces and each further
// capital with its small letter. For ilike, Postgres goes by the column's collation.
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

// Added returns the letters, capital and small, that the Fold pairs and our own version of Unicode does not.
func (f Fold) Added() string {
	_, pairs, _ := strings.Cut(string(f), "  ")
	return pairs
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
func (f Fold) Apply(text Cell) Cell { return f.apply(text, true) }

// ForILike is Apply for text that is no key. Where the database could take a sigma for either small one, it goes by our Unicode.
func (f Fold) ForILike(text Cell) Cell { return f.apply(text, false) }

func (f Fold) apply(text Cell, isKey bool) Cell {
	if f == FoldSpaces {
		return text[:len(bytes.TrimRight(text, " "))] // an empty text is not NULL
	}
	changeable := func(b byte) bool { return lowerASCII(b) != b || b >= utf8.RuneSelf && f != FoldASCII }
	if f == "" || !slices.ContainsFunc(text, changeable) {
		return text
	}
	way, kept, _ := strings.Cut(string(f), " ")
	kept, added, _ := strings.Cut(kept, " ")
	lower := make(Cell, 0, len(text))
	for at, size := 0, 0; at < len(text); at += size {
		var r rune
		switch r, size = utf8.DecodeRune(text[at:]); {
		case size == 1 || f == FoldASCII:
			lower, size = append(lower, lowerASCII(text[at])), 1
		case r == 'İ' && Fold(way) == FoldFull:
			lower = append(lower, "i\u0307"...)
		case r == 'Σ' && Fold(way) == FoldFull:
			sigma, unsure := lowerSigma(text[:at], text[at+size:], kept != "")
			if unsure && isKey {
				sigma = r // which can equal neither of the small ones
			}
			lower = utf8.AppendRune(lower, sigma)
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
	return f == FoldSimple || utf8.RuneCount(text) == len(text)
}

// SureOfEquals reports whether the texts that fold as this one does are all those that Postgres takes for its equals. That
// is not so if one of those could have a Σ which Apply leaves as it is.
func (f Fold) SureOfEquals(text Cell) bool {
	way, kept, _ := strings.Cut(string(f), " ")
	if Fold(way) != FoldFull || !bytes.ContainsAny(text, "Σσς") {
		return true
	}
	kept, added, _ := strings.Cut(kept, " ")
	// A neighbour's other case may be the rare one.
	inDoubt := func(r rune) bool {
		return strings.ContainsRune(added, r) || slices.ContainsFunc([]rune{r, unicode.ToUpper(r), unicode.ToLower(r)},
			func(r rune) bool { return classMayDiffer(r, kept != "") })
	}
	var sigma, doubt bool // since the last character that is surely not passed over, that one included
	for _, r := range string(text) {
		isSigma, isDoubt := strings.ContainsRune("Σσς", r), inDoubt(r)
		if sigma && isDoubt || doubt && isSigma {
			return false
		}
		passed := caseIgnorable(r)
		sigma, doubt = isSigma || sigma && passed, isDoubt || doubt && passed
	}
	return true
}

// lowerSigma follows ICU: a sigma is final if a cased letter comes before it and none after, with marks and the like
// passed over. It is unsure if that depends on a character which the database's Unicode may class otherwise than ours.
func lowerSigma(before, after []byte, older bool) (_ rune, unsure bool) {
	passes := func(r rune) bool {
		unsure = unsure || classMayDiffer(r, older)
		return caseIgnorable(r)
	}
	previous, _ := utf8.DecodeLastRune(bytes.TrimRightFunc(before, passes))
	final := cased(previous)
	if final {
		next, _ := utf8.DecodeRune(bytes.TrimLeftFunc(after, passes))
		final = !cased(next)
	}
	if final {
		return 'ς', unsure
	}
	return 'σ', unsure
}

func cased(r rune) bool {
	return unicode.In(r, unicode.Ll, unicode.Lu, unicode.Lt, unicode.Other_Lowercase, unicode.Other_Uppercase)
}

func caseIgnorable(r rune) bool {
	const insideWords = "'.:\u00b7\u0387\u055f\u05f4\u2018\u2019\u2024\u2027\ufe13\ufe52\ufe55\uff07\uff0e\uff1a"
	return unicode.In(r, unicode.Mn, unicode.Me, unicode.Cf, unicode.Lm, unicode.Sk) || strings.ContainsRune(insideWords, r)
}

// classMayDiffer reports whether the database could disagree on whether a character is cased or passed over. A newer
// Unicode can for those that ours lacks, and for two that it has moved. An older one can for any mark or cased letter
// beyond the common Latin, Greek and Cyrillic ones.
func classMayDiffer(r rune, older bool) bool {
	if r == '\u0295' || r == '\U0001171e' || !unicode.IsGraphic(r) &&
		!unicode.In(r, unicode.Cc, unicode.Cf, unicode.Co, unicode.Z) {
		return true
	}
	common := r < 0x524 && r != '\u037f' || 0x1e00 <= r && r <= 0x2064 ||
		r == '\u2126' || r == '\u212a' || r == '\u212b' // further capitals of ω, k and å
	return older && !common && (cased(r) || caseIgnorable(r) || unicode.IsMark(r))
}
