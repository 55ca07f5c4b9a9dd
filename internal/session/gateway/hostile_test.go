package gateway

import (
	"bytes"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"github.com/levada-sync/levada/internal/net/egress"
	"github.com/levada-sync/levada/protocol"
)

// promise is the header of a text frame of that length.
func promise(length int64) []byte {
	var header bytes.Buffer
	_ = ws.WriteHeader(&header, ws.Header{Fin: true, OpCode: ws.OpText, Masked: true, Length: length})
	return header.Bytes()
}

func textFrame(text string) []byte { return masked(ws.NewTextFrame([]byte(text))) }

var malformed = map[string][]byte{
	"not JSON":             textFrame(`{"type":"open",`),
	"empty":                textFrame(``),
	"a list":               textFrame(`[]`),
	"unknown type":         textFrame(`{"type":"sudo"}`),
	"a node's message":     textFrame(`{"type":"beat"}`),
	"content unasked":      textFrame(`{"type":"have"}`),
	"a field's type":       textFrame(`{"type":"close","ids":[-1]}`),
	"deep":                 textFrame(`{"type":"open","x":` + strings.Repeat("[", 500_000)),
	"not UTF-8":            textFrame("{\"type\":\"close\",\"x\":\"\xff\"}"),
	"binary":               masked(ws.NewBinaryFrame([]byte(`{"type":"close"}`))),
	"unmasked":             ws.MustCompileFrame(ws.NewTextFrame([]byte(`{"type":"close"}`))),
	"a stray continuation": masked(ws.NewFrame(ws.OpContinuation, true, nil)),
	"a long ping":          masked(ws.NewPingFrame(make([]byte, 126))),
	"a negative length":    append([]byte{0x81, 0xff}, bytes.Repeat([]byte{0xff}, 12)...),
}

func TestBadInputClosesThatSocketOnly(t *testing.T) {
	everyWay(t, func(t *testing.T, r *rig) {
		bystander, watched := r.connect(helloOf(1))
		for name, input := range malformed {
			t.Log(name)
			unauthenticated := r.dial()
			unauthenticated.sendBytes(input)
			unauthenticated.expectError(protocol.BadMessage)
			p, g := r.connect(helloOf(2))
			p.sendBytes(input)
			p.expectError(protocol.BadMessage)
			receive(t, g.left)
		}
		bystander.send(&protocol.Close{})
		watched.awaitCalls(t, 1)
		r.await("connections", 1)
	})
}

func TestOversizedMessagesAreRefusedUnread(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		unauthenticated := r.dial()
		unauthenticated.sendBytes(promise(protocol.MaxHelloBytes + 1))
		unauthenticated.expectError(protocol.TooLarge)

		p, g := r.connect(helloOf(1))
		const head, tail = `{"type":"close","x":"`, `"}`
		p.sendText(head + strings.Repeat("x", protocol.MaxMessageBytes-len(head+tail)) + tail)
		g.awaitCalls(t, 1)
		other, _ := r.connect(helloOf(2))
		other.sendText(head + strings.Repeat("x", protocol.MaxMessageBytes-len(head+tail)+1) + tail)
		other.expectError(protocol.TooLarge)
		half := make([]byte, protocol.MaxWriteBytes/2+1)
		p.sendBytes(masked(ws.NewFrame(ws.OpText, false, half)))
		p.sendBytes(masked(ws.NewFrame(ws.OpContinuation, true, half)))
		p.expectError(protocol.TooLarge)
	})
}

func TestStrangersShareABoundedMemory(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		client, g := r.connect(helloOf(1))
		for range 100 {
			r.dial().sendBytes(promise(protocol.MaxHelloBytes))
		}
		r.connect(helloOf(2))
		if used := r.Stats()["large_message_bytes"]; used != 0 {
			t.Fatalf("promises took %d bytes", used)
		}
		nearlyAll := append(promise(protocol.MaxHelloBytes), make([]byte, protocol.MaxHelloBytes-1)...)
		for range largeMessageBytes / protocol.MaxHelloBytes {
			r.dial().sendBytes(nearlyAll)
		}
		r.await("large_message_bytes", largeMessageBytes-8*smallMessageBytes)
		last := r.dial()
		last.sendBytes(nearlyAll[:1<<20])
		last.expectError(protocol.Overloaded)

		r.connect(helloOfSize(3, 1<<19))
		client.send(&protocol.Close{IDs: make([]uint32, 100_000)})
		g.awaitCalls(t, 1)
	}, func(cfg *Config) { cfg.patience.hello = time.Hour })
}

func TestAUserWhoNeverFinishesItsMessagesLeavesMemoryForThoseOfOthers(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		nearlyAll := append(promise(protocol.MaxMessageBytes), make([]byte, protocol.MaxMessageBytes-1)...)
		const each = protocol.MaxMessageBytes - smallMessageBytes
		for i := range int64(largeMessageBytes / 2 / each) {
			p, _ := r.connect(helloOf(10 + int(i)%4))
			p.sendBytes(nearlyAll)
			r.await("large_message_bytes", (i+1)*each)
		}
		last, _ := r.connect(helloOf(13))
		last.sendBytes(nearlyAll[:len(nearlyAll)/2])
		last.expectError(protocol.Overloaded)
		r.connect(helloOfSize(2, 1<<19))
	}, func(cfg *Config) { cfg.patience.message = time.Hour })
}

func TestAReplicasContentCountsUntilItsFirstPatchOrItsEnd(t *testing.T) {
	for _, end := range []func(*joined){
		func(g *joined) { g.Socket.SendPatch([]byte{1}, false) },
		func(g *joined) { g.Socket.Send(errDraining) },
	} {
		simulated(t, func(t *testing.T, r *rig) {
			p := r.greet(resumerOf(1))
			expect[*protocol.Welcome](p)
			expect[*protocol.NeedContent](p)
			p.send(&protocol.Have{Content: protocol.NewContent(make([]uint64, 100_000), false)})
			g := receive(t, r.joins)
			g.Loaded()
			p.send(&protocol.Close{})
			if g.awaitCalls(t, 1); r.Stats()["large_message_bytes"] < 400_000 {
				t.Errorf("the engine holds the content, but only %d bytes are counted", r.Stats()["large_message_bytes"])
			}
			end(g)
			r.await("large_message_bytes", 0)
		})
	}
}

func TestSilenceHasADeadline(t *testing.T) {
	everyWay(t, func(t *testing.T, r *rig) {
		idle, g := r.connect(helloOf(1))
		mute, err := net.Dial("tcp", r.address)
		must(t, err)
		defer mute.Close()
		silent := r.dial()
		halting, _ := r.connect(helloOf(2))
		halting.sendBytes(promise(10))
		evasive := r.greet(resuming("", "a", "", ""))
		for _, p := range []*peer{silent, halting, evasive} {
			p.expectError(protocol.Slow)
		}
		r.await("connections", 1)
		idle.send(&protocol.Close{})
		g.awaitCalls(t, 1)
	}, func(cfg *Config) { cfg.patience.hello, cfg.patience.message = time.Second, 100*time.Millisecond })
}

func TestSilentConnectionsCannotKeepClientsOut(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		p, g := r.connect(helloOf(1))
		for range 70 {
			r.connection()
		}
		r.connect(helloOf(2))
		p.send(&protocol.Close{})
		g.awaitCalls(t, 1)
		if stats := r.Stats(); stats["connections"] > 40 || stats["unauthenticated_evicted"] != 72-40 {
			t.Errorf("got %v", stats)
		}
	}, func(cfg *Config) {
		cfg.Limits.Connections, cfg.patience.hello, cfg.patience.unauthenticated = 40, time.Hour, 500*time.Millisecond
	})
}

func TestAFullNodeSaysSo(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		fill := func(user, n int) {
			for range n {
				r.connect(helloOf(user))
			}
			if refusal := r.greet(helloOf(user)).expectError(protocol.Overloaded); refusal.RetryMS == 0 {
				t.Errorf("%v does not say when to retry", refusal)
			}
		}
		fill(1, 30) // its limit
		fill(2, 16) // three quarters of the node's 60
		fill(3, 8)
		fill(4, 6)
		if !r.readiness().Ready || r.replaces(nil) {
			t.Error("a full node must stay ready, but take no client that has another node")
		}
	}, func(cfg *Config) { cfg.Limits.Connections, cfg.Limits.SocketsPerUser = 80, 30 })
}

func TestAUserCannotJoinWithoutEnd(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		for range 4 {
			p, _ := r.connect(helloOf(1))
			p.Close()
			r.await("sockets", 0)
		}
		r.greet(helloOf(1)).expectError(protocol.Overloaded)
		r.connect(helloOf(2))
	}, func(cfg *Config) { cfg.Limits.SocketsPerUser = 3 })
}

func TestAResumeThatIsNeverFinishedCountsAsAJoin(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		for range 4 {
			p := r.greet(resuming("", "ab", "", ""))
			expect[*protocol.Welcome](p)
			expect[*protocol.NeedContent](p)
			p.Close()
			r.await("sockets", 0)
		}
		r.greet(helloOf(1)).expectError(protocol.Overloaded)
	}, func(cfg *Config) { cfg.Limits.SocketsPerUser = 3 })
}

// Another client takes the only turn, so each has told what it holds, and then gets no further.
func TestAResumeThatEndsBeforeItsTurnCountsAsAJoin(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		for others := range 4 {
			p := r.greet(resuming("", "ab", "", ""))
			expect[*protocol.Welcome](p)
			expect[*protocol.NeedContent](p)
			expect[*protocol.Welcome](r.greet(helloOf(2 + others)))
			loading := receive(t, r.joins)
			p.send(&protocol.Have{Content: contentOf("ab")})
			p.expectError(protocol.Overloaded)
			r.await("sockets", int64(1+others))
			loading.Loaded()
		}
		r.greet(helloOf(1)).expectError(protocol.Overloaded)
	}, func(cfg *Config) {
		cfg.Limits.SocketsPerUser, cfg.Limits.Loading, cfg.patience.turn, cfg.patience.queue = 3, 1, time.Hour, 200*time.Millisecond
	})
}

// A record is fetched before its client's first turn, so that must count too.
func TestAResumeThatNeverHasATurnCountsAsAJoin(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		expect[*protocol.Welcome](r.greet(helloOf(2)))
		loading := receive(t, r.joins)
		for range 4 {
			p := r.greet(resuming("", "ab", "", ""))
			expect[*protocol.Welcome](p)
			p.expectError(protocol.Overloaded)
			r.await("sockets", 1)
		}
		loading.Loaded()
		r.greet(helloOf(1)).expectError(protocol.Overloaded)
	}, func(cfg *Config) {
		cfg.Limits.SocketsPerUser, cfg.Limits.Loading, cfg.patience.turn, cfg.patience.queue = 3, 1, time.Hour, 200*time.Millisecond
	})
}

func TestASocketThatNeverReadsDelaysOnlyItself(t *testing.T) {
	everyWay(t, func(t *testing.T, r *rig) {
		_, deaf := r.connect(helloOf(1))
		bystander, g := r.connect(helloOf(2))
		deaf.Socket.SendPatch(make([]byte, 32<<20), false)
		if !deaf.Socket.Busy() {
			t.Error("it is not busy")
		}
		g.Socket.Send(&protocol.Beat{})
		expect[*protocol.Beat](bystander)
		receive(t, deaf.left)
		r.await("closed_slow", 1)
		r.await("connections", 1)
	}, func(cfg *Config) { cfg.patience.write, cfg.patience.linger = 500*time.Millisecond, 10*time.Millisecond })
}

func TestWhatWaitsForABlockedSocketIsBounded(t *testing.T) {
	r := newRig(t, func(cfg *Config) { cfg.patience.write, cfg.patience.linger = time.Hour, 10*time.Millisecond })
	p, g := r.connect(helloOf(1))
	g.Socket.SendPatch(make([]byte, 32<<20), false)
	r.await("blocked_writes", 1)
	for range egress.MaxQueuedFrames + 1 {
		g.Socket.Send(&protocol.Beat{})
	}
	receive(t, g.left)
	r.await("connections", 0)
	if n, _ := io.Copy(io.Discard, p); n > 16<<20 {
		t.Errorf("the kernel held %d bytes for it", n)
	}
}

// FuzzSession sends any bytes as a stranger and as a client, raw and as a message. A panic closes with `internal`.
func FuzzSession(f *testing.F) {
	for _, input := range malformed {
		f.Add(input[:min(len(input), 100)])
	}
	hello, _ := protocol.Marshal(resuming("", "a", "a", "b"))
	f.Add(hello)
	f.Add([]byte(`{"type":"write","id":1,"ops":[{"insert":"t","row":{"a":1}}]}`))
	f.Add([]byte(`{"type":"have","content":"AQFhYmNk"}`))
	r := newRig(f, func(cfg *Config) {
		cfg.Limits.SocketsPerUser = 1 << 30
		cfg.Writes = func(Writer) WriteQueue { return make(notedWrites, 1<<10) }
		cfg.patience.epoch, cfg.patience.version = 0, 0
	})
	r.onJoin = func(g *joined) { g.Loaded() }
	openings := [][]byte{nil, frameOf(helloOf(1)), frameOf(resuming("", "a", "", ""))}
	f.Fuzz(func(t *testing.T, input []byte) {
		for _, opening := range openings {
			conn, err := dialSync(r.address, nil)
			must(t, err)
			_, _ = conn.Write(bytes.Join([][]byte{opening, textFrame(string(input)), input}, nil))
			_ = conn.(*net.TCPConn).CloseWrite()
			_, _ = io.Copy(io.Discard, conn)
			conn.Close()
		}
		if r.Stats()["closed_internal"] > 0 {
			t.Fatal("a session panicked")
		}
	})
}

func TestEachWaitForAClientEndsWhenTheProtocolSays(t *testing.T) {
	for want, start := range map[time.Duration]func(*rig) (ended func()){
		10 * time.Second: func(r *rig) func() { // for the hello
			p := r.dial()
			return func() { p.expectError(protocol.Slow) }
		},
		20 * time.Second: func(r *rig) func() { // to read a part of a patch
			_, g := r.connect(helloOf(1))
			g.Socket.SendPatch(make([]byte, 1<<20), false)
			return func() { <-g.left }
		},
		30 * time.Second: func(r *rig) func() { // for the rest of a message
			p, g := r.connect(helloOf(1))
			p.sendBytes(promise(10))
			return func() { <-g.left }
		},
	} {
		simulated(t, func(t *testing.T, r *rig) {
			if took := elapsed(start(r)); took != want {
				t.Errorf("a wait of %v took %v", want, took)
			}
		})
	}
}
