package query

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/levada-sync/levada/internal/query/traced"
	"github.com/levada-sync/levada/internal/row"
)

// Limits on the values of one query or rule, whether they are literals, params or claims. A value is compared with
// every row that a view reads, and is copied into the key of every seek, so its length multiplies the cost of both.
const (
	// MaxValueBytes bounds the JSON of a text, a bytea or a value that is synced as text.
	// It is three times the most that Postgres can index.
	MaxValueBytes = 8 << 10
	// maxScalarBytes bounds the JSON of any other value. A numeric column can declare 1,000 digits.
	maxScalarBytes = 1024
	// maxOperandBytes bounds all values together, once they are parsed: the five bytes of 1e999 make a thousand.
	maxOperandBytes = 4 * MaxBytes
)

// operandReader parses the values of one query or rule, within the limits.
type operandReader struct{ bytes int }

func (r *operandReader) exhausted() bool { return r.bytes > maxOperandBytes }

// MostValueBytes bounds the JSON of a value of a column's type.
func MostValueBytes(t *row.Type) int {
	if t.Kind == row.Text || t.Kind == row.Bytes || t.Kind == row.Other {
		return MaxValueBytes
	}
	return maxScalarBytes
}

func (r *operandReader) parse(t *row.Type, text []byte) (row.Cell, error) {
	limit := MostValueBytes(t)
	if t == row.Scalar && bytes.HasPrefix(text, []byte(`"`)) {
		limit = MaxValueBytes
	}
	if len(text) > limit {
		return nil, fmt.Errorf("%w: a value of type %s is over %d bytes", ErrShape, t.Name, limit)
	}
	if !r.exhausted() {
		value, err := t.ParseJSON(text)
		if r.bytes += max(len(text), len(value)); !r.exhausted() {
			if err := cmp.Or(err, t.CheckSpelling(value)); err != nil {
				return nil, err
			}
			return value, nil
		}
	}
	return nil, fmt.Errorf("%w: its values are over %d bytes", ErrShape, maxOperandBytes)
}

// CheckValues refuses a query whose values, with those of its rules, are too many. A param can be used many times.
func (b *Binding) CheckValues(q *Query) error {
	weight := b.Trace.Meter(maxOperandBytes)
	if q.weigh(&weight); weight.Over() {
		return fmt.Errorf("%w: its values are over %d bytes", ErrShape, maxOperandBytes)
	}
	return nil
}

func (q *Query) weigh(m *traced.Meter) {
	if q.Where.weigh(m); q.Ranking != nil {
		q.Ranking.Bounds.weigh(m)
	} else if q.Aggregate != nil && q.Aggregate.Top != nil {
		q.Aggregate.Top.Bounds.weigh(m)
	}
	for _, r := range q.Related {
		r.Query.weigh(m)
	}
}

func (c *Cond) weigh(m *traced.Meter) {
	m.Add(c.Operands)
	for _, p := range c.Parts {
		p.weigh(m)
	}
	if c.Query != nil {
		c.Query.weigh(m)
	}
}
