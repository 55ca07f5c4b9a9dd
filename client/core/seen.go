package core

import (
	"bytes"
	"maps"

	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// seenTypes has the labels of the types that columns had while this run of the program was connected, by table and column.
// A Go program has no schema of its own, so these are all that tells for which type it may have made a value. A stored replica
// does not: an earlier version of the program may have left it.
type seenTypes map[[2]string]string

// see keeps the former type of a column that has become JSON, since the program may go on giving it strings.
func (s seenTypes) see(rows *replica.Replica) {
	for _, t := range rows.Schema().Tables {
		for _, c := range t.Columns {
			column, label := [2]string{t.Name, c.Name}, c.Type.Label()
			if s[column] == "" || !row.HoldsJSON(label) {
				s[column] = label
			}
		}
	}
}

// label returns a write's operations with their Seen, each said only once. Only a string can be read in two ways.
func (s seenTypes) label(ops []protocol.Op) []protocol.Op {
	ops = cloneOps(ops)
	said := protocol.ValueTypes{}
	for i, op := range ops {
		seen := map[string]string{}
		maps.Copy(seen, op.Seen)
		op.Seen, ops[i].Seen = nil, nil
		known := said.Next(op)
		for column, value := range op.Row {
			label := s[[2]string{op.Table(), column}]
			stands := label == "" || seen[column] != "" && row.HoldsJSON(label)
			if !stands && known.Types[column] == "" && bytes.ContainsRune(value, '"') {
				seen[column] = label
			}
		}
		if maps.DeleteFunc(seen, func(column, label string) bool { return label == known.Seen[column] }); len(seen) > 0 {
			ops[i].Seen = seen
			said.Next(ops[i])
		}
	}
	return ops
}
