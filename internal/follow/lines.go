package follow

import (
	"encoding/json"
	"slices"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/pg/upstream"
	"github.com/levada-sync/levada/internal/sys/checked"
)

const mostLines = 1000

// Lines remembers the line that the node has followed in each epoch and run of Postgres, since a client of an earlier release
// does not. Its file outlives the copy. Only the follower adds to it, and any goroutine may ask.
type Lines struct {
	path string
	list atomic.Pointer[[]followed] // oldest first
}

type followed struct {
	Epoch string
	upstream.Line
}

func openLines(path string) *Lines {
	var list []followed
	_ = json.Unmarshal(checked.ReadFile(path), &list) // a new folder has none
	l := &Lines{path: path}
	l.list.Store(&list)
	return l
}

// Of returns the line that a client may have been told, or "".
func (l *Lines) Of(epoch string, run uint64) string {
	for _, f := range *l.list.Load() {
		if f.Epoch == epoch && f.History == run {
			return f.Line.String()
		}
	}
	return ""
}

func (l *Lines) note(epoch string, line upstream.Line) {
	if l.Of(epoch, line.History) != "" {
		return
	}
	list := *l.list.Load()
	list = append(slices.Clone(list[max(0, len(list)+1-mostLines):]), followed{epoch, line})
	l.list.Store(&list)
	text, _ := json.Marshal(list)       // cannot fail
	_ = checked.WriteFile(l.path, text) // without it, such a client may have to wait for a standby
}
