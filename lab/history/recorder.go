package history

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/levada-sync/levada/protocol"
)

const flushBytes = 64 << 10

// Recorder writes one client's history. It keeps no argument after a call, and no file open between calls, since a load
// runner needs its descriptors for sockets. The first error is kept for End. Events after End are ignored.
type Recorder struct {
	path string
	now  func() time.Time

	mu     sync.Mutex
	buffer bytes.Buffer
	ended  bool
	err    error
}

// NewRecorder starts the history dir/name.jsonl, which must not exist yet.
func NewRecorder(dir, name string, now func() time.Time) (*Recorder, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	path := filepath.Join(dir, name+Extension)
	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	return &Recorder{path: path, now: now}, file.Close()
}

// Dialed records where the client is about to connect.
func (r *Recorder) Dialed(addr string) { r.record(&Event{Kind: Dialed, Addr: addr}) }

// Throttled records that frames will be received long after they were sent, through no fault of the node.
func (r *Recorder) Throttled() { r.record(&Event{Kind: Throttled}) }

// Lagged records that the client itself may have kept the next frame waiting.
func (r *Recorder) Lagged() { r.record(&Event{Kind: Lagged}) }

// Sent records a frame that is about to be sent.
func (r *Recorder) Sent(socket int, frame []byte) {
	r.record(&Event{Kind: Sent, Socket: socket, Message: frame})
}

// Queued is Sent for a client that will call Left for each close.
func (r *Recorder) Queued(socket int, frame []byte) {
	r.record(&Event{Kind: Sent, Socket: socket, Message: frame, Queued: true})
}

// Left records that a close has been written to the socket.
func (r *Recorder) Left(frame []byte) { r.record(&Event{Kind: Left, Message: frame}) }

// Received records a frame that is about to be applied.
func (r *Recorder) Received(socket int, binary bool, frame []byte) {
	if binary {
		r.record(&Event{Kind: Received, Socket: socket, Patch: frame})
	} else {
		r.record(&Event{Kind: Received, Socket: socket, Message: frame})
	}
}

// Wrote records the app's next write, counted from 1, before the client is given it.
func (r *Recorder) Wrote(write uint64, mutator string, ops []protocol.Op, expectRejected bool) {
	r.record(&Event{Kind: Wrote, Write: write, Mutator: mutator, Ops: ops, ExpectRejected: expectRejected})
}

// Reported records what the app was told about a write.
func (r *Recorder) Reported(write uint64, outcome Outcome, code protocol.Code, ids map[int64]int64) {
	r.record(&Event{Kind: Reported, Write: write, Outcome: outcome, Code: code, IDs: ids})
}

// Watched gives a number to a query that the app asks, for Showed to refer to.
func (r *Recorder) Watched(watch int, query json.RawMessage, params map[string]json.RawMessage) {
	r.record(&Event{Kind: Watched, Watch: watch, Query: query, Params: params})
}

// Showed records an answer that the app was given, computed from the replica at step, when lastWrite was the app's
// latest write. Answers are large, and each is checked by itself, so a caller may record only some.
func (r *Recorder) Showed(watch int, step, lastWrite uint64, complete bool, rows []Row) {
	r.record(&Event{Kind: Showed, Watch: watch, Step: step, Write: lastWrite, Complete: complete, Rows: rows})
}

// End finishes the history. See Event.Stayed.
func (r *Recorder) End(stayed bool) error {
	r.record(&Event{Kind: Ended, Stayed: stayed})
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.err
}

func (r *Recorder) record(event *Event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ended || r.err != nil {
		return
	}
	event.Time = r.now().UnixMicro()
	r.ended = event.Kind == Ended
	r.err = json.NewEncoder(&r.buffer).Encode(event)
	if r.err == nil && (r.ended || r.buffer.Len() >= flushBytes) {
		r.err = r.flush()
	}
}

func (r *Recorder) flush() error {
	file, err := os.OpenFile(r.path, os.O_APPEND|os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = r.buffer.WriteTo(file)
	return errors.Join(err, file.Close())
}
