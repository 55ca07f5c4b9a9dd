package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/levada-sync/levada/internal/pg/pghosts"
	"github.com/levada-sync/levada/internal/sys/checked"
)

// rememberTimeline keeps the latest line of Postgres's history in the folder, so that a restart cannot lead back to a
// former primary.
func (n *Node) rememberTimeline() {
	const width = 200 // the note is overwritten in place, within one sector, so neither a full disk nor a power cut spoils it
	path := filepath.Join(n.options.Data, "timeline")
	n.db.Primaries.Remember(readTimeline(path), func(l pghosts.Branch) {
		text, _ := json.Marshal(l) // cannot fail
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_SYNC, 0o600)
		if err == nil {
			_, err = file.Write(checked.Line(fmt.Appendf(nil, "%-*s", width, text)))
			err = errors.Join(err, file.Close())
		}
		if err != nil {
			n.options.Logger.Warn("cannot note which timeline Postgres is on", "error", err)
		}
	})
}

func readTimeline(path string) (l pghosts.Branch) {
	if json.Unmarshal(checked.ReadFile(path), &l) != nil {
		return pghosts.Branch{}
	}
	if file, err := os.Stat(path); err == nil && l.Seen == 0 { // an earlier release wrote the note as it came to the line
		l.Seen = file.ModTime().UnixMicro()
	}
	return l
}
