package node

import (
	"path/filepath"

	"github.com/levada-sync/levada/internal/sys/checked"
)

// The file "followed" has the address at which the node last caught up, and so the one that its schema came from.
// The note "upstream" cannot tell that: it has a new address before the node has a copy from there.
func (n *Node) followedFile() string { return filepath.Join(n.options.Data, "followed") }

// recallFollowed takes the address in that note, which counts for an earlier release's folder.
func (n *Node) recallFollowed(noted string) {
	if text := checked.ReadFile(n.followedFile()); text != nil {
		n.followed = string(text)
	} else {
		n.followed = noted
		_ = checked.WriteFile(n.followedFile(), []byte(noted))
	}
	if n.followed == n.db.Address() {
		n.db.Installation.FollowedHere()
	}
}

func (n *Node) noteFollowed() {
	if now := n.db.Address(); now != n.followed && checked.WriteFile(n.followedFile(), []byte(now)) == nil {
		n.followed = now
	}
}
