package admit

import (
	"net/netip"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const patience = 8 * time.Second

// Clients dial twice as fast as the node can sign, and one that is signed for after its 3 s has gone.
func TestHoweverLongACrowdLastsItsSignaturesComeInTime(t *testing.T) {
	const dials, signing, dialTimeout = 4000, 10 * time.Millisecond, 3 * time.Second
	synctest.Test(t, func(t *testing.T) {
		queue := newRig(t)
		var mu sync.Mutex
		var crowd sync.WaitGroup
		inTime, longest := 0, time.Duration(0)
		for range dials {
			crowd.Go(func() {
				dialed, hasTurn := time.Now(), queue.Handshake(netip.Addr{})
				if hasTurn {
					time.Sleep(signing)
					defer queue.EndHandshake()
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
		if inTime < dials/2 || longest > patience+signing || queue.Counts().Handshakes != 0 || queue.out[handshake] != 0 {
			t.Errorf("%d were signed for in time, one waited %v, %d still wait, and %d turns are out",
				inTime, longest, queue.Counts().Handshakes, queue.out[handshake])
		}
	})
}

// A stranger dials ten times as fast as the node can sign, and so fills the line. Others dial now and then.
func TestOneAddressCannotKeepOthersFromTheirHandshakes(t *testing.T) {
	const signing = 10 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		queue := newRig(t)
		dial := func(from string) (hasTurn bool) {
			if hasTurn = queue.Handshake(NetworkOf(netip.MustParseAddr(from))); hasTurn {
				time.Sleep(signing)
				queue.EndHandshake()
			}
			return hasTurn
		}
		var all sync.WaitGroup
		for i := range 2 * MaxUnauthenticated {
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
		if all.Wait(); len(queue.byNetwork) > 0 {
			t.Errorf("it still counts %v", queue.byNetwork)
		}
	})
}

func TestTheLineOfHandshakesIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newRig(t, func(c *Config) { c.Handshake = time.Second })
		for range MaxUnauthenticated + 100 {
			go queue.Handshake(netip.Addr{})
		}
		if synctest.Wait(); queue.Counts().Handshakes != MaxUnauthenticated {
			t.Errorf("%d wait", queue.Counts().Handshakes)
		}
		time.Sleep(2 * time.Second)
	})
}

// The test of a real listener has this machine's cores, and with an even number it cannot tell how half is rounded.
func TestHandshakesHaveAtMostHalfOfSeveralCores(t *testing.T) {
	for cores, want := range map[int]int{1: 1, 2: 1, 3: 1, 4: 2, 5: 2, 32: 16} {
		if turns := New(Config{Cores: cores}).quickTurns(Node{}); turns != want {
			t.Errorf("%d cores have %d turns, want %d", cores, turns, want)
		}
	}
}

// Behind a load balancer all dials have one address. Fifty strangers each dial again as soon as they have been signed for.
func TestStrangersWhoKeepDialingDoNotBuryAnHonestDial(t *testing.T) {
	const strangers, signing = 50, 2 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		queue, end := newRig(t), time.Now().Add(5*time.Second)
		dial := func() {
			if queue.Handshake(netip.Addr{}) {
				time.Sleep(signing)
				queue.EndHandshake()
			}
		}
		var all sync.WaitGroup
		for range strangers {
			all.Go(func() {
				for time.Now().Before(end) {
					dial()
				}
			})
		}
		time.Sleep(time.Second)
		began := time.Now()
		if dial(); time.Since(began) > (strangers+2)*signing {
			t.Errorf("it waited for %v", time.Since(began))
		}
		all.Wait()
	})
}
