package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/levada-sync/levada/internal/store/checkpoint"
	"github.com/levada-sync/levada/internal/store/folder"
	"github.com/levada-sync/levada/internal/store/run"
)

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

// Checkpoint records what the store gives to a Fetch without helpers.
func (s *Store) Checkpoint(ctx context.Context, w io.Writer) error {
	var head bytes.Buffer
	requests := sync.OnceValue(func() io.Reader {
		var ids bytes.Buffer
		read, err := checkpoint.ReadHead(&head)
		if err != nil {
			return iotest.ErrReader(err)
		}
		for _, r := range checkpoint.SmallestFirst(read.Manifest.Runs) {
			_ = binary.Write(&ids, binary.LittleEndian, r.ID)
		}
		return &ids
	})
	return s.Give(ctx, io.MultiWriter(w, &head), readerFunc(func(p []byte) (int, error) { return requests().Read(p) }))
}

// recording is a Peer that plays back a Checkpoint.
type recording struct{ io.ReadCloser }

func (recording) Write(p []byte) (int, error) { return len(p), nil }

func (s *Store) Restore(r io.Reader, accept func(int, Origin, uint64) error) error {
	return s.Fetch(recording{io.NopCloser(r)}, nil, accept)
}

// tapped is a Peer whose Read follows a Write only through its hook.
type tapped struct {
	net.Conn
	asked bool
	hook  func(received []byte)
}

func (p *tapped) Write(b []byte) (int, error) { p.asked = true; return p.Conn.Write(b) }

func (p *tapped) Read(b []byte) (int, error) {
	n, err := p.Conn.Read(b)
	if p.asked && n > 0 {
		p.hook(b[:n])
	}
	return n, err
}

func connectTo(t *testing.T, s *Store, hook func([]byte)) Peer {
	ours, theirs := net.Pipe()
	done := make(chan struct{})
	go func() { defer close(done); _ = s.Give(t.Context(), theirs, theirs) }()
	t.Cleanup(func() { ours.Close(); <-done })
	return &tapped{Conn: ours, hook: hook}
}

// The source gives nothing until the helper has, so each must give a part. The helper has gone on to another version.
func TestAHelperGivesTheRunsThatItShares(t *testing.T) {
	for _, damages := range []bool{false, true} {
		w, tune := newWorld(2), testTuning()
		source, _ := openLoaded(t, w, tune, 1000)
		helper, joiner := reopened(t, t.TempDir()), reopened(t, t.TempDir())
		must(t, helper.Fetch(connectTo(t, source, func([]byte) {}), nil, acceptAny))
		commit(t, helper)

		helped, fromSource := make(chan struct{}), atomic.Int64{}
		help := sync.OnceFunc(func() { close(helped) })
		second := connectTo(t, helper, func(b []byte) {
			if help(); damages {
				b[0]++
			}
		})
		joiner.smallRun, joiner.idleGiver = 1, time.Hour
		must(t, joiner.Fetch(connectTo(t, source, func(b []byte) { <-helped; fromSource.Add(int64(len(b))) }),
			[]func() (Peer, error){func() (Peer, error) { return second, nil }}, acceptAny))
		if w.checkStore(t, joiner); damages != (fromSource.Load() == source.Stats()["copy_bytes"]) {
			t.Errorf("the source gave %d of %d bytes; the helper damages: %v", fromSource.Load(), source.Stats()["copy_bytes"], damages)
		}
	}
}

// stuck is a Peer that never finishes the first run that it is asked for.
type stuck struct {
	Peer
	asked func()
}

func (p stuck) Write(b []byte) (int, error) { p.asked(); return len(b), nil }

// The quick peer gives nothing until the slow one has begun a run.
func TestAnIdlePeerTakesOverTheRunOfASlowOne(t *testing.T) {
	for name, c := range map[string]struct {
		slowHelper bool
		smallRun   int64
	}{"a slow source": {false, 1}, "a slow source of few large runs": {false, 1 << 40}, "a slow helper": {true, 1}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(2)
			giver, _ := openLoaded(t, w, testTuning(), 1000)
			other, joiner := reopened(t, t.TempDir()), reopened(t, t.TempDir())
			must(t, other.Fetch(connectTo(t, giver, func([]byte) {}), nil, acceptAny))
			asked := make(chan struct{})
			source := Peer(stuck{connectTo(t, giver, nil), sync.OnceFunc(func() { close(asked) })})
			slow, helper := source, connectTo(t, other, func([]byte) { <-asked })
			if joiner.smallRun = c.smallRun; c.slowHelper {
				source, helper = helper, source
			}
			giveUp := time.AfterFunc(time.Minute, func() { slow.Close() })
			err := joiner.Fetch(source, []func() (Peer, error){func() (Peer, error) { return helper, nil }}, acceptAny)
			if !giveUp.Stop() {
				t.Fatal("the fetch waited for a slow peer beside an idle one")
			}
			must(t, err)
			w.checkStore(t, joiner)
			if parts, _ := filepath.Glob(filepath.Join(joiner.dir.Path, "*"+folder.RunSuffix+".*"+run.UnfinishedSuffix)); len(parts) > 0 {
				t.Errorf("the slow peer has left %v", parts)
			}
		})
	}
}

// The helper has made its own first copy, or has gone on from the source's, so it lacks all or the newest of the source's runs.
func TestAFetchLeavesASlowSourceWhoseRunsNoOtherPeerHas(t *testing.T) {
	for _, related := range []bool{false, true} {
		w := newWorld(2)
		helper, _ := openLoaded(t, w, testTuning(), 1000)
		source, _ := openLoaded(t, newWorld(2), testTuning(), 1000)
		if related {
			must(t, source.Fetch(connectTo(t, helper, func([]byte) {}), nil, acceptAny))
			commit(t, source, insert(1<<40, 1))
		}
		w.advance(t, helper, 3)
		slow, second := stuck{connectTo(t, source, nil), func() {}}, connectTo(t, helper, func([]byte) {})
		joiner := reopened(t, t.TempDir())
		giveUp := time.AfterFunc(10*time.Second, func() { slow.Close() })
		err := joiner.Fetch(slow, []func() (Peer, error){func() (Peer, error) { return second, nil }}, acceptAny)
		if !giveUp.Stop() {
			t.Fatal("the fetch waited for its slow source beside an idle helper")
		}
		must(t, err)
		w.checkStore(t, joiner)
	}
}

// The source gives nothing until the helper has begun its own checkpoint, which it never finishes.
func TestASlowOrRefusedRivalLeavesTheFetchToItsSource(t *testing.T) {
	for _, refusal := range []error{nil, errors.New("it is of another epoch")} {
		w := newWorld(2)
		source, _ := openLoaded(t, w, testTuning(), 1000)
		helper, _ := openLoaded(t, newWorld(5), testTuning(), 10)
		raced := make(chan struct{})
		rival := stuck{connectTo(t, helper, nil), sync.OnceFunc(func() { close(raced) })}
		joiner := reopened(t, t.TempDir())
		joiner.idleGiver = time.Millisecond
		must(t, joiner.Fetch(connectTo(t, source, func([]byte) { <-raced }), []func() (Peer, error){func() (Peer, error) { return rival, nil }},
			func(peer int, _ Origin, _ uint64) error {
				if peer == 0 || refusal == nil {
					return nil
				}
				close(raced)
				return refusal
			}))
		w.checkStore(t, joiner)
	}
}
