package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/levada-sync/levada/internal/sys/checked"
)

// The note "upstream" has a new address before the node has a copy from there, so the folder's schema may be from either.
// The file "moved" exists from just before that note changes until the node has caught up.
func (n *Node) movedFile() string { return filepath.Join(n.options.Data, "moved") }

func (n *Node) noteMoved() error { return checked.WriteDurably(n.movedFile(), nil) }

func (n *Node) noteCaughtUp() { _ = os.Remove(n.movedFile()) }

// schemaIsFromNote reports whether the folder's schema came from the address in that note.
func (n *Node) schemaIsFromNote() bool {
	_, err := os.Stat(n.movedFile())
	return errors.Is(err, fs.ErrNotExist)
}
