package schema

import (
	"encoding/hex"
	"strings"
	"unicode/utf8"
)

// A database in SQL_ASCII stores any bytes as text. If Postgres checked them, one value would end the stream, even in a
// column that is not synced. So the stream takes them as they are, and the decoder checks those that it keeps.

// illegible stands in a note for a value that cannot be sent as UTF-8.
const illegible = "?"

// illegibleName begins what levada.spelled puts in a note for such a name.
const illegibleName = "a name that is no UTF-8, of which these are the bytes in hexadecimal: "

// Spelled returns a name of the stream as a note has it.
func Spelled(name string) string {
	if utf8.ValidString(name) {
		return name
	}
	return illegibleName + hex.EncodeToString([]byte(name))
}

func isIllegible(name string) bool { return strings.HasPrefix(name, illegibleName) }
