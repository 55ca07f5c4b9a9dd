package schema

import (
	"bytes"
	"encoding/json"
	"maps"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/row"
)

// change is the text of a partial row. Its names differ from a state's, so that neither can be read as the other.
type change struct {
	Number, Serial uint32
	Changed        map[string]*Entry
	Stored         json.RawMessage `json:",omitempty"`
}

// RevisionsSQL gives the texts that ParseState takes for the state at the version $1.
const RevisionsSQL = `array(select state from levada.revision where version <= $1 and version >= (
	select max(version) from levada.revision where version <= $1 and not partial) order by version)`

func (s *State) Text() string {
	text, _ := json.Marshal(s) // nothing in it can fail to marshal
	return string(text)
}

func (s *State) TextAfter(was *State) string {
	c := change{Number: s.Number, Serial: s.Serial, Changed: map[string]*Entry{}}
	for name, e := range s.Entries {
		if e != was.Entries[name] {
			c.Changed[name] = e
		}
	}
	if !bytes.Equal(s.Stored, was.Stored) {
		c.Stored = s.Stored
	}
	text, _ := json.Marshal(c) // nothing in it can fail to marshal
	return string(text)
}

var errDamagedRevision = pg.SetupError("levada.revision is damaged: run DELETE FROM levada.epoch, which starts a new epoch")

// ParseState takes a whole text, and the partial ones after it.
func ParseState(texts ...[]byte) (*State, error) {
	s := new(State)
	if len(texts) == 0 || json.Unmarshal(texts[0], s) != nil || s.Entries[row.Ledger().Name] == nil {
		return nil, errDamagedRevision
	}
	for _, text := range texts[1:] {
		var c change
		if json.Unmarshal(text, &c) != nil {
			return nil, errDamagedRevision
		}
		maps.Copy(s.Entries, c.Changed)
		if s.Number, s.Serial = c.Number, c.Serial; c.Stored != nil {
			s.Stored = c.Stored
		}
	}
	for _, e := range s.Entries {
		e.complete()
	}
	s.Schema = s.assemble()
	return s, nil
}
