package gateway

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/gobwas/ws"

	"github.com/levada-sync/levada/protocol"
)

func helloOfSize(user, bytes int) *protocol.Hello {
	hello := helloOf(user)
	hello.Queries = []protocol.Query{{Query: []byte(`"` + strings.Repeat("x", bytes) + `"`)}}
	return hello
}

func (r *rig) greetWithTokenLast(token string, bytes int) *peer {
	p := r.dial()
	p.sendText(fmt.Sprintf(`{"type": "hello", "protocol": 1, "pad": [%q], "token": %q}`, strings.Repeat("x", bytes), token))
	return p
}

func TestOnlyBadHellosUseUpWhatStrangersMayHaveDecoded(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		r.pools.skimming.rate = rate{perSecond: 10, burst: 10} // so that nothing is forgiven meanwhile
		for range 3 {
			expect[*protocol.Welcome](r.greetWithTokenLast(helloOf(1).Token, 100<<10))
			receive(t, r.joins).Loaded()
		}
		r.greetWithTokenLast("forged", 100<<10).expectError(protocol.Unauthorized)
		for _, size := range []int{2 * messageUnit, 100 << 10} {
			r.greetWithTokenLast("forged", size).expectError(protocol.Overloaded)
			r.connect(helloOfSize(2, size))
		}
		expect[*protocol.Welcome](r.greetWithTokenLast(helloOf(3).Token, 100))
	})
}

func TestALongHelloWithABadTokenIsRefusedUnread(t *testing.T) {
	hello := helloOfSize(1, 1<<20)
	hello.Token = "forged"
	p := newRig(t).dial()
	p.sendBytes(frameOf(hello)[:messageUnit+ws.MaxHeaderSize])
	p.expectError(protocol.Unauthorized)
}

func TestAHelloThatHidesItsTokenIsKnownByItsFirstBytes(t *testing.T) {
	for start, want := range map[string]bool{
		`{"type": "hello", "queries": [{"id": 1`: false,
		`{"type": "hello", "token": "eyJhb`:      true,
		`{"type": "hello", "protocol": 1`:        true,
		`{"type": "hello", 7`:                    false,
	} {
		if token, cut := earlyToken([]byte(start)); token != "" || cut != want {
			t.Errorf("%s: the token is %q, and more is needed: %v", start, token, cut)
		}
	}
}

func TestAStrangerCannotPingWithoutEnd(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		p := r.dial()
		p.sendBytes(bytes.Repeat(masked(ws.NewPingFrame(nil)), 10*shortFrames))
		pongs := 0
		for p.frame().Header.OpCode == ws.OpPong {
			pongs++
		}
		if pongs != shortFrames {
			t.Errorf("it had %d pongs", pongs)
		}
	})
}

func TestOnlyATokenNearTheStartIsFoundEarly(t *testing.T) {
	padding := `"queries": "` + strings.Repeat("x", smallMessageBytes) + `"`
	for text, want := range map[string]string{
		`{"type": "hello", "protocol": 1, "token": "t", ` + padding + `}`: "t",
		`{"held": {"token": "t"}, ` + padding + `}`:                       "",
		`{` + padding + `, "token": "t"}`:                                 "",
		`{` + strings.Repeat(`"a": 1, `, 100) + `"token": "t"}`:           "",
	} {
		if got, _ := earlyToken([]byte(text)); got != want {
			t.Errorf("%.50s: %q", text, got)
		}
	}
}
