package checkpoint

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/store/folder"
	"github.com/levada-sync/levada/internal/store/run"
)

// Peer is a connection to another node's Give. Close may be called again, and ends a Read or Write that is waiting.
type Peer = io.ReadWriteCloser

// SmallestFirst returns runs in the order in which the source is asked for them.
func SmallestFirst(runs []folder.Run) []folder.Run {
	return slices.SortedStableFunc(slices.Values(runs), func(a, b folder.Run) int { return cmp.Compare(a.Seal.Size, b.Seal.Size) })
}

// Receiver is where a checkpoint goes.
type Receiver struct {
	Dir       folder.Dir
	SmallRun  int64         // a run up to this size is not worth a helper
	IdleGiver time.Duration // after which a peer is asked for a run that another is giving
	// Accept is asked before a helper's own checkpoint is fetched. It is given the helper's place, counted from 1.
	Accept func(peer int, head Head) error
}

// fetch shares out the runs of a checkpoint. The source takes the smallest, which only it has, and helpers the largest.
type fetch struct {
	to        Receiver
	ctx       context.Context // ends once all runs have come, or the source has failed
	end       func()          // is called under mu
	receiving sync.WaitGroup
	racing    sync.Mutex // one helper at a time is a rival

	bytes, partial atomic.Int64 // that have come in all, and of the runs that are being received

	mu      sync.Mutex
	missing []folder.Run         // the smallest first
	givers  map[folder.RunID]int // how many peers are giving each
	come    map[folder.RunID]run.Seal
	winner  *Head // of a rival that has finished first
}

// Fetch gets the runs of a head that ReadHead has read from the source. It returns that head, or else a helper's whose runs were
// all there sooner.
//
// Copies that descend from one share their large runs, which are seldom merged. So helpers, each of which connects to
// another peer, give some of those at the same time. What a helper fails to give, the source does.
// A peer that has nothing else to give is also asked for a run that another has begun, and the first to finish wins.
// Fetch does not wait for a helper that has yet to connect.
func (to Receiver) Fetch(head Head, source Peer, helpers []func() (Peer, error)) (Head, error) {
	runs := SmallestFirst(head.Manifest.Runs)
	f := to.begin(context.Background(), slices.Clone(runs))
	for i, connect := range helpers {
		next := len(runs) - 2 - i
		hasLargeRun := next >= 0 && runs[next].Seal.Size > to.SmallRun
		go func() {
			if hasLargeRun || f.lasts(to.IdleGiver) {
				f.help(i+1, connect)
			}
		}()
	}
	if err := f.finish(f.takeFrom(source, runs, slices.All)); f.winner == nil {
		return head, err
	}
	return *f.winner, nil
}

func (to Receiver) begin(ctx context.Context, runs []folder.Run) *fetch {
	f := &fetch{to: to, missing: runs, givers: map[folder.RunID]int{}, come: map[folder.RunID]run.Seal{}}
	f.ctx, f.end = context.WithCancel(ctx)
	return f
}

// finish takes the source's error. It returns once nothing more is written, and fails unless every run has come.
func (f *fetch) finish(err error) error {
	f.mu.Lock()
	if f.end(); len(f.missing) == 0 {
		err = nil // the source may have lost the race for the last run
	} else {
		err = cmp.Or(err, context.Canceled)
	}
	f.mu.Unlock()
	f.receiving.Wait()
	return err
}

// lasts waits for some time, and reports false as soon as the fetch has ended.
func (f *fetch) lasts(d time.Duration) bool {
	select {
	case <-f.ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

func (f *fetch) help(number int, connect func() (Peer, error)) {
	peer, err := connect()
	if err != nil {
		return
	}
	defer peer.Close()
	defer context.AfterFunc(f.ctx, func() { peer.Close() })()
	head, err := ReadHead(peer)
	if err != nil || f.takeFrom(peer, head.Manifest.Runs, slices.Backward) != nil {
		return // the source gives the rest
	}
	if f.lasts(f.to.IdleGiver) && f.to.Accept(number, head) == nil {
		f.race(peer, head)
	}
}

type runOrder = func([]folder.Run) iter.Seq2[int, folder.Run]

// takeFrom returns when the peer has failed, or has no run that is still missing.
func (f *fetch) takeFrom(peer Peer, has []folder.Run, order runOrder) (err error) {
	defer context.AfterFunc(f.ctx, func() { peer.Close() })()
	seals := map[folder.RunID]run.Seal{}
	for _, r := range has {
		seals[r.ID] = r.Seal
	}
	for idleSince := time.Now(); err == nil; {
		switch r, useful := f.take(seals, order, time.Since(idleSince) >= f.to.IdleGiver); {
		case r != nil:
			err = f.receive(peer, *r)
			idleSince = time.Now()
		case !useful:
			return nil
		case f.lasts(time.Second):
			err = binary.Write(peer, binary.LittleEndian, folder.RunID(0))
		}
	}
	return err
}

// take returns one of a peer's runs that nobody is giving, or for an idle peer one that a single other is. The caller must
// receive it. Useful says that the peer has some run that is missing.
func (f *fetch) take(has map[folder.RunID]run.Seal, order runOrder, idle bool) (taken *folder.Run, useful bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, r := range order(f.missing) {
		if has[r.ID] != r.Seal || f.ctx.Err() != nil {
			continue
		}
		if useful = true; f.givers[r.ID] == 0 {
			taken = &r
			break
		} else if idle && f.givers[r.ID] == 1 && taken == nil {
			taken = &r
		}
	}
	if taken != nil {
		f.givers[taken.ID]++
		f.receiving.Add(1)
	}
	return taken, useful
}

func (f *fetch) receive(peer Peer, r folder.Run) error {
	defer f.receiving.Done()
	counted := &counter{Peer: peer, fetch: f}
	err := f.to.receiveRun(counted, r)
	f.partial.Add(-counted.bytes)
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.givers[r.ID]--; err == nil {
		f.come[r.ID] = r.Seal
		f.missing = slices.DeleteFunc(f.missing, func(other folder.Run) bool { return other.ID == r.ID })
	}
	if len(f.missing) == 0 {
		f.end()
	}
	return err
}

// counter tells a fetch how much of a run has come.
type counter struct {
	Peer
	fetch *fetch
	bytes int64
}

func (c *counter) Read(p []byte) (int, error) {
	n, err := c.Peer.Read(p)
	c.bytes += int64(n)
	c.fetch.bytes.Add(int64(n))
	c.fetch.partial.Add(int64(n))
	return n, err
}

// receiveRun gives the file its name only once it is whole, since another peer may be giving the same.
func (to Receiver) receiveRun(peer Peer, named folder.Run) error {
	if err := binary.Write(peer, binary.LittleEndian, named.ID); err != nil {
		return err
	}
	part := named.ID.Path(to.Dir.Path) + "." + rand.Text() + run.UnfinishedSuffix
	f, err := run.CreateFile(part, to.Dir.Durable, to.Dir.Pager)
	if err != nil {
		return err
	}
	defer f.Abort()
	if n, err := io.CopyBuffer(f, io.LimitReader(peer, named.Seal.Size), make([]byte, copyBuffer)); n < named.Seal.Size {
		return cmp.Or(err, io.ErrUnexpectedEOF)
	}
	if got, err := f.Finish(); err != nil {
		return err
	} else if got != named.Seal {
		return errors.Join(run.Damaged("a run fails its checksum"), os.Remove(part))
	}
	return os.Rename(part, named.ID.Path(to.Dir.Path))
}
