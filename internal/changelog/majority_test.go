package changelog

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/ports/porttest"
)

func TestATailerStoresThroughAServerThatHasAMajority(t *testing.T) {
	t.Parallel()
	_, urls := startCluster(t, nil)
	routes := []string{porttest.Addr(t), porttest.Addr(t), porttest.Addr(t)}
	cutOff := startServer(t, ServerConfig{Name: "cut", Listen: porttest.Addr(t), RouteListen: routes[0], Routes: routes})
	var tailer *Log
	await(t, "a tailer that starts with the server that is cut off", func() bool {
		tailer = connect(t, Config{URLs: cutOff.URL() + "," + urls[0]})
		return tailer.general.ConnectedServerName() == "cut"
	})
	s, version := startScript(t, tailer, "e", 1, 0), uint64(1)
	await(t, "the slot's confirmation", func() bool {
		version++
		s.send(commit(version, 1))
		return s.confirmed.Load() > 1
	})
}
