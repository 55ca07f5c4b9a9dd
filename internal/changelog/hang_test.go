package changelog

import (
	"testing"

	"github.com/nats-io/nats.go"
)

func TestAServerEndsForItsDiskOnlyIfAMajorityIsWellWithoutIt(t *testing.T) {
	server := startServer(t, ServerConfig{})
	var watches [3]hangWatch
	for i := range watches {
		conn, err := nats.Connect("", nats.InProcessServer(server), nats.Token(server.config.Secret))
		if err == nil {
			defer conn.Close()
			watches[i].server, watches[i].conn = server, conn
			_, err = conn.Subscribe(wellSubject, watches[i].answer)
		}
		if err != nil || conn.Flush() != nil {
			t.Fatal(err)
		}
	}
	watches[0].waited.Store(hungChecks + 1)
	await(t, "the two others to say that they are well", func() bool { return watches[0].majorityIsWell(t.Context()) })
	watches[1].waited.Store(hungChecks / 2)
	if watches[0].majorityIsWell(t.Context()) {
		t.Error("with two disks hanging, a server would end")
	}
}
