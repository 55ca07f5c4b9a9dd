//go:build knownbugs

package hub

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

// A change of rules follows a commit so closely that the client's view has yet to be repaired. Its new view takes long.
func TestAHeldGroupGetsACommitThatItsViewsHadYetToTakeIn(t *testing.T) {
	n := newNode(t)
	n.sevens()
	d := n.connect(1)
	d.open(valued, 7)
	n.wait(time.Second)
	n.advance(n.op(row.Insert, "notice", 3, 7))
	before := n.version
	n.stuck = hydrations
	n.migrate(tighten)
	n.wait(time.Second)
	n.expect("the held group's version and rows", []any{d.position.Version, d.rows()}, []any{before, 4})
}
