package workload

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var (
	wordPattern     = regexp.MustCompile(`^[\pL_][\pL\pN_$]*`)
	dollarPattern   = regexp.MustCompile(`^\$([\pL_][\pL\pN_]*)?\$`)
	psqlVariable    = regexp.MustCompile(`^:(?:([\pL\pN_]+)|'([\pL\pN_]+)'|"([\pL\pN_]+)")`)
	pgbenchVariable = regexp.MustCompile(`::+|:[\pL_][\pL\pN_]*`)
	setPattern      = regexp.MustCompile(`(?s)^\\set\s+([\pL\pN_]+)\s*(.*?)\s*$`)
)

// splitter finds where statements end: at a semicolon outside quotes, comments, parentheses and the body of a
// routine that is written in SQL.
type splitter struct {
	dialect dialect
	rest    string
	line    int
	steps   []step

	open   step     // the statement being read
	words  []string // its first few
	parens int
	blocks int // BEGIN ATOMIC, and each CASE inside it
}

func split(text string, d dialect) ([]step, error) {
	s := &splitter{dialect: d, rest: strings.TrimPrefix(text, "\ufeff"), line: 1}
	for s.rest != "" {
		if err := s.token(); err != nil {
			return nil, fmt.Errorf("%d: %w", s.line, err)
		}
	}
	s.finish()
	return s.steps, nil
}

func (s *splitter) token() error {
	switch c := s.rest[0]; {
	case strings.HasPrefix(s.rest, "--"):
		s.skip(lineLength(s.rest))
	case strings.HasPrefix(s.rest, "/*"):
		return s.comment()
	case c == '\'' || c == '"':
		return s.quoted(0, false)
	case strings.HasPrefix(s.rest, "E'") || strings.HasPrefix(s.rest, "e'"):
		return s.quoted(1, true)
	case c == '$' && dollarPattern.MatchString(s.rest):
		return s.dollarQuoted(dollarPattern.FindString(s.rest))
	case strings.HasPrefix(s.rest, `\;`):
		s.skip(1)
		s.keep(1)
		s.open.several = true
	case c == '\\':
		return s.command()
	case strings.HasPrefix(s.rest, "::"):
		s.keep(2)
	case c == ':' && s.dialect == psql && psqlVariable.MatchString(s.rest):
		s.variable(psqlVariable.FindStringSubmatch(s.rest))
	case c == ';' && s.parens == 0 && s.blocks == 0:
		s.skip(1)
		s.finish()
	case c <= ' ' && len(s.open.pieces) == 0:
		s.skip(1)
	default:
		s.word(wordPattern.FindString(s.rest))
	}
	return nil
}

func lineLength(text string) int {
	line, _, _ := strings.Cut(text, "\n")
	return len(line)
}

func (s *splitter) skip(n int) {
	s.line += strings.Count(s.rest[:n], "\n")
	s.rest = s.rest[n:]
}

func (s *splitter) keep(n int) {
	if last := len(s.open.pieces) - 1; last >= 0 && s.open.pieces[last].variable == "" {
		s.open.pieces[last].text += s.rest[:n]
	} else {
		s.add(piece{text: s.rest[:n]})
	}
	s.skip(n)
}

func (s *splitter) add(p piece) {
	if len(s.open.pieces) == 0 {
		s.open.line = s.line
	}
	s.open.pieces = append(s.open.pieces, p)
}

func (s *splitter) variable(match []string) {
	p := piece{text: match[0], variable: match[1] + match[2] + match[3]}
	if match[1] == "" {
		p.quote = match[0][1]
	}
	s.add(p)
	s.skip(len(match[0]))
}

// word takes a word, or one byte if there is none.
func (s *splitter) word(word string) {
	lower := strings.ToLower(word)
	if word != "" && len(s.words) < 4 {
		s.words = append(s.words, lower)
	}
	routine := len(s.words) > 0 && s.words[0] == "create" && s.parens == 0 &&
		(slices.Contains(s.words, "function") || slices.Contains(s.words, "procedure"))
	switch {
	case s.rest[0] == '(':
		s.parens++
	case s.rest[0] == ')' && s.parens > 0:
		s.parens--
	case routine && (lower == "begin" || lower == "case" && s.blocks > 0):
		s.blocks++
	case routine && lower == "end" && s.blocks > 0:
		s.blocks--
	}
	s.keep(max(1, len(word)))
}

func (s *splitter) comment() error {
	for i, depth := 0, 0; i+1 < len(s.rest); i++ {
		switch s.rest[i : i+2] {
		case "/*":
			depth, i = depth+1, i+1
		case "*/":
			depth, i = depth-1, i+1
		}
		if depth == 0 && len(s.open.pieces) == 0 {
			s.skip(i + 1)
			return nil
		} else if depth == 0 {
			s.keep(i + 1)
			return nil
		}
	}
	return fmt.Errorf("this comment is never closed")
}

func (s *splitter) quoted(start int, backslashes bool) error {
	quote := s.rest[start]
	for i := start + 1; i < len(s.rest); i++ {
		doubled := s.rest[i] == quote && i+1 < len(s.rest) && s.rest[i+1] == quote
		if doubled || backslashes && s.rest[i] == '\\' {
			i++
		} else if s.rest[i] == quote {
			s.keep(i + 1)
			return nil
		}
	}
	return fmt.Errorf("this %c is never closed", quote)
}

func (s *splitter) dollarQuoted(tag string) error {
	length := strings.Index(s.rest[len(tag):], tag)
	if length < 0 {
		return fmt.Errorf("this %s is never closed", tag)
	}
	s.keep(length + 2*len(tag))
	return nil
}

func (s *splitter) command() (err error) {
	length := lineLength(s.rest)
	match := setPattern.FindStringSubmatch(s.rest[:length])
	if match == nil {
		return fmt.Errorf(`%s: a workload may use no backslash command but \set NAME random(LOW, HIGH)`,
			s.rest[:length])
	}
	set := step{line: s.line, variable: match[1]}
	if s.dialect == psql {
		set.pieces = piecesOf(strings.Trim(match[2], "'"))
	} else {
		s.finish()
		if set.formula, err = parseExpression(match[2]); err != nil {
			return err
		}
	}
	s.steps = append(s.steps, set)
	s.skip(length)
	return nil
}

func (s *splitter) finish() {
	if len(s.open.pieces) > 0 {
		if s.dialect == pgbench {
			s.open.pieces = piecesOf(s.open.pieces[0].text)
		}
		if len(s.words) > 0 {
			s.open.verb = s.words[0]
		}
		s.steps = append(s.steps, s.open)
	}
	s.open, s.words, s.parens, s.blocks = step{}, nil, 0, 0
}

// piecesOf finds variables as pgbench does, with no regard for quotes.
func piecesOf(text string) (pieces []piece) {
	done := 0
	for _, at := range pgbenchVariable.FindAllStringIndex(text, -1) {
		if found := text[at[0]:at[1]]; found[1] != ':' {
			pieces = append(pieces, piece{text: text[done:at[0]]}, piece{text: found, variable: found[1:]})
			done = at[1]
		}
	}
	return append(pieces, piece{text: text[done:]})
}
