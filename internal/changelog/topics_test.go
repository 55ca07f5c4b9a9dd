package changelog

import (
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/internal/dev/ports/porttest"
)

func TestTopicsAreHeardAcrossServersThatAreCutOffFromEachOther(t *testing.T) {
	t.Parallel()
	joined := startServer(t, ServerConfig{Listen: porttest.Addr(t)})
	cutOff := startServer(t, ServerConfig{Listen: porttest.Addr(t)})
	tailer := connect(t, Config{URLs: joined.URL()})
	open := func(l *Log) *Topics {
		topics, err := l.Topics("room")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(topics.Close)
		return topics
	}
	var heard []*atomic.Bool
	for range 20 { // each starts with either server
		heard = append(heard, new(atomic.Bool))
		mine := heard[len(heard)-1]
		open(connect(t, Config{URLs: joined.URL() + "," + cutOff.URL()})).Subscribe("a", func([]byte) { mine.Store(true) })
	}
	startScript(t, tailer, "e", 1, 0).send(commit(2, 1))
	startScript(t, connect(t, Config{URLs: cutOff.URL()}), "e", 1, 0).send(commit(2, 1)) // as a second tailer would
	speaker := open(tailer)
	for _, node := range heard {
		await(t, "a message from the tailer's side", func() bool {
			speaker.Publish("a", []byte("here"))
			return node.Load()
		})
	}
}
