package schema

import (
	"encoding/hex"
	"strings"
)

// illegible stands in a note for a value that cannot be sent as UTF-8.
const illegible = "?"

// illegibleName begins what levada.spelled puts in a note for such a name.
const illegibleName = "a name that is no UTF-8, of which these are the bytes in hexadecimal: "

func isIllegible(name string) bool { return strings.HasPrefix(name, illegibleName) }

// Illegible returns how a note spells a name that cannot be converted to UTF-8.
func Illegible(name []byte) string { return illegibleName + hex.EncodeToString(name) }
