package bindings

import (
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// name is an identifier, which is final once its scope has been settled.
type name struct {
	source string // what it stands for; no two in a scope have the same
	text   string
}

func (n *name) String() string { return n.text }

// scope gives out identifiers that differ from each other, and from the words that are reserved in it.
type scope struct {
	reserved []string
	// inherited is a scope that keeps its own names if this one wants them too.
	inherited *scope
	names     []*name
}

func (s *scope) add(source, wanted string) *name {
	if slices.Contains(s.reserved, wanted) {
		wanted += "_"
	}
	s.names = append(s.names, &name{source, wanted})
	return s.names[len(s.names)-1]
}

// settle gives no contested identifier to anybody. If the first took it, a migration could pass it from one column to
// another, and the app would still compile.
func (s *scope) settle() {
	claims := map[string]int{}
	for each := s; each != nil; each = each.inherited {
		for _, n := range each.names {
			claims[n.text]++
		}
	}
	for _, n := range s.names {
		if claims[n.text] > 1 {
			n.text += fmt.Sprintf("_%08x", crc32.ChecksumIEEE([]byte(n.source)))
		}
	}
}

// words splits a name at all that is no letter or digit. Dart's identifiers are ASCII, so a letter loses its accent,
// and one of another script is spelled by its number.
func words(text string) []string {
	var ascii strings.Builder
	for _, r := range norm.NFD.String(text) {
		switch isPart := unicode.IsLetter(r) || unicode.IsDigit(r); {
		case unicode.Is(unicode.Mn, r):
		case !isPart:
			ascii.WriteByte(' ')
		case r > unicode.MaxASCII:
			fmt.Fprintf(&ascii, " u%x ", r)
		default:
			ascii.WriteRune(r)
		}
	}
	all := strings.Fields(ascii.String())
	for i, word := range all {
		if word == strings.ToUpper(word) {
			all[i] = strings.ToLower(word)
		}
	}
	if len(all) == 0 || all[0][0] <= '9' {
		return append([]string{"n"}, all...)
	}
	return all
}

func upperCamel(text string) (joined string) {
	for _, word := range words(text) {
		joined += strings.ToUpper(word[:1]) + word[1:]
	}
	return joined
}

func lowerCamel(text string) string {
	joined := upperCamel(text)
	return strings.ToLower(joined[:1]) + joined[1:]
}
