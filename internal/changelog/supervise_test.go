package changelog

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nats-io/nats-server/v2/server"
)

func streamFolder(s *Server) string {
	return filepath.Join(s.config.Dir, server.JetStreamStoreDir, "$G", "streams", streamName)
}

// storeLarge returns the sequence of a new message, or 0 if the stream did not take that.
func storeLarge(t *testing.T, l *Log) uint64 {
	ctx, cancel := context.WithTimeout(t.Context(), streamTimeout)
	defer cancel()
	ack, err := l.stream.jetStream.Publish(ctx, storedSubject+"e", make([]byte, 10<<10))
	if err != nil {
		return 0
	}
	return ack.Sequence
}

// JetStream can remove a new stream's folder with the last one's. A leader that then fails to write never hears of
// the next, and so answers questions about the stream itself, sooner than that does.
func TestAReplicaThatCannotWriteIsReplaced(t *testing.T) {
	t.Parallel()
	servers, urls := startCluster(t, nil)
	l := connect(t, Config{URLs: strings.Join(urls, ","), MaxBytes: 100 << 10}) // so that its files are small
	var leader string
	await(t, "a stream", func() bool {
		if l.stream.ensure(t.Context(), "db") == nil {
			if stream, _ := l.Stream(t.Context()); stream != nil {
				leader = stream.Leader
			}
		}
		return leader != ""
	})
	broken := servers[slices.IndexFunc(servers, func(s *Server) bool { return s.config.Name == leader })]
	if err := os.RemoveAll(streamFolder(broken)); err != nil {
		t.Fatal(err)
	}
	first := broken.nats.Load()
	await(t, "the replica to store again", func() bool {
		sequence := storeLarge(t, l)
		time.Sleep(storeGap)
		last, _ := lastSequence(broken.nats.Load())
		return sequence > 0 && broken.nats.Load() != first && last >= sequence
	})
}

func TestOnlyAReplicaThatGainsNothingBesideOthersIsStuck(t *testing.T) {
	for name, c := range map[string]struct {
		at   func(check uint64) (ours, theirs uint64)
		want uint64 // the check at which it is given up, or 0
	}{
		"in step":              {func(n uint64) (_, _ uint64) { return n, n }, 0},
		"catching up":          {func(n uint64) (_, _ uint64) { return n / 5, 1000 + n }, 0},
		"nobody stores":        {func(n uint64) (_, _ uint64) { return 5, 9 }, 0},
		"a new stream":         {func(n uint64) (_, _ uint64) { return n % 50, n % 50 }, 0},
		"empty":                {func(n uint64) (_, _ uint64) { return 0, n }, 10},
		"resetting itself":     {func(n uint64) (_, _ uint64) { return n % 2, n }, 11},
		"of the former stream": {func(n uint64) (_, _ uint64) { return 1000, n }, 11},
		"the others falter":    {func(n uint64) (_, _ uint64) { return 0, n / 3 }, 30},
	} {
		var r replica
		var got uint64
		for n := uint64(1); n < 100 && got == 0; n++ {
			if r.stuck(c.at(n)) {
				got = n
			}
		}
		if got != c.want {
			t.Errorf("%s: given up at check %d, not %d", name, got, c.want)
		}
	}
}

// A tailer replaces a stream that takes nothing while JetStream answers.
func TestALoneServerWithoutRoomDoesNotPassForAStuckStream(t *testing.T) {
	t.Parallel()
	s := startServer(t, ServerConfig{})
	l := connect(t, Config{Server: s, MaxBytes: 100 << 10})
	await(t, "a stream", func() bool { return l.stream.ensure(t.Context(), "db") == nil })
	noRoom := filepath.Join(s.config.Dir, "room.probe")
	if err := errors.Join(os.MkdirAll(filepath.Join(noRoom, "taken"), 0o700), os.RemoveAll(streamFolder(s))); err != nil {
		t.Fatal(err)
	}
	await(t, "JetStream to stop", func() bool { return storeLarge(t, l) == 0 && !l.stream.jetStreamUp(t.Context()) })
	if err := os.RemoveAll(noRoom); err != nil {
		t.Fatal(err)
	}
	await(t, "the log to store again", func() bool { return l.stream.ensure(t.Context(), "db") == nil && storeLarge(t, l) > 0 })
}
