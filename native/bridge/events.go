//go:build cgo

package bridge

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/protocol"
)

// told is what the host knows from its last list of events.
type told struct {
	status   []byte
	kept     []client.KeptWrite
	outcomes int             // that have yet to be acknowledged
	notice   *protocol.Error // likewise
	ended    bool
}

// acknowledge is called when the host has evidently dealt with its last list.
func (s *session) acknowledge() {
	if s.told.outcomes > 0 {
		s.client.Acknowledge(s.told.outcomes)
		s.told.outcomes = 0
	}
	if s.told.notice != nil {
		s.client.AcknowledgeNotice(s.told.notice)
		s.told.notice = nil
	}
}

// events takes the outcomes before the snapshot, which therefore shows each of them.
func (s *session) events() ready {
	s.acknowledge()
	news, ended := s.news.take(), s.client.Err()
	now, first := s.endPages(), s.told.status == nil
	list := []byte{'['}
	separate := func() []byte {
		if len(list) > 1 {
			return append(list, ',')
		}
		return list
	}
	add := func(event any) { list = append(separate(), encode(event)...) }
	addResults := func(at *client.Snapshot) {
		for _, id := range slices.Sorted(maps.Keys(s.queries)) {
			if s.queries[id].isBehind(at) {
				list = s.appendResult(separate(), s.queries[id], at)
			}
		}
	}
	if !s.options.Trace && !s.loggedOut {
		addResults(now)
	}
	if status := encode(statusEvent(now)); !bytes.Equal(status, s.told.status) {
		s.told.status, s.told.notice = status, now.Notice
		add(ready(status))
	}
	if kept := now.KeptWrites(); first || len(kept) != len(s.told.kept) || len(kept) > 0 && &kept[0] != &s.told.kept[0] {
		s.told.kept = kept
		add(keptEvent(kept))
	}
	for _, item := range news {
		switch item := item.(type) {
		case *client.Snapshot:
			addResults(item)
		case client.Outcome:
			s.told.outcomes++
			add(outcomeEvent(item))
		default:
			add(item)
		}
	}
	if ended != nil && !s.told.ended {
		s.told.ended = true
		s.release() // so that the host may open the store again, and may still log out by this client
		add(endedEvent(ended))
	}
	return append(list, ']')
}

func endedEvent(cause error) any { return map[string]any{"event": "ended", "error": describe(cause)} }

func statusEvent(now *client.Snapshot) any {
	type progress struct {
		Received int `json:"received"`
		Total    int `json:"total"`
	}
	return struct {
		Event        string            `json:"event"`
		Connected    bool              `json:"connected"`
		Paused       bool              `json:"paused"`
		Pending      int               `json:"pending"`
		Held         int               `json:"held"`
		Position     protocol.Position `json:"position"`
		Progress     progress          `json:"progress"`
		Stopped      *failure          `json:"stopped,omitempty"`
		Unauthorized *failure          `json:"unauthorized,omitempty"`
		Outdated     *failure          `json:"outdated,omitempty"`
		Notice       *failure          `json:"notice,omitempty"`
	}{
		"status", now.Live, now.Paused, now.Pending, now.Held, now.Position, progress(now.Progress),
		reason(now.Stopped), reason(now.Unauthorized), reason(now.Outdated), reason(now.Notice),
	}
}

func outcomeEvent(o client.Outcome) any {
	event := struct {
		Event string          `json:"event"`
		Write uint64          `json:"write"`
		State string          `json:"state"`
		Error *failure        `json:"error,omitempty"`
		IDs   map[int64]int64 `json:"ids,omitempty"`
		Value json.RawMessage `json:"value,omitempty"`
	}{Event: "outcome", Write: o.Ref, State: "saved", IDs: o.IDs, Value: o.Value}
	if o.Err != nil {
		event.State, event.Error = "rejected", describe(o.Err)
	}
	if errors.Is(o.Err, client.ErrHeld) {
		event.State = "held"
	} else if errors.Is(o.Err, client.ErrUnknown) {
		event.State = "unknown"
	}
	return event
}

func keptEvent(kept []client.KeptWrite) any {
	type write struct {
		Write      uint64          `json:"write"`
		Ops        []protocol.Op   `json:"ops,omitempty"`
		Name       string          `json:"name,omitempty"`
		Args       json.RawMessage `json:"args,omitempty"`
		Error      *failure        `json:"error"`
		Held       bool            `json:"held"`
		MaybeSaved bool            `json:"maybe_saved"`
	}
	writes := make([]write, len(kept))
	for i, k := range kept {
		ops := slices.DeleteFunc(slices.Clone(k.Ops), func(op protocol.Op) bool { return op.Expect != "" }) // conditions
		writes[i] = write{k.Ref, ops, k.Mutator, k.RawArgs, reason(k.Reason), k.Held, k.MaybeSaved}
	}
	return map[string]any{"event": "kept", "writes": writes}
}
