package hub

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

// A client's socket is busy at a commit. A change of rules then holds its group, whose new views take long.
func TestAHeldGroupGetsTheCommitsFromBeforeTheChangeOfRules(t *testing.T) {
	n := newNode(t)
	n.sevens()
	d := n.connect(1)
	d.open(valued, 7)
	n.wait(time.Second)
	d.busy = true
	n.commit(n.op(row.Insert, "notice", 3, 7))
	before := n.version
	n.stuck = hydrations
	n.migrate(tighten)
	n.commit(n.op(row.Insert, "notice", 4, 7))
	d.busy = false
	n.wait(time.Second)
	n.expect("the held group's version and rows", []any{d.position.Version, d.rows()}, []any{before, 4})
}
