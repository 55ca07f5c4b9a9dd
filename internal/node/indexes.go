package node

import (
	"os"
	"path/filepath"

	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/checked"
)

// A file names the indexes that traffic has shown a need for. Without it a restarted node would delete those, and serve slowly
// until it had learned and built each again.

func (n *Node) learnedFile() string { return filepath.Join(n.options.Data, "indexes") }

// wantIndexes is called in a tick, which must not wait for the disk.
func (n *Node) wantIndexes(specs []store.IndexSpec) {
	n.follower.Want(specs)
	n.noting.Go(n.noteLearned)
}

func (n *Node) noteLearned() {
	n.noteMu.Lock()
	defer n.noteMu.Unlock()
	if text := n.engine.LearnedIndexes(); text != nil {
		_ = checked.WriteFile(n.learnedFile(), text) // they would only be learned again
	} else {
		_ = os.Remove(n.learnedFile())
	}
}
