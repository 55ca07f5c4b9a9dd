//go:build knownbugs

package tail

import (
	"testing"

	"github.com/levada-sync/levada/internal/pg/seal"
)

// A standby that was cut off before the restart has the change and the earlier line's fence, and none of the later line.
func TestAChangeThatIsDecodedAgainKeepsItsEarlierLine(t *testing.T) {
	var q quiet
	q.goOn(seal.Delivery{Line: "0.1.earlier.earlier.10", Version: 0x20}, "0", 1)
	later := line{name: "0.1.later"}
	q.pass(later, []decodedCommit{{version: 0x10, changes: true}, {version: 0x20}})
	for i := range uint64(quietFences) {
		q.pass(later, []decodedCommit{{version: 0x30 + i}})
	}
	if name := q.name(later); name != "0.1.later.earlier.10" {
		t.Errorf("a change that was delivered before counts as new, in %s", name)
	}
}
