package upstream

import (
	"context"
	"encoding/hex"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/row"
)

// A database in SQL_ASCII stores any bytes as text. If Postgres checked them, one value would end the stream, even in a
// column that is not synced. So the stream takes them as they are, and the decoder checks those that it keeps.

// illegible stands in a note for a value that cannot be sent as UTF-8.
const illegible = "?"

// illegibleName begins what levada.spelled puts in a note for such a name.
const illegibleName = "a name that is no UTF-8, of which these are the bytes in hexadecimal: "

// spelled returns a name of the stream as a note has it.
func spelled(name string) string {
	if utf8.ValidString(name) {
		return name
	}
	return illegibleName + hex.EncodeToString([]byte(name))
}

func isIllegible(name string) bool { return strings.HasPrefix(name, illegibleName) }

func sendsAnyBytes(conn *pgconn.PgConn) bool {
	return conn.ParameterStatus("server_encoding") == "SQL_ASCII"
}

func takeAnyBytes(ctx context.Context, conn *pgconn.PgConn) error {
	return conn.Exec(ctx, "set client_encoding = 'SQL_ASCII'").Close()
}

// isUTF8 reports whether all text in a cell is.
func isUTF8(t *row.Type, cell row.Cell) bool {
	if t.Kind == row.Array && cell != nil {
		for _, rest := cell.Array(); len(rest) > 0; {
			if cell, rest = rest.Next(); !isUTF8(t.Elem, cell) {
				return false
			}
		}
	}
	isText := t.Kind == row.Text || t.Kind == row.Enum || t.Kind == row.JSON || t.Kind == row.Other
	return !isText || utf8.Valid(cell)
}
