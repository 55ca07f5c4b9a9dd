package core

import (
	"encoding/json"

	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/protocol"
)

// format1 has the fields that a state of that format has besides those of saved.
type format1 struct {
	Labelled bool `json:"labelled"` // its writes have had their Seen
	Pending  []struct {
		Needs    map[string]uint64 `json:"needs"`    // not empty if it has been given a real id
		Resolved bool              `json:"resolved"` // says the same
		Doubt    string            `json:"doubt"`    // it was sent before a restore that left some tables as they were
	} `json:"pending"`
}

// upgrade completes a state of format 1. That does not say which patch brought a real id, but none came after its rows.
func (s *saved) upgrade(state []byte) error {
	var old format1
	if err := json.Unmarshal(state, &old); err != nil {
		return err
	}
	basis := protocol.Basis(s.Line, s.Position)
	for i := range s.MadeIDs {
		s.MadeIDs[i].Basis = basis
	}
	for i, was := range old.Pending {
		w := &s.Pending[i]
		if w.Basis == "" && s.Line == "" {
			w.Basis = basis
		}
		if len(was.Needs) > 0 || was.Resolved {
			w.addBasis(basis)
		}
		if was.Doubt != "" {
			w.Hold, w.Unsure = "it was sent before a restore, and a table that the backup lacks may have it", true
		}
		if w.Barrier {
			w.Run, w.Origin, w.Basis, w.Hold = w.launch(), "", "", ""
		}
	}
	if rows, err := replica.New(s.Schema); err == nil && !old.Labelled {
		s.label(rows)
	}
	return nil
}

// label gives the writes the types of the replica that was stored with them, if they have room.
func (s *saved) label(rows *replica.Replica) {
	stored, ws := seenTypes{}, writes{pending: s.Pending}
	stored.see(rows)
	for i, w := range s.Pending {
		w.Ops = stored.label(w.Ops)
		if size, err := measure(w, maxWriteBytes); err == nil && size+ws.growth(&w) <= maxWriteBytes {
			s.Pending[i].Ops = w.Ops
		}
	}
}
