package check

import (
	"encoding/json"
	"fmt"

	"github.com/levada-sync/levada/lab/check/pgdata"
	"github.com/levada-sync/levada/lab/check/replica"
)

// description is a schema as a node sent it, with what it last meant.
type description struct {
	text   json.RawMessage
	era    *era
	schema replica.Schema
	named  map[pgdata.ColumnName]bool
}

func newDescription(text json.RawMessage) *description {
	var described struct{ Tables []replica.DescribedTable }
	_ = json.Unmarshal(text, &described) // in finds it malformed
	d := &description{text: text, named: map[pgdata.ColumnName]bool{}}
	for _, t := range described.Tables {
		for _, c := range t.Columns {
			d.named[pgdata.ColumnName{Table: t.Name, Name: c.Name}] = c.Name != ""
		}
	}
	return d
}

func (d *description) has(c pgdata.ColumnName) bool { return d != nil && d.named[c] }

// in returns what the description means in an era. It is an error if Postgres then lacks something that it names.
func (d *description) in(e *era) (_ replica.Schema, err error) {
	if d.era != e {
		if d.schema, err = replica.ParseSchema(d.text, e.catalog); err != nil {
			d.era = nil
			return nil, fmt.Errorf("its schema is not Postgres's at that version: %w", err)
		}
		d.era = e
	}
	return d.schema, nil
}

// describe takes the schema of a welcome or of a later message. It holds from the next patch on.
func (c *client) describe(message json.RawMessage) {
	var m struct {
		ID     string `json:"schema_id"`
		Schema json.RawMessage
	}
	if json.Unmarshal(message, &m) != nil || m.ID == "" {
		return
	}
	if c.schemas[m.ID] == nil || !pgdata.IsNull(m.Schema) {
		c.schemas[m.ID] = newDescription(m.Schema)
	}
	c.socket.schema = c.schemas[m.ID]
}
