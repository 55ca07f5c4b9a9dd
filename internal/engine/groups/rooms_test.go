package groups

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

const taskRooms = `{"task": {"read": ` + isMember + `, "room": true}}`

// watchRoom returns what the gate of a task's room has told, without repeats.
func (d *device) watchRoom(task int) *[]string {
	told := new([]string)
	d.group.WatchRoom("task", query.Values{"id": fmt.Append(nil, task)}, func(room string, refusal *protocol.Error) {
		word := "doubt"
		if refusal != nil {
			word = string(refusal.Code)
		} else if room != "" {
			word = "in"
		}
		*told = slices.Compact(append(*told, word))
	})
	return told
}

func last(told *[]string) string { return (*told)[len(*told)-1] }

func TestAMembershipThatIsNeverCommittedOpensNoRoom(t *testing.T) {
	n := newNodeOf(t, taskRooms, trackerTables())
	n.commit(n.op(row.Insert, "task", 1, 7, 0))
	told := n.connect(1).watchRoom(1)
	n.wait(time.Second)
	n.advancePartway(n.op(row.Insert, "member", 7, 1))
	n.wait(time.Second)
	n.commit(n.op(row.Delete, "member", 7, 1))
	n.expect("it was let in", slices.Contains(*told, "in"), false)

	n.advancePartway(n.op(row.Insert, "member", 7, 1))
	n.wait(time.Second)
	n.commit(n.op(row.Insert, "notice", 1, 1))
	n.expect("after a commit of several ticks", last(told), "in")
}

func TestARoomWhoseGateFallsBehindIsInDoubt(t *testing.T) {
	n := newNodeOf(t, taskRooms, trackerTables())
	n.commit(n.op(row.Insert, "task", 1, 7, 0), n.op(row.Insert, "member", 7, 1))
	told := n.connect(1).watchRoom(1)
	n.wait(time.Second)
	n.expect("at first", last(told), "in")
	n.stuck = viewWork
	n.commit(n.op(row.Delete, "member", 7, 1))
	for i := range 30 {
		n.advance(n.op(row.Insert, "notice", i, 0))
		n.wait(100 * time.Millisecond)
	}
	n.expect("while the gate gets no core", last(told), "doubt")
	n.unstick()
	n.wait(time.Second)
	n.expect("afterwards", last(told), "forbidden")
}

func TestAUserWhoseRoomsFillTheNodeLosesThem(t *testing.T) {
	const limit = 64 << 10
	n := newNodeOf(t, taskRooms, trackerTables(), func(c *Config) { c.Limits.NodeBytes = limit })
	d := n.connect(1)
	first := d.watchRoom(0)
	for task := range 1000 {
		d.watchRoom(1 + task)
	}
	n.wait(time.Second)
	atMost(t, "bytes", n.Memory(), limit)
	n.expect("its first room", last(first), "unavailable")
}

func TestARoomNeedsASession(t *testing.T) {
	n := newNodeOf(t, `{"task": {"read": ["project", "=", {"auth": "project"}], "room": true},
		"notice": {"session": {"while": ["id", "=", {"auth": "login"}]}}}`, trackerTables())
	n.commit(n.op(row.Insert, "task", 1, 7, 0), n.op(row.Insert, "notice", 1, 0))
	token := func(login, project string) query.Values {
		return query.Values{"sub": []byte("1"), "login": []byte(login), "project": []byte(project)}
	}
	enter := func(claims query.Values) (*device, *[]string) {
		d := n.connect(1)
		d.group.Refresh(claims)
		told := d.watchRoom(1)
		n.wait(time.Second)
		return d, told
	}
	_, inside := enter(token("1", "7"))
	outsider, outside := enter(token("1", "8"))
	n.expect("at first", []string{last(inside), last(outside)}, []string{"in", "forbidden"})

	n.commit(n.op(row.Insert, "notice", 2, 0))
	n.stuck = hydrations
	outsider.group.Refresh(token("2", "7"))
	n.wait(time.Second)
	n.expect("with a token that may have been revoked", last(outside), "doubt")
	n.unstick()
	n.wait(time.Second)
	n.expect("once that has been checked", last(outside), "in")

	n.commit(n.op(row.Delete, "notice", 1))
	n.wait(farewell / 2)
	n.expect("when one session has ended", []string{last(inside), last(outside)}, []string{"forbidden", "in"})
}

func TestARemovalThatIsNeverCommittedForbidsNoRoom(t *testing.T) {
	n := newNodeOf(t, taskRooms, trackerTables())
	n.commit(n.op(row.Insert, "task", 1, 7, 0), n.op(row.Insert, "member", 7, 1), n.op(row.Insert, "member", 7, 2))
	one, two := n.connect(1), n.connect(2)
	n.wait(time.Second)
	n.advancePartway(n.op(row.Delete, "member", 7, 1), n.op(row.Delete, "member", 7, 2))
	stays, goes := one.watchRoom(1), two.watchRoom(1)
	n.wait(time.Second)
	n.commit(n.op(row.Insert, "member", 7, 1))
	n.expect("it was refused", slices.Contains(*stays, "forbidden"), false)
	n.expect("after the commit", []string{last(stays), last(goes)}, []string{"in", "forbidden"})
}
