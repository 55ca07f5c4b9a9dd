// Package workload reads a folder that describes an app and its traffic (lab/workloads.md), and plays it against
// Postgres: it seeds the database, lists the clients, makes their writes, and makes the other backends' writes.
//
// A mistake in the folder is reported with its file and place. Once Load and Check have returned, a Workload does not
// change, and any goroutine may use it.
package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
)

const manifest = "workload.json"

// Workload is a loaded folder. Its sizes and rates are those at scale 1.
type Workload struct {
	Clients      int                        `json:"clients"`
	GraceS       *float64                   `json:"grace_s"`
	HumanOrder   bool                       `json:"human_order"` // the database's default collation is ICU's root, and not C
	Rules        map[string]Rule            `json:"rules"`
	Queries      map[string]json.RawMessage `json:"queries"` // compact, so that equal queries have equal text
	Panes        map[string]*Pane           `json:"panes"`
	DirectWrites []*DirectWrite             `json:"direct_writes"`
	ClientWrites []*ClientWrite             `json:"client_writes"`

	// Files holds the text of all that was read, so that the workload can be sent to another machine.
	Files map[string][]byte `json:"-"`

	schema, seed, indexes, clients *script
	names                          []name            // every table and column that workload.json mentions
	ranged                         []name            // the columns on whose order a rule depends
	catalog                        map[string]*table // from Check
}

// Rule holds a table's conditions. One that is missing denies.
type Rule struct {
	Read  json.RawMessage `json:"read,omitempty"`
	Write json.RawMessage `json:"write,omitempty"`

	Families []Family `json:"families,omitempty"`
}

// Family is columns that are sent apart from the others. If it has no condition, the table's alone applies.
type Family struct {
	Columns []string        `json:"columns"`
	Read    json.RawMessage `json:"read,omitempty"`
}

// Pane is a set of queries that open and close together.
type Pane struct {
	Queries []string `json:"queries"`
	EveryS  float64  `json:"every_s"` // 0 if it stays open

	params map[string]string // what each entry of a client's list must have, and the place that needs it
}

// DirectWrite is a transaction of another backend. It has one of PerS and EveryS.
type DirectWrite struct {
	Script string  `json:"script"`
	PerS   float64 `json:"per_s"`
	EveryS float64 `json:"every_s"`

	script *script
}

// Load reads a folder and finds every mistake that shows without a database. Check finds the rest.
func Load(folder fs.FS) (*Workload, error) {
	text, err := fs.ReadFile(folder, manifest)
	if err != nil {
		return nil, fmt.Errorf("this is not a workload folder: %w", err)
	}
	w := &Workload{Files: map[string][]byte{manifest: text}}
	if err := decodeManifest(text, w); err != nil {
		return nil, err
	}
	if err := w.validate(); err != nil {
		return nil, err
	}
	for file, into := range map[string]**script{
		"schema.sql": &w.schema, "seed.sql": &w.seed, "indexes.sql": &w.indexes, "clients.sql": &w.clients,
	} {
		*into, err = w.readScript(folder, file, psql)
		if file == "indexes.sql" && errors.Is(err, fs.ErrNotExist) {
			*into, err = &script{file: file}, nil
		}
		if err != nil {
			return nil, err
		}
	}
	for i, d := range w.DirectWrites {
		if d.script, err = w.readScript(folder, path.Clean(d.Script), pgbench); err != nil {
			return nil, fmt.Errorf("%s: direct_writes[%d]: %w", manifest, i, err)
		}
	}
	return w, nil
}

func decodeManifest(text []byte, w *Workload) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(w)
	if err == nil {
		return nil
	}
	offset := int64(len(text))
	var syntax *json.SyntaxError
	var mistyped *json.UnmarshalTypeError
	var field string
	if errors.As(err, &syntax) {
		offset = syntax.Offset
	} else if errors.As(err, &mistyped) {
		offset = mistyped.Offset
	} else if _, scanErr := fmt.Sscanf(err.Error(), "json: unknown field %q", &field); scanErr == nil {
		offset = int64(max(0, bytes.Index(text, []byte(`"`+field+`"`))))
	}
	return fmt.Errorf("%s:%d: %w", manifest, 1+bytes.Count(text[:offset], []byte("\n")), err)
}

// Tables lists every table that a rule, a query or a client's write names.
func (w *Workload) Tables() []string {
	tables := map[string]bool{}
	for _, n := range w.names {
		tables[n.table] = true
	}
	return slices.Sorted(maps.Keys(tables))
}

// PaneNames lists the panes in a fixed order.
func (w *Workload) PaneNames() []string { return slices.Sorted(maps.Keys(w.Panes)) }

// RulesJSON returns the rules as workload.json has them.
func (w *Workload) RulesJSON() json.RawMessage {
	if w.Rules == nil {
		return json.RawMessage("{}")
	}
	text, _ := json.Marshal(w.Rules) // they were decoded from JSON
	return text
}

// nodeRules returns the rules with the columns that the workload's clients write listed for each verb. In a workload
// the "write" rule alone decides, whereas a node must also be told what may be written.
func (w *Workload) nodeRules() map[string]map[string]any {
	rules := map[string]map[string]any{}
	for table, rule := range w.Rules {
		rules[table] = map[string]any{}
		for kind, text := range map[string]json.RawMessage{"read": rule.Read, "write": rule.Write} {
			if text != nil {
				rules[table][kind] = text
			}
		}
		if rule.Write != nil {
			rules[table]["delete"] = rule.Write
		}
		if rule.Families != nil {
			rules[table]["families"] = rule.Families
		}
		for _, verb := range []string{"insert", "update"} {
			if rule.Write != nil {
				rules[table][verb] = map[string]any{"columns": "all"}
				if columns := w.written(table, verb); columns != nil {
					rules[table][verb] = map[string]any{"columns": columns}
				}
			}
		}
	}
	return rules
}

// written lists the columns that the workload's clients name when they insert into a table, or update it.
func (w *Workload) written(table, verb string) (columns []string) {
	for _, write := range w.ClientWrites {
		for _, op := range write.Ops {
			if op.Upsert == table || verb == "insert" && op.Insert == table || verb == "update" && op.Update == table {
				for column := range op.Row {
					if column != op.Serial {
						columns = append(columns, column)
					}
				}
			}
		}
	}
	slices.Sort(columns)
	return slices.Compact(columns)
}

// Config returns the configuration file of a node that serves the workload, and takes tokens signed with secret.
// It declares the workload's queries. After Check, it leaves out the columns that Synced does.
func (w *Workload) Config(secret string) []byte {
	tables := map[string]map[string][]string{}
	for _, name := range w.Tables() {
		tables[name] = map[string][]string{}
		for i, synced := range w.Synced(name) {
			if synced {
				tables[name]["columns"] = append(tables[name]["columns"], w.catalog[name].columns[i].name)
			}
		}
	}
	for name, columns := range w.ByteOrder() {
		tables[name]["byte_order"] = columns
	}
	config := map[string]any{"auth": map[string]string{"secret": secret}, "tables": tables, "rules": w.nodeRules(),
		"text_order": "levada"}
	if w.Queries != nil {
		config["queries"] = w.Queries
	}
	if w.GraceS != nil {
		config["grace_s"] = *w.GraceS
	}
	text, _ := json.MarshalIndent(config, "", "  ") // nothing in it can fail to marshal
	return append(text, '\n')
}
