package pgdata

import (
	"context"
	"sync"

	"github.com/jackc/pgx/v5"
)

// Fitter asks Postgres what a column stores of a value with more decimals than it has, or more blanks. Any goroutine may use it.
type Fitter struct {
	URL string

	mu    sync.Mutex
	conn  *pgx.Conn
	known map[[2]string]Cell // by the type with its modifier, and the value's text
	err   error
}

// Fit returns the cell as it is if Postgres would refuse it for its length. A failure to ask is kept for Close.
func (f *Fitter) Fit(t *Type, c Cell) Cell {
	if c == nil || t.Fitted == "" {
		return c
	}
	text, err := t.Text(c)
	if err != nil {
		return c
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	key := [2]string{t.Fitted, text}
	if _, ok := f.known[key]; !ok && f.err == nil {
		f.err = f.ask(t, key)
	}
	if fitted := f.known[key]; fitted != nil {
		return fitted
	}
	return c
}

func (f *Fitter) ask(t *Type, key [2]string) (err error) {
	ctx := context.Background()
	if f.conn == nil {
		if f.conn, err = Connect(ctx, f.URL); err != nil {
			return err
		}
		f.known = map[[2]string]Cell{}
	}
	// A cast cuts any text, and an insert only blanks.
	var fitted *string
	err = f.conn.QueryRow(ctx, `SELECT CASE WHEN $2 OR translate(fitted, ' "', '') = translate($1, ' "', '') THEN fitted END
		FROM CAST($1::text::`+t.Fitted+` AS text) fitted`,
		key[1], t.Kind != "text" && (t.Elem == nil || t.Elem.Kind != "text")).Scan(&fitted)
	if f.known[key] = nil; err == nil && fitted != nil {
		f.known[key], err = t.Parse(*fitted)
	}
	return err
}

// Close returns the first failure.
func (f *Fitter) Close() error {
	if f.conn != nil {
		_ = f.conn.Close(context.Background()) // nothing was written
	}
	return f.err
}
