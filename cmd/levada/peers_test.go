package main

import "testing"

func TestANodeBehindALocalProxyStillListensForOtherMachines(t *testing.T) {
	for _, c := range []struct{ listen, log, want string }{
		{"127.0.0.1:7700", "nats://127.0.0.1:4222, localhost:4223,nats://[::1]", "127.0.0.1:0"},
		{"127.0.0.1:7700", "nats://localhost,nats://user:secret@b:4222", ":0"},
		{"localhost:7700", "b", ":0"},
		{"10.0.0.2:7700", "nats://b", "10.0.0.2:0"},
	} {
		if got := defaultPeerListen(c.listen, c.log); got != c.want {
			t.Errorf("with --listen %s and --log %s, it is %s", c.listen, c.log, got)
		}
	}
}
