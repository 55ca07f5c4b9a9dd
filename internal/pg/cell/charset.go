package cell

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg/stream"
	"github.com/levada-sync/levada/internal/row"
)

// ErrUnasked says that a Charset could not ask Postgres, so nothing is known of the value.
var ErrUnasked = errors.New("asking Postgres for a character")

// Charset turns the text of a database that is not in UTF-8 into UTF-8. A nil Charset leaves text as it is.
//
// Such text can have bytes that stand for no character. If Postgres converted a stream, one of those would end it, even in a column
// that is not synced. So the stream comes as it is stored, and only what is synced is converted. Postgres is asked once for each
// character, so the result is that of a copy. One goroutine uses a Charset.
type Charset struct {
	running  context.Context
	conn     *pgx.Conn
	encoding string
	known    map[string][]byte // by character; nil for one that UTF-8 lacks
}

// NewCharset returns that of a connection's database. It uses the connection only within its own methods.
func NewCharset(running context.Context, conn *pgx.Conn) *Charset {
	encoding := conn.PgConn().ParameterStatus("server_encoding")
	if encoding == "UTF8" {
		return nil
	}
	return &Charset{running: running, conn: conn, encoding: encoding, known: map[string][]byte{}}
}

// Shrinks reports whether UTF-8 may be the shorter form. A binary stream could then leave out a value that is short enough.
func (c *Charset) Shrinks() bool { return c != nil && strings.HasPrefix(c.encoding, "EUC_") }

// Text fails with ErrTooLarge if a character cannot be converted, since such a value is treated as one that is too long.
func (c *Charset) Text(text []byte) ([]byte, error) {
	switch {
	case c == nil || len(text) > maxTextBytes || !slices.ContainsFunc(text, func(b byte) bool { return b >= utf8.RuneSelf }):
		return text, nil
	case c.encoding == "SQL_ASCII" && utf8.Valid(text):
		return text, nil
	case c.encoding == "SQL_ASCII":
		return nil, ErrTooLarge
	}
	converted := make([]byte, 0, len(text)*3/2)
	for len(text) > 0 {
		stored := text[:min(c.width(text[0]), len(text))]
		character, err := c.character(stored)
		if err != nil {
			return nil, err
		}
		converted, text = append(converted, character...), text[len(stored):]
	}
	return converted, nil
}

// width returns the bytes of a character, given its first.
func (c *Charset) width(first byte) int {
	const shiftTwo, shiftThree = 0x8e, 0x8f
	switch {
	case first < utf8.RuneSelf || !c.Shrinks():
		return 1
	case first == shiftTwo && c.encoding == "EUC_TW":
		return 4
	case first == shiftThree:
		return 3
	}
	return 2
}

func (c *Charset) character(stored []byte) ([]byte, error) {
	if stored[0] < utf8.RuneSelf {
		return stored, nil
	}
	character, asked := c.known[string(stored)]
	if !asked {
		err := c.conn.QueryRow(c.running, "select convert($1, getdatabaseencoding(), 'UTF8')", stored).Scan(&character)
		if err != nil && !unconvertible(err) {
			return nil, fmt.Errorf("%w: %w", ErrUnasked, err)
		}
		c.known[string(stored)] = character
	}
	if character == nil {
		return nil, ErrTooLarge
	}
	return character, nil
}

// Binary is Text for all the text in a value of Postgres's binary format.
func (c *Charset) Binary(t *row.Type, value []byte) ([]byte, error) {
	switch {
	case c == nil || value == nil || len(value) > maxTextBytes:
		return value, nil
	case t.Kind == row.Text || t.Kind == row.Enum || t.Kind == row.JSON:
		return c.Text(value)
	case t.Kind != row.Array:
		return value, nil
	}
	w := stream.Reader{Rest: value}
	w.Take(8 + 8*w.Int32()) // the rest of its header, and its dimensions
	converted := bytes.Clone(value[:len(value)-len(w.Rest)])
	for len(w.Rest) > 0 {
		element, err := c.Binary(t.Elem, w.Value())
		if err != nil {
			return nil, err
		}
		size := len(element)
		if element == nil {
			size = -1
		}
		converted = append(binary.BigEndian.AppendUint32(converted, uint32(size)), element...)
	}
	if w.Short {
		return nil, ErrMalformed
	}
	return converted, nil
}
