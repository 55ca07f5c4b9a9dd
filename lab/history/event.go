// Package history is the format in which the life of one full client is recorded for the checker, with a recorder and
// a reader. A history is a file NAME.jsonl of events, one JSON object a line, in the order in which they happened, so a
// client in any language can write one. It holds the client's tokens, from which the checker takes its claims.
//
// A Recorder may be used by any goroutine. The package evaluates nothing.
package history

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"

	"github.com/levada-sync/levada/protocol"
)

// Extension ends the name of every history file.
const Extension = ".jsonl"

// Kind says what happened, and so which fields of an Event are set.
type Kind string

// The kinds. A frame is recorded before it is sent or applied, and a write before it is shown or sent.
const (
	Sent     Kind = "sent"     // Socket, Message
	Received Kind = "received" // Socket, Message or Patch, and perhaps Arrived
	Wrote    Kind = "wrote"    // Write, Ops, Mutator, ExpectRejected: the app made a write
	Reported Kind = "reported" // Write, Outcome, Code, IDs: the app was told what became of it
	Watched  Kind = "watched"  // Watch, Query, Params: the app asked a query
	Showed   Kind = "showed"   // Watch, Step, Write, Complete, Rows: the app was given an answer
	Ended    Kind = "ended"    // Stayed: the last event

	// A history that browser tabs share has these, and each hello in it names its Tab.
	Elected Kind = "elected" // Tab: the browser has granted it the leader's lock
	Deposed Kind = "deposed" // Tab: the browser has told it that another tab took that lock

	// These only explain a late end of a grace period, so a history may leave them out.
	Left      Kind = "left"      // Message: a close that was Sent with Queued has now been written to the socket
	Dialed    Kind = "dialed"    // Addr: the next hello goes there
	Throttled Kind = "throttled" // from here on, the client reads slowly on purpose
	Lagged    Kind = "lagged"    // the next frame may have lain unread for over a second, as the client was busy
)

// Outcome is what the app was told about a write.
type Outcome string

// The outcomes.
const (
	Saved    Outcome = "saved"
	Rejected Outcome = "rejected"
	Unknown  Outcome = "unknown" // allowed only for a held write, or after the error client_expired
)

// Event is one line of a history.
type Event struct {
	Kind Kind  `json:"kind"`
	Time int64 `json:"us"` // microseconds since 1970, by the client's clock

	Socket  int             `json:"socket,omitempty"`  // any number that tells this client's sockets apart
	Message json.RawMessage `json:"message,omitempty"` // a text frame
	Patch   []byte          `json:"patch,omitempty"`   // a binary frame, in base64
	Addr    string          `json:"addr,omitempty"`
	Queued  bool            `json:"queued,omitempty"` // a close is on its way only from its Left on
	Tab     int             `json:"tab,omitempty"`    // any number but 0; a tab that is reloaded gets another
	// Arrived is when a frame reached the client's machine, if that is known. The node is then timed by it, and not by
	// when a busy client got to the frame.
	Arrived int64 `json:"arrived_us,omitempty"`

	// Write counts the app's writes from 1. It equals the protocol's write id until the client becomes a new group.
	// In Showed it is the last write that had been made when the answer was computed.
	// With a Mutator, Ops may say all that it does, on the client and in Postgres. Its effects are then checked.
	Write          uint64          `json:"write,omitempty"`
	Ops            []protocol.Op   `json:"ops,omitempty"`
	Mutator        string          `json:"mutator,omitempty"`
	ExpectRejected bool            `json:"expect_rejected,omitempty"`
	Outcome        Outcome         `json:"outcome,omitempty"`
	Code           protocol.Code   `json:"code,omitempty"`
	IDs            map[int64]int64 `json:"ids,omitempty"` // that Postgres made, by the temporary ids that stood for them

	Watch    int                        `json:"watch,omitempty"` // the recorder's own number, not the protocol's id
	Query    json.RawMessage            `json:"query,omitempty"`
	Params   map[string]json.RawMessage `json:"params,omitempty"`
	Step     uint64                     `json:"step,omitempty"` // of the replica that the answer was computed from
	Complete bool                       `json:"complete,omitempty"`
	Rows     []Row                      `json:"rows,omitempty"`

	// Stayed says that the client was still running some time after all faults and all writers had stopped, and so must
	// have converged. It is false for a client that left earlier.
	Stayed bool `json:"stayed,omitempty"`
}

// Row is one row of an answer, with pending writes on top. It has either Cells or Values. An aggregate has a row for each
// group, or just one, with the grouping columns and then one that is named after the function.
type Row struct {
	Cells   []byte                     `json:"cells,omitempty"`  // the row as the protocol encodes it, in base64
	Absent  []string                   `json:"absent,omitempty"` // the columns whose Cells are only stand-ins, and which the app is not shown
	Values  map[string]json.RawMessage `json:"values,omitempty"` // literals by column; one left out is NULL, or has no value yet
	Related map[string][]Row           `json:"related,omitempty"`
}

// Read yields the events of a file. An error is the last thing that it yields.
func Read(path string) iter.Seq2[*Event, error] {
	return func(yield func(*Event, error) bool) {
		file, err := os.Open(path)
		if err != nil {
			yield(nil, err)
			return
		}
		defer file.Close()
		lines := bufio.NewReaderSize(file, 1<<16)
		for number := 1; ; number++ {
			line, err := lines.ReadBytes('\n')
			if errors.Is(err, io.EOF) && len(bytes.TrimSpace(line)) == 0 {
				return
			}
			event := new(Event)
			if err == nil || errors.Is(err, io.EOF) {
				err = json.Unmarshal(line, event)
			}
			if err != nil {
				yield(nil, fmt.Errorf("%s:%d: %w", path, number, err))
				return
			}
			if !yield(event, nil) {
				return
			}
		}
	}
}
