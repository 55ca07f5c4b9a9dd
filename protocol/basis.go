package protocol

import (
	"cmp"
	"strconv"
	"strings"
)

// Line takes the place of the welcome's line, from the next patch on.
type Line struct {
	Line string `json:"line"`
}

func (*Line) messageType() string { return "line" }

// Basis returns Write.Basis for a replica, given the line of its last patch if that had one.
func Basis(line string, at Position) string {
	if line = cmp.Or(line, at.History); line == "" {
		return ""
	}
	return line + ":" + strconv.FormatUint(at.Version, 10)
}

// SplitBasis undoes Basis.
func SplitBasis(basis string) (line string, version uint64, ok bool) {
	line, digits, _ := strings.Cut(basis, ":")
	if digits == "" {
		return "", 0, false
	}
	version, err := strconv.ParseUint(digits, 10, 64)
	return line, version, err == nil
}

// FormerGeneration is the generation of a line that names none, and of an installation that was made with such lines.
const FormerGeneration = "0"

// GenerationOf takes a line, which is "GENERATION.TIMELINE.RANDOM", or a basis.
func GenerationOf(line string) string {
	if strings.Count(line, ".") < 2 {
		return FormerGeneration
	}
	generation, _, _ := strings.Cut(line, ".")
	return generation
}
