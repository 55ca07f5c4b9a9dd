//go:build knownbugs

package hub

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/protocol"
)

const tasksOfAProject = `{"from": "task", "where": ["project", "=", {"param": "p"}]}`

// Many users share one list of 9,000 rows, and hold nothing else. Ten others each have a list of their own, and the last of
// those takes the node just over its memory. Ending any one of those ten lists would be enough.
func overfillBesideASharedList(t *testing.T, ownRows int) {
	const sharers, owners = 200, 10
	n := newNodeOf(t, openRules, trackerTables(), roomForLongLists)
	n.insert("task", 9000, func(i int) []int { return []int{i, 0, i} })
	n.insert("task", owners*ownRows, func(i int) []int { return []int{10_000 + i, 1 + i%owners, i} })
	var sharing, owning []*device
	for person := range sharers {
		d := n.connect(person)
		d.open(tasksOfAProject, 0)
		sharing = append(sharing, d)
	}
	for person := range owners {
		if n.wait(time.Second); person == owners-1 {
			n.config.Limits.NodeBytes = n.Memory() + 4000
		}
		d := n.connect(sharers + person)
		d.open(tasksOfAProject, 1+person)
		owning = append(owning, d)
	}
	n.wait(time.Second)
	refused := func(devices []*device) (count int) {
		for _, d := range devices {
			count += int(bit(d.states[0].State == protocol.Refused))
		}
		return count
	}
	t.Logf("refused: %d of the %d who share a list, and %d of the %d with lists of their own",
		refused(sharing), sharers, refused(owning), owners)
	if lost := refused(sharing) + refused(owning); lost > 10 {
		t.Errorf("%d users lost their query because the node was over its memory by less than one list", lost)
	}
}

func TestAFullNodeEvictsFewUsers(t *testing.T) {
	t.Run("control: the own lists are the larger", func(t *testing.T) { overfillBesideASharedList(t, 10_000) })
	t.Run("the shared list is the larger", func(t *testing.T) { overfillBesideASharedList(t, 6000) })
}
