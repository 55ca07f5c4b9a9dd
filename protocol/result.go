package protocol

import (
	"encoding/json"
	"slices"
)

// MaxGeneratedIDs is how many ids one write may have Postgres make.
const MaxGeneratedIDs = 1000

// Saved is the code of a ledger's entry that is no rejection: the write was saved, and the message is a Result in JSON.
const Saved Code = "saved"

// Ledger settles every write up to Last. All were saved except those in Rejected. A first entry with the code Restored
// and no message also stands for each earlier write: their entries may have been acknowledged, and dropped.
type Ledger struct {
	Last     uint64
	Rejected []Rejection
	Results  []Rejection // with the code Saved, for the saved writes that have something to tell
	Runs     Runs
}

// Rejection says why a write was not applied. The ledger in Postgres holds a JSON list of these.
type Rejection struct {
	ID      uint64 `json:"id"`
	Code    Code   `json:"code"`
	Message string `json:"message"`
}

// Result is what a saved write tells its client.
type Result struct {
	// IDs has a table and an id, as IsRealID takes it, for each row whose id Postgres made, in the order of the inserts.
	// If the write had Guessed, a table's first entries are in that order, and the id is empty for a row that has no match.
	IDs   [][2]string     `json:"ids,omitempty"`
	Value json.RawMessage `json:"value,omitempty"` // that a mutator returned
	// Skipped says that a trigger skipped an insert beside a row that the user may not read. The write has committed, but
	// that insert's values may not be stored.
	Skipped bool `json:"skipped,omitempty"`
}

// AddEntries reads the list that a ledger's row in Postgres holds.
func (l *Ledger) AddEntries(list []byte) error {
	var entries []Rejection
	err := json.Unmarshal(list, &entries)
	for _, entry := range entries {
		l.add(entry)
	}
	return err
}

func (l *Ledger) add(entry Rejection) {
	if entry.Code == Saved {
		l.Results = append(l.Results, entry)
	} else if entry.Code == runsCode {
		l.Runs = Runs(entry.Message)
	} else {
		l.Rejected = append(l.Rejected, entry)
	}
}

func (l *Ledger) entries() []Rejection {
	entries := slices.Concat(l.Rejected, l.Results)
	if l.Runs != "" {
		entries = append(entries, Rejection{Code: runsCode, Message: string(l.Runs)})
	}
	return entries
}

// Outcome returns the result of a settled write, or why it was rejected.
func (l *Ledger) Outcome(id uint64) (result Result, rejection *Error) {
	named := func(entry Rejection) bool { return entry.ID == id }
	if i := slices.IndexFunc(l.Rejected, named); i >= 0 {
		return result, &Error{Code: l.Rejected[i].Code, Message: l.Rejected[i].Message}
	}
	if i := slices.IndexFunc(l.Results, named); i >= 0 {
		_ = json.Unmarshal([]byte(l.Results[i].Message), &result) // the write is saved, whatever its backend reported
	} else if r := l.Rejected; len(r) > 0 && r[0].Code == Restored && r[0].Message == "" && r[0].ID > id {
		return result, &Error{Code: Restored}
	}
	return result, nil
}
