package sim

import (
	"maps"
	"slices"

	"github.com/levada-sync/levada/internal/engine/patch"
	recordcode "github.com/levada-sync/levada/internal/session/record"
	"github.com/levada-sync/levada/internal/session/resume"
	"github.com/levada-sync/levada/lab/oracle/cases"
	"github.com/levada-sync/levada/protocol"
)

// recordTable stands in for the table of records, and is worse than any: writes land in any order, with no fence, and
// what has landed can be lost or damaged. The hub's choice of when to write, the encoding and the resuming are real.
type recordTable struct {
	values  map[string][]byte // by client id
	writing []recordWrite
}

type recordWrite struct {
	by    *socket
	step  uint64
	value []byte
}

func (s *socket) takeRecord(r *patch.Record) {
	value := recordcode.Encode(r)
	back, err := recordcode.Decode(s.clientID, value)
	cases.Must(err)
	if !maps.Equal(keys{}.set(back.Keys, true), s.sent) || back.Position.Step != s.step {
		cases.Fail("record", "the record of client %d is not what it was sent", s.client.number)
	}
	s.Counts["records"]++
	s.records.writing = append(s.records.writing, recordWrite{s, r.Position.Step, value})
}

// landRecord makes one of the writes durable, and mostly tells its socket.
func (w *world) landRecord() bool {
	writing := w.records.writing
	if len(writing) == 0 {
		return false
	}
	i := w.rand.IntN(len(writing))
	write := writing[i]
	w.records.values[write.by.clientID], w.records.writing = write.value, slices.Delete(writing, i, i+1)
	if w.rand.IntN(8) > 0 {
		write.by.Send(&protocol.Stored{Step: write.step})
	}
	return true
}

func (s *socket) spoilRecord() {
	if value := s.records.values[s.clientID]; value != nil && s.noisy() {
		value[s.rand.IntN(len(value))]++
		return
	}
	delete(s.records.values, s.clientID)
}

// recordedKeys returns what the record and a hello say that the client holds, or nil if there is no sound record.
func (s *socket) recordedKeys(held *protocol.Held) keys {
	stored, err := recordcode.Decode(s.clientID, s.records.values[s.clientID])
	if err != nil {
		return nil
	}
	var emptying protocol.Patch // needs no row, and so deletes every key
	resume.Amend(stored.Keys, held.Gained, held.Lost).At(0).Finish(&emptying)
	return keys{}.set(emptying.Deletes, true)
}
