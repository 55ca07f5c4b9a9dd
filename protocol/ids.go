package protocol

import (
	"bytes"
	"encoding/json"
	"regexp"
)

// The temporary ids of our own clients have 16 digits. The TypeScript client gives each write a block of them, in which
// each table has a slot.
const (
	idDigits    = 16
	IDsPerBlock = 1_000_000
	idSlots     = IDsPerBlock / MaxGeneratedIDs
)

// jsonToken matches an escape, a quote, or a run of digits.
var jsonToken = regexp.MustCompile(`\\u....|\\.|"|\d+`)

// Unresolved is the body of a write that has temporary ids of earlier writes, whose real ids its client lacks.
type Unresolved struct {
	Ops     []Op            `json:"ops,omitempty"`
	Mutator string          `json:"mutator,omitempty"`
	Args    json.RawMessage `json:"args,omitempty"`
	Hints   map[string]Hint `json:"hints,omitempty"`
	Guessed json.RawMessage `json:"guessed,omitempty"`
	Block   int64           `json:"block,omitempty"`
	Tables  []string        `json:"tables,omitempty"`
	As      string          `json:"as,omitempty"`
	// Uses has the blocks of those ids, each divided by IDsPerBlock.
	Uses []int64 `json:"uses,omitempty"`
}

// IsTemporaryID reports whether some digits have the form of a temporary id.
func IsTemporaryID(digits []byte) bool {
	return len(digits) == idDigits && '5' <= digits[0] && digits[0] <= '8' && hasLongNumber(digits)
}

var realID = regexp.MustCompile(`^(0|-?[1-9]\d{0,18}|"[ !#-\[\]-~]{1,64}")$`)

// IsRealID reports whether a text is an id as a Result has it: an integer, or another key in quotes.
func IsRealID(text string) bool { return realID.MatchString(text) }

const bigintTag = `{"$bigint":"`

func hasLongNumber(text []byte) bool {
	run := 0
	for _, b := range text {
		if run++; b < '0' || b > '9' {
			run = 0
		} else if run == idDigits {
			return true
		}
	}
	return false
}

// ReplaceIDs passes through replace all that could be a temporary id in some JSON: a whole number, or any 16 digits of a
// string. The digits of an escape do not count. An id in quotes makes a string of a number, and loses its quotes in a string.
func ReplaceIDs(text []byte, replace func(id []byte) []byte) []byte {
	if !hasLongNumber(text) {
		return text
	} else if IsTemporaryID(text) {
		return replace(text)
	}
	var replaced []byte
	done, quoted := 0, false
	for _, at := range jsonToken.FindAllIndex(text, -1) {
		token := text[at[0]:at[1]]
		quoted = quoted != (token[0] == '"')
		if !quoted && (len(token) != idDigits || at[0] > 0 && text[at[0]-1] == '.') {
			continue
		}
		for from := at[0]; from+idDigits <= at[1]; from++ {
			id := text[from : from+idDigits]
			if from < done || !IsTemporaryID(id) {
				continue
			}
			real, before, end := replace(id), text[done:from], from+idDigits
			if bytes.Equal(real, id) {
				continue
			}
			if quoted && bytes.HasPrefix(real, []byte(`"`)) {
				if rest, tagged := bytes.CutSuffix(before, []byte(bigintTag)); tagged && bytes.HasPrefix(text[end:], []byte(`"}`)) {
					before, end = rest, end+len(`"}`)
				} else {
					real = real[1 : len(real)-1]
				}
			}
			replaced, done = append(append(replaced, before...), real...), end
		}
	}
	return append(replaced, text[done:]...)
}

// LongNumbers returns the numbers in some JSON that have the form of a temporary id, and are no part of a longer one.
func LongNumbers(text []byte) (numbers []string) {
	if !hasLongNumber(text) {
		return nil
	}
	for _, at := range jsonToken.FindAllIndex(text, -1) {
		if token := text[at[0]:at[1]]; IsTemporaryID(token) && (at[0] == 0 || text[at[0]-1] != '.') {
			numbers = append(numbers, string(token))
		}
	}
	return numbers
}

// FirstIDs returns the temporary id of the first row that a write inserts into each table, or nil if it has no block.
// Later rows count up from that. A table's slot is the first free one from its hash.
func (w *Write) FirstIDs() map[string]int64 {
	if w.Block <= 0 || w.Block > 1<<53 {
		return nil
	}
	first := map[string]int64{}
	var taken [idSlots]bool
	place := func(table string) {
		if _, placed := first[table]; placed || len(first) == idSlots {
			return
		}
		slot := Hash(0, []byte(table)) % idSlots
		for taken[slot] {
			slot = (slot + 1) % idSlots
		}
		taken[slot], first[table] = true, w.Block+int64(slot)*MaxGeneratedIDs
	}
	for _, table := range w.Tables {
		place(table)
	}
	for _, op := range w.Ops {
		if op.Serial != "" {
			place(op.Insert)
		}
	}
	return first
}
