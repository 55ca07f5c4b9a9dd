package gateway

import (
	"bytes"
	"compress/flate"
	"context"
	"encoding/base64"
	"errors"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gobwas/ws"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/engine/patch"
	"github.com/levada-sync/levada/internal/follow"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/session/auth"
	"github.com/levada-sync/levada/internal/session/record"
	"github.com/levada-sync/levada/protocol"
)

// keysOf makes each letter a key.
func keysOf(letters string) (keys protocol.Items, digest uint32) {
	for _, letter := range []byte(letters) {
		keys, digest = keys.Append(1, []byte{letter}), digest+protocol.Hash(1, []byte{letter})
	}
	return keys, digest
}

func lettersOf(keys protocol.Items) string {
	var letters []byte
	for _, key := range keys.All() {
		letters = append(letters, key...)
	}
	slices.Sort(letters)
	return string(letters)
}

func resuming(client, holds, gained, lost string) *protocol.Hello {
	hello := helloOf(1)
	hello.Client, hello.Held, hello.Holds = client, new(protocol.Held), true
	hello.Position = protocol.Position{Epoch: testEpoch, History: testHistory, Version: testVersion, Step: 5}
	_, hello.Held.Digest = keysOf(holds)
	hello.Held.Gained, _ = keysOf(gained)
	hello.Held.Lost, _ = keysOf(lost)
	return hello
}

func withRecords(t *testing.T, url string) func(*Config) {
	return func(cfg *Config) {
		records, err := record.Open(record.Config{URL: url, Log: cfg.Log})
		must(t, err)
		t.Cleanup(func() { records.Close(t.Context()) })
		cfg.Records = records
	}
}

func (g *joined) expectHeld(t *testing.T, letters string) {
	t.Helper()
	var p protocol.Patch
	g.Replica.Finish(&p) // no row was needed, so it deletes every key
	if got := lettersOf(p.Deletes); got != letters {
		t.Fatalf("joined with keys %q, want %q", got, letters)
	}
}

// contentOf makes each letter a row.
func contentOf(letters string) protocol.Content {
	var fingerprints []uint64
	for _, letter := range []byte(letters) {
		fingerprints = append(fingerprints, protocol.Fingerprint("note", []byte{letter}))
	}
	return protocol.NewContent(fingerprints, false)
}

func (g *joined) expectContent(t *testing.T, letters string) {
	t.Helper()
	var got []byte
	for letter := byte('a'); letter <= 'z'; letter++ {
		if g.Replica.Has(&row.Table{Name: "note"}, row.Row{letter}, 2*testVersion, 0) {
			got = append(got, letter)
		}
	}
	if string(got) != letters {
		t.Fatalf("joined with the rows %q, want %q", got, letters)
	}
}

func TestANewClientIsWelcomedAndKnownAgain(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		hello := helloOf(7)
		hello.Queries = []protocol.Query{crowdQuery}
		p := r.greet(hello)
		welcome, g := expect[*protocol.Welcome](p), receive(t, r.joins)
		if welcome.Epoch != testEpoch || welcome.Schema == nil || welcome.GraceMS != 30_000 {
			t.Errorf("welcomed with %+v", welcome)
		}
		if g.Client != welcome.Client || g.User != "7" || g.Replica != nil || len(g.Queries) != 1 || g.Epoch != testEpoch {
			t.Errorf("joined as %+v", g.Arrival)
		}
		p.Close()
		receive(t, g.left)

		hello.Client, hello.Schema = welcome.Client, welcome.SchemaID
		if again := expect[*protocol.Welcome](r.greet(hello)); again.Client != welcome.Client || again.Schema != nil {
			t.Errorf("welcomed again with %+v", again)
		}
	})
}

func TestHellosThatAreTurnedAway(t *testing.T) {
	old := time.Now().Add(-1000 * time.Hour)
	r := newRig(t, func(cfg *Config) {
		cfg.Admit = func(_ context.Context, _ string, issued time.Time) *protocol.Error {
			if issued.Unix() == old.Unix() {
				return protocol.Errorf(protocol.ClientExpired, "collected")
			}
			return nil
		}
	})
	for _, c := range []struct {
		code   protocol.Code
		change func(*protocol.Hello)
	}{
		{protocol.OldProtocol, func(h *protocol.Hello) { h.Protocol = 2 }},
		{protocol.Unauthorized, func(h *protocol.Hello) { h.Token = "" }},
		{protocol.Unauthorized, func(h *protocol.Hello) { h.Token += "x" }},
		{protocol.TokenExpired, func(h *protocol.Hello) { h.Token = tokenUntil(1, old) }},
		{protocol.WrongUser, func(h *protocol.Hello) { h.Client = auth.IssueClient(testSecret, "2", time.Now()) }},
		{protocol.ClientExpired, func(h *protocol.Hello) { h.Client = auth.IssueClient([]byte("x"), "1", time.Now()) }},
		{protocol.ClientExpired, func(h *protocol.Hello) { h.Client = auth.IssueClient(testSecret, "1", old) }},
		{protocol.TooLarge, func(h *protocol.Hello) { h.Queries = make([]protocol.Query, maxQueries+1) }},
		{protocol.BadResume, func(h *protocol.Hello) { h.Content = contentOf("ab")[:5] }},
		{protocol.BadResume, func(h *protocol.Hello) { h.Content = []byte("\x01\x03abcd") }},
	} {
		hello := resuming("", "", "", "")
		c.change(hello)
		r.greet(hello).expectError(c.code)
	}
	r.change(func(s *State) { *s = State{} })
	r.greet(helloOf(1)).expectError(protocol.Unavailable)
	if len(r.joins) > 0 {
		t.Error("one of them reached the engine")
	}
}

func TestAClientWaitsAtANodeWhoseEpochHasJustEnded(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		var ready State
		r.change(func(s *State) { ready, *s = *s, State{Renewing: true} })
		p := r.greet(helloOf(1))
		r.await("clients_waiting", 1)
		expect[*protocol.Beat](p)
		r.change(func(s *State) { *s = ready })
		receive(t, r.joins)
	}, func(cfg *Config) { cfg.Beat = 10 * time.Millisecond })
}

func TestAReturningClientWaitsWhileNoNodeHasACopy(t *testing.T) {
	var anotherIsReady atomic.Bool
	simulated(t, func(t *testing.T, r *rig) {
		var ready State
		r.change(func(s *State) { ready, *s = *s, State{} })
		r.greet(helloOf(1)).expectError(protocol.Unavailable) // it has nothing to upload again
		hello := helloOf(1)
		hello.Position = protocol.Position{Epoch: testEpoch, Version: testVersion}
		r.greet(hello)
		time.Sleep(20 * time.Second)
		r.change(func(s *State) { *s = ready })
		receive(t, r.joins)

		r.change(func(s *State) { *s = State{} })
		p := r.greet(hello)
		r.await("clients_waiting", 1)
		anotherIsReady.Store(true)
		p.expectError(protocol.Unavailable)
	}, func(cfg *Config) { cfg.Outage = func() bool { return !anotherIsReady.Load() } })
}

func TestThePatchForABriefContentIsSentOnlyOnceItIsVerified(t *testing.T) {
	table, fingerprints := &row.Table{Name: "note"}, []uint64(nil)
	for i := range byte(100) {
		fingerprints = append(fingerprints, protocol.Fingerprint(table.Name, row.Row{i}))
	}
	simulated(t, func(t *testing.T, r *rig) {
		resume := func() (*peer, *joined) {
			hello := helloOf(1)
			hello.Content = protocol.NewContent(fingerprints, true)
			p, g := r.connect(hello)
			g.Replica.Has(table, row.Row{7}, 0, protocol.Hash(table.ID, row.Row{7}))
			g.Socket.SendPatch([]byte("first"), false)
			if !expect[*protocol.Verify](p).Holds(fingerprints) || !g.Socket.Busy() {
				t.Fatal("the rows are not the client's, or a second patch could pass the first")
			}
			return p, g
		}
		p, g := resume()
		p.send(&protocol.Verified{})
		if got := p.frame(); string(got.Payload) != "first" {
			t.Fatalf("got %s", got.Payload)
		}
		if synctest.Wait(); g.Socket.Busy() {
			t.Error("the socket stays busy")
		}
		p.send(&protocol.Verified{})
		p.expectError(protocol.BadMessage)

		p, _ = resume()
		must(t, p.SetDeadline(time.Now().Add(2*defaultPatience.message)))
		for frame := p.frame(); !strings.Contains(string(frame.Payload), string(protocol.Slow)); frame = p.frame() {
			if frame.Header.OpCode != ws.OpText {
				t.Fatalf("a client that has not answered got %s", frame.Payload)
			}
		}
	})
}

func TestAClientAheadOfTheNodeHearsBeatsUntilItIsReached(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		hello := helloOf(1)
		hello.Position = protocol.Position{Epoch: testEpoch, Version: testVersion + 1}
		p := r.greet(hello)
		for range 3 {
			expect[*protocol.Beat](p)
		}
		if len(r.joins) > 0 {
			t.Fatal("it joined a node that would take it back")
		}
		r.change(func(s *State) { s.Version++ })
		receive(t, r.joins)

	}, func(cfg *Config) { cfg.Beat, cfg.patience.version = 10*time.Millisecond, longWait })
}

func TestAClientGoesBackOnlyIfPostgresHasLostItsVersion(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		hello := resuming("", "", "", "")
		hello.Position.Version = testVersion + 10
		greet := func(walEnd uint64, answer error) *peer {
			r.walEnd.Store(walEnd)
			p := r.greet(hello)
			receive(t, r.confirms) <- answer
			return p
		}
		greet(testVersion+10, nil).expectError(protocol.Behind)
		greet(testVersion+9, errors.New("Postgres is away")).expectError(protocol.Behind)
		greet(testVersion-1, nil).expectError(protocol.Behind) // the node's own version was lost too

		p := greet(testVersion+9, nil)
		if !expect[*protocol.Welcome](p).Rewound {
			t.Error("the welcome did not warn it")
		}
		expect[*protocol.NeedContent](p)
		p.send(&protocol.Have{Content: contentOf("ab")})
		g := receive(t, r.joins)
		if g.expectContent(t, "ab"); g.Position.Epoch != "" {
			t.Error("the engine would wait for the lost version")
		}
	}, func(cfg *Config) { cfg.patience.version = time.Millisecond })
}

func TestAnotherEpochIsResumedOnlyOncePostgresAgrees(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		hello := resuming("", "", "", "")
		hello.Content, hello.Position.Epoch, hello.Position.Version = contentOf("ab"), "epoch-3", 2*testVersion
		first := r.greet(hello)
		askedEarlier := receive(t, r.confirms)
		second := r.greet(hello)
		r.await("clients_waiting", 2)
		askedEarlier <- nil
		expect[*protocol.Welcome](first)
		receive(t, r.joins).expectContent(t, "ab")
		receive(t, r.confirms) <- errors.New("there is a newer one")
		second.expectError(protocol.Unavailable)
	})
}

func TestResumingFromTheRecord(t *testing.T) {
	url := pgtest.Database(t)
	former, r := newRig(t, withRecords(t, url)), newRig(t, withRecords(t, url))
	p, g := former.connect(helloOf(1))
	keys, _ := keysOf("abcd")
	g.Record(&patch.Record{
		Client: g.Client, Position: protocol.Position{Epoch: testEpoch, Step: 3},
		Keys: keys, Counts: []uint32{1, 1, 2, 1},
	})
	if stored := expect[*protocol.Stored](p); stored.Step != 3 {
		t.Fatalf("got %+v", stored)
	}
	for _, c := range []struct{ holds, gained, lost string }{
		{"abcd", "", ""},
		{"acde", "e", "b"},
		{"abde", "de", "cz"}, // the record is newer than the client was told
	} {
		_, again := r.connect(resuming(g.Client, c.holds, c.gained, c.lost))
		again.expectHeld(t, c.holds)
	}

	ahead := r.greet(resuming(g.Client, "abc", "", "")) // the patch that brought d never came
	expect[*protocol.Welcome](ahead)
	expect[*protocol.NeedContent](ahead)
	ahead.send(&protocol.Close{IDs: []uint32{4}})
	ahead.send(&protocol.Have{Content: contentOf("abc")})
	again := receive(t, r.joins)
	again.expectContent(t, "abc")
	if ids := again.awaitCalls(t, 1)[0].([]uint32); ids[0] != 4 {
		t.Errorf("the message that crossed need_content became %v", ids)
	}

	again.Record(&patch.Record{Client: g.Client, Position: protocol.Position{Epoch: testEpoch, Step: 6}})
	expect[*protocol.Stored](ahead)
	g.Record(&patch.Record{Client: g.Client, Position: protocol.Position{Epoch: testEpoch, Step: 9}})
	eventually(t, func() bool { return former.cfg.Records.Stats()["records_fenced"] == 1 },
		func() any { return former.cfg.Records.Stats() })
}

func TestARecordIsNotUsedWhereVersionsCannotBeCompared(t *testing.T) {
	r := newRig(t, withRecords(t, pgtest.Database(t)))
	r.history.Store(&follow.History{ID: 1, Loaded: testVersion})
	p, g := r.connect(helloOf(1))
	keys, _ := keysOf("ab")
	g.Record(&patch.Record{Client: g.Client, Position: protocol.Position{Epoch: testEpoch}, Keys: keys, Counts: []uint32{1, 1}})
	expect[*protocol.Stored](p)
	_, trusted := r.connect(resuming(g.Client, "ab", "", ""))
	trusted.expectHeld(t, "ab")

	for name, at := range map[string]protocol.Position{
		"another history":      {Epoch: testEpoch, History: "2", Version: testVersion},
		"no history":           {Epoch: testEpoch, Version: testVersion},
		"older than this copy": {Epoch: testEpoch, History: testHistory, Version: testVersion - 1},
	} {
		t.Log(name)
		hello := resuming(g.Client, "ab", "", "")
		hello.Position = at
		p := r.greet(hello)
		expect[*protocol.Welcome](p)
		expect[*protocol.NeedContent](p)
	}
}

// The client and its record agree in everything, but both are from the epoch before the node's.
// A client that lost its last patches can be in an earlier epoch than its record.
func TestARecordIsNotUsedInAnotherEpoch(t *testing.T) {
	for _, recordedIn := range []string{"former", testEpoch} {
		r := newRig(t, withRecords(t, pgtest.Database(t)))
		p, g := r.connect(helloOf(1))
		keys, _ := keysOf("ab")
		g.Record(&patch.Record{Client: g.Client, Position: protocol.Position{Epoch: recordedIn}, Keys: keys, Counts: []uint32{1, 1}})
		expect[*protocol.Stored](p)

		hello := resuming(g.Client, "ab", "", "")
		hello.Position.Epoch = "former"
		p = r.greet(hello)
		receive(t, r.confirms) <- nil
		expect[*protocol.Welcome](p)
		expect[*protocol.NeedContent](p)
	}
}

func TestAClientIsSentOnIfTheHistoryChangesAfterItsWelcome(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		p := r.greet(resuming("", "", "", ""))
		expect[*protocol.Welcome](p)
		expect[*protocol.NeedContent](p)
		r.history.Store(&follow.History{ID: 2})
		p.send(&protocol.Have{Content: contentOf("")})
		p.expectError(protocol.Unavailable)
	})
}

func TestResumingWithoutARecord(t *testing.T) {
	r := newRig(t, withRecords(t, "postgres://127.0.0.1:1/nowhere"))
	client := auth.IssueClient(testSecret, "1", time.Now())
	all := resuming(client, "", "", "")
	all.Held, all.Content = nil, contentOf("ab")
	_, g := r.connect(all)
	g.expectContent(t, "ab")

	answer := func(content protocol.Content) *peer {
		p := r.greet(resuming(client, "ab", "b", ""))
		expect[*protocol.Welcome](p)
		expect[*protocol.NeedContent](p)
		p.send(&protocol.Have{Content: content})
		return p
	}
	answer(contentOf("ab"))
	receive(t, r.joins).expectContent(t, "ab")
	answer(contentOf("ab")[1:]).expectError(protocol.BadResume)
}

// dialWith offers subprotocols, and returns the one that the node chose.
func (r *rig) dialWith(protocols ...string) (*peer, string) {
	p := &peer{t: r.t, Conn: r.connection()}
	early, agreed, err := ws.Dialer{Protocols: protocols}.Upgrade(p.Conn, &url.URL{Host: "node", Path: "/sync"})
	must(r.t, err)
	if early != nil {
		p.Conn = spokeFirst{p.Conn, early}
	}
	return p, agreed.Protocol
}

func TestAHelloInTheUpgradeRequestIsAnsweredWithoutAFrame(t *testing.T) {
	everyWay(t, func(t *testing.T, r *rig) {
		text, _ := protocol.Marshal(helloWithQueries(7, 0, 500))
		p, agreed := r.dialWith(protocol.OfferHello(text)...)
		expect[*protocol.Welcome](p)
		g := receive(t, r.joins)
		if agreed != protocol.Subprotocol || g.User != "7" || len(g.Queries) != 500 {
			t.Errorf("with the subprotocol %q, user %q joined with %d queries", agreed, g.User, len(g.Queries))
		}
		p.send(&protocol.Close{IDs: []uint32{1}})
		g.awaitCalls(t, 1)
	})
}

func TestAHelloInTheUpgradeRequestIsCheckedLikeAnyOther(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		var bomb bytes.Buffer
		w, _ := flate.NewWriter(&bomb, flate.BestCompression)
		text, _ := protocol.Marshal(helloOf(1))
		_, _ = w.Write(append(text, bytes.Repeat([]byte(" "), 4<<20)...))
		must(t, w.Close())
		for offer, code := range map[string]protocol.Code{
			protocol.OfferHello([]byte(`{"type":"hello","protocol":1,"token":"forged"}`))[1]: protocol.Unauthorized,
			protocol.OfferHello([]byte("\xff"))[1]:                                           protocol.BadMessage,
			"hello." + base64.RawURLEncoding.EncodeToString(bomb.Bytes()):                    protocol.BadMessage,
			"hello.not-deflate": protocol.BadMessage,
		} {
			p, _ := r.dialWith(protocol.Subprotocol, offer)
			p.expectError(code)
		}
	})
}

// Its id would meet an empty ledger, which would have it send again the writes that the restored tables already have.
func TestAClientThatWaitsForACopyOfAnotherInstallationIsExpired(t *testing.T) {
	var secret atomic.Pointer[[]byte]
	secret.Store(&testSecret)
	simulated(t, func(t *testing.T, r *rig) {
		var ready State
		r.change(func(s *State) { ready, *s = *s, State{Renewing: true} })
		hello := helloOf(1)
		hello.Client = auth.IssueClient(testSecret, "1", time.Now())
		returning, fresh := r.greet(hello), r.greet(helloOf(2))
		r.await("clients_waiting", 2)
		secret.Store(new([]byte("the next installation's")))
		r.change(func(s *State) { *s = ready })
		returning.expectError(protocol.ClientExpired)
		if _, err := auth.CheckClient(*secret.Load(), "2", expect[*protocol.Welcome](fresh).Client); err != nil {
			t.Error(err)
		}
	}, func(cfg *Config) { cfg.Secret = func() []byte { return *secret.Load() } })
}
