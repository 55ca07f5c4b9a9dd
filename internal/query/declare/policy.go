package declare

import (
	"context"
	"hash/maphash"
	"log/slog"
	"sync"

	"github.com/levada-sync/levada/internal/query"
)

// The messages with which a node logs an undeclared query. The query's text is the attribute "query".
const (
	RefusedMessage = "refused a query that is not declared"
	ServedMessage  = "served a query that is not declared"
)

// A client chooses what is logged, so both the number of lines for one Set and their length are bounded.
const (
	maxLoggedQueries = 100
	maxLoggedBytes   = 2000
)

// Policy returns what a node does with each query that a client opens: it refuses the undeclared ones, unless anyQuery
// is set. Either way it logs each undeclared text once, without its params, since those are users' data.
// It lets in the instances of kept declarations, and counts those in usage, which may be nil.
func (s *Set) Policy(anyQuery bool, usage *Usage, log *slog.Logger) func(text []byte, params query.Values) error {
	level, message := slog.LevelWarn, RefusedMessage
	if anyQuery {
		level, message = slog.LevelInfo, ServedMessage
	}
	var mu sync.Mutex
	seed, logged := maphash.MakeSeed(), map[uint64]bool{}
	isNews := func(text []byte) bool {
		hash := maphash.Bytes(seed, text)
		mu.Lock()
		defer mu.Unlock()
		if logged[hash] || len(logged) == maxLoggedQueries {
			return false
		}
		logged[hash] = true
		return true
	}
	hasLoggedEnough := func() bool {
		mu.Lock()
		defer mu.Unlock()
		return len(logged) == maxLoggedQueries
	}
	return func(text []byte, params query.Values) error {
		if anyQuery && hasLoggedEnough() { // the check would change nothing, and takes as long as compiling does
			return nil
		}
		err := ErrUndeclared
		if !anyQuery || s.Len() > 0 {
			_, err = s.Check(text, params)
		}
		if err != nil && len(s.schema.KeptQueries) > 0 {
			if label, undeclared := s.kept().Check(text, params); undeclared == nil {
				usage.note(label)
				return nil
			}
		}
		if err != nil && isNews(text) {
			log.Log(context.Background(), level, message, "query", string(text[:min(len(text), maxLoggedBytes)]))
		}
		if anyQuery {
			return nil
		}
		return err
	}
}
