package client

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// slowStorage counts its saves, each of which takes far longer than a patch takes to arrive.
type slowStorage struct{ saves atomic.Int64 }

func (*slowStorage) Load() ([]byte, error) { return nil, nil }

func (s *slowStorage) Save([]byte) error {
	s.saves.Add(1)
	time.Sleep(10 * time.Millisecond)
	return nil
}

func TestPatchesThatWaitShareOneSave(t *testing.T) { patchesShareSaves(t, Observer{}) }

func TestObservedPatchesThatWaitShareOneSave(t *testing.T) {
	var seen atomic.Uint64
	patchesShareSaves(t, Observer{Applied: func(p *protocol.Patch, to protocol.Position) {
		if step := seen.Add(1); to.Step != step || to.Version != p.Version {
			t.Errorf("patch %d, to version %d, was said to lead to %v", step, p.Version, to)
		}
	}})
	if seen.Load() != 1001 {
		t.Errorf("it saw %d patches", seen.Load())
	}
}

func patchesShareSaves(t *testing.T, observer Observer) {
	const patches = 1000
	addrs, peers := listen(t, 1)
	storage := new(slowStorage)
	c := start(t, Options{Addrs: addrs, Storage: storage, Observer: observer})
	q, _ := c.Open(`{"from": "note"}`, nil)
	node := <-peers
	node.load(600_000)
	digest := protocol.Hash(1, row.Row{}.Append(row.Cell{1}))
	for i := range uint64(patches) {
		note := row.Row{}.Append(row.AppendInt(nil, int64(1000+i)))
		digest += protocol.Hash(1, note)
		node.patch(protocol.Patch{
			FromVersion: 5 + i, FromStep: 1 + i, Version: 6 + i,
			Puts: protocol.Items{}.Append(1, note), PutCount: 1, Digest: digest,
		})
	}
	node.say(protocol.Errorf(protocol.WrongUser, "it comes after all the patches"))
	s, _ := c.Wait(deadline(t), func(s *Snapshot) bool { return s.Stopped != nil })
	if rows := len(q.Result().Rows); rows != 1+patches || s.Position.Version != 5+patches {
		t.Errorf("it shows %d rows at %v", rows, s.Position)
	}
	if saves := storage.saves.Load(); saves > patches/2 {
		t.Errorf("%d saves for %d patches", saves, patches)
	}
}

// The client stands still for longer than it would wait for a heartbeat, as its process may, while the node keeps sending.
func TestAClientDoesNotTakeItsOwnPauseForItsNodesSilence(t *testing.T) {
	const beat = 250 * time.Millisecond
	addrs, peers := listen(t, 1)
	c := start(t, Options{Addrs: addrs})
	p := <-peers
	p.load(beat.Milliseconds())
	waitLive(t, c)
	var hangup error
	c.tell(func(time.Time) {
		c.options.Observer.Disconnected = func(_ string, reason error) { hangup = reason }
		p.say(&protocol.Beat{})
		time.Sleep(2 * beat)
	})
	c.tell(func(time.Time) {}) // whatever comes next, such as the app's write, runs the timers
	c.mu.Lock()
	defer c.mu.Unlock()
	if hangup != nil {
		t.Error(hangup)
	}
}
