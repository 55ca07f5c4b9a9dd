package gateway

import (
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// Clients dial twice as fast as the node can sign, and one that is signed for after its 3 s has gone.
func TestHoweverLongACrowdLastsItsSignaturesComeInTime(t *testing.T) {
	const dials, signing, dialTimeout = 4000, 10 * time.Millisecond, 3 * time.Second
	synctest.Test(t, func(t *testing.T) {
		line := newTLSLine(1, defaultPatience.signature)
		var mu sync.Mutex
		var crowd sync.WaitGroup
		inTime, longest := 0, time.Duration(0)
		for range dials {
			crowd.Go(func() {
				dialed, hasTurn := time.Now(), line.takeTurn(netip.Addr{})
				if hasTurn {
					time.Sleep(signing)
					defer line.endTurn()
				}
				mu.Lock()
				defer mu.Unlock()
				if longest = max(longest, time.Since(dialed)); hasTurn && time.Since(dialed) < dialTimeout {
					inTime++
				}
			})
			time.Sleep(signing / 2)
		}
		crowd.Wait()
		if inTime < dials/2 || longest > defaultPatience.signature+signing || line.length() != 0 || line.free != 1 {
			t.Errorf("%d were signed for in time, one waited %v, %d still wait, and %d turns are free",
				inTime, longest, line.length(), line.free)
		}
	})
}

// A stranger dials ten times as fast as the node can sign, and so fills the line. Others dial now and then.
func TestOneAddressCannotKeepOthersFromTheirHandshakes(t *testing.T) {
	const signing = 10 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		line := newTLSLine(1, defaultPatience.signature)
		dial := func(from string) (hasTurn bool) {
			if hasTurn = line.takeTurn(networkOf(netip.MustParseAddr(from))); hasTurn {
				time.Sleep(signing)
				line.endTurn()
			}
			return hasTurn
		}
		var all sync.WaitGroup
		for i := range 2 * maxUnauthenticated {
			all.Go(func() { dial("2001:db8::" + strconv.Itoa(i)) })
			if time.Sleep(signing / 20); i%499 == 498 {
				all.Go(func() {
					if began := time.Now(); !dial("192.0.2.1") || time.Since(began) > 2*signing {
						t.Errorf("an honest client had its answer after %v", time.Since(began))
					}
				})
			}
			time.Sleep(signing / 20)
		}
		if all.Wait(); len(line.byNetwork) > 0 {
			t.Errorf("it still counts %v", line.byNetwork)
		}
	})
}

func TestTheLineOfHandshakesIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line := newTLSLine(1, time.Second)
		for range maxUnauthenticated + 100 {
			go line.takeTurn(netip.Addr{})
		}
		if synctest.Wait(); line.length() != maxUnauthenticated {
			t.Errorf("%d wait", line.length())
		}
		time.Sleep(2 * time.Second)
	})
}

// The crowd is in the kernel's backlog before the node accepts anybody, as after a restart.
func TestOnOneCoreTheNewestOfACrowdIsSignedForEarly(t *testing.T) {
	const clients = 120 // the shortest backlog that a system gives is 128
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer tcp.Close()
	for i := range clients {
		conn, err := net.Dial("tcp", tcp.Addr().String())
		must(t, err)
		defer conn.Close()
		must(t, conn.SetReadDeadline(time.Unix(1, 0))) // so that it only sends its first message
		_ = tls.Client(conn, &tls.Config{ServerName: "client" + strconv.Itoa(i)}).Handshake()
	}

	names := make(chan string, clients)
	config := &tls.Config{GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		names <- hello.ServerName
		return nil, errors.New("its turn is all that counts")
	}}
	paced := &listener{Listener: &pacedListener{Listener: tcp}, limiter: newConnLimiter(clients, time.Hour)}
	l := newTLSListener(paced, config, newTLSLine(1, time.Hour), new(counters))
	for range clients {
		conn, err := l.Accept()
		must(t, err)
		go func() {
			defer conn.Close()
			_ = conn.(*tls.Conn).Handshake()
		}()
	}
	var order []string
	for range clients {
		order = append(order, receive(t, names))
	}
	if place := slices.Index(order, "client"+strconv.Itoa(clients-2)); place > clients/2 {
		t.Errorf("the newest but one was signed for after %d others", place)
	}
}

// The test of a real listener has this machine's cores, and with an even number it cannot tell how half is rounded.
func TestHandshakesHaveAtMostHalfOfSeveralCores(t *testing.T) {
	for cores, want := range map[int]int{1: 1, 2: 1, 3: 1, 4: 2, 5: 2, 32: 16} {
		if turns := newTLSLine(cores, time.Second).free; turns != want {
			t.Errorf("%d cores have %d turns, want %d", cores, turns, want)
		}
	}
}
